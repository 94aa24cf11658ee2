package bench

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

func TestReusedDataIsNotWrittenAgain(t *testing.T) {
	var puts atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			puts.Add(1)
			return
		}
		o := load.Object{Key: strings.TrimPrefix(r.URL.Path, "/bucket/"), Seed: 1, Size: 1000}
		io.Copy(w, o.Reader(0, o.Size))
	}))
	defer server.Close()
	clients := load.Clients{load.NewClient(server.URL, "bucket", load.Credentials{})}

	for _, reuse := range []bool{false, true} {
		s := Service{Seed: 1, Data: 3000, Sizes: load.Sizes{Large: 1000}, Reuse: reuse}
		served, err := Serve(t.Context(), clients, nil, s, func(Stage, int64, int64) {})
		if err != nil || served.Failed+served.Wrong > 0 || puts.Load() != 3 {
			t.Fatalf("reuse %v: %d PUTs in all, %+v, %v", reuse, puts.Load(), served, err)
		}
	}
}
