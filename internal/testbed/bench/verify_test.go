package bench

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

func TestVerifyJudgesASavedRecord(t *testing.T) {
	// An object's key says how the server answers.
	object := func(key string) load.Object { return load.Object{Key: key, Seed: 1<<63 + 1, Size: 1000} }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch o := object(path.Base(r.URL.Path)); o.Key {
		case "whole":
			io.Copy(w, o.Reader(0, o.Size))
		case "torn":
			io.Copy(w, o.Reader(0, o.Size-1))
		case "absent":
			w.WriteHeader(http.StatusNotFound)
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	clients := load.Clients{load.NewClient(server.URL, "bucket", load.Credentials{})}

	reset := errors.New("connection reset")
	for _, c := range []struct {
		answer   string
		writeErr error
		passes   bool
	}{
		{"whole", nil, true}, {"torn", nil, false}, {"absent", nil, false}, {"unreadable", nil, false},
		{"whole", reset, true}, {"torn", reset, false}, {"absent", reset, true}, {"unreadable", reset, false},
	} {
		var file bytes.Buffer
		record := load.Record{
			{Op: load.Write, Object: object(c.answer), Err: c.writeErr},
			{Op: load.Read, Object: object("absent")},
			{Op: load.Write, Err: errors.New("never sent")},
		}
		if err := record.Save(&file); err != nil {
			t.Fatal(err)
		}
		acknowledged, inDoubt, err := load.SavedWrites(&file)
		if err != nil || len(acknowledged)+len(inDoubt) != 1 {
			t.Fatalf("%+v: got %v, %v, %v", c, acknowledged, inDoubt, err)
		}
		v := Verify(t.Context(), clients, acknowledged, inDoubt, 1, func(Stage, int64, int64) {})
		if (v.Err() == nil) != c.passes {
			t.Errorf("%+v: got %v", c, v.Err())
		}
	}
}

func TestABrokenRecordIsRefused(t *testing.T) {
	for _, text := range []string{`{"version":1,"op":"PUT","ke`, `{"version":2}`, `{}`} {
		if _, _, err := load.SavedWrites(strings.NewReader(text)); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
