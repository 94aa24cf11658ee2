package wire

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
)

// overBoth gives a way to call any address over a line, and one over HTTP, where the caller has no certificate.
func overBoth(t *testing.T, r *rig) map[string]func(address string) refusal {
	r.works(t)
	question, err := encode(new(note))
	must(t, err)
	return map[string]func(string) refusal{
		"a line": func(address string) refusal {
			got, _ := r.pool.call(t.Context(), "node", address, question, new(note)).(refusal)
			return got
		},
		"HTTP": func(address string) refusal {
			w, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)
			request.SetPathValue("address", address)
			r.servePost(w, request)
			return refusal{codeOfStatus(w.Code), w.Body.String()}
		},
	}
}

func TestAReleaseBeforeFormatsIsRefusedInWordsThatItShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for way, call := range overBoth(t, newRig(t, makeKeys(t), echoes)) {
			if got := call("echo"); got.code != 1 || !strings.Contains(got.text, "the caller runs a release before 0.2.0") {
				t.Errorf("over %s it got %+v", way, got)
			}
		}
	})
}

func TestACallerThatNeedsALaterFormatIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for way, call := range overBoth(t, newRig(t, makeKeys(t), echoes)) {
			if got := call("900-901/echo"); got.code != Incompatible || !strings.Contains(got.text, "needs format 900") {
				t.Errorf("over %s it got %+v", way, got)
			}
			if got := call("1-901/echo"); got.code == Incompatible {
				t.Errorf("over %s, a later release at this format got %+v", way, got)
			}
		}
	})
}

func TestACodeReachesTheCallerAndGoesNoFurther(t *testing.T) {
	for want, cause := range map[Code]error{
		NotFound: fmt.Errorf("wrapped: %w", Refuse(NotFound, errors.New("no"))),
		Failed:   &RemoteError{"other", "elsewhere", NotFound, "no"},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, makeKeys(t), func(context.Context, *note) (*note, error) { return nil, cause })
			if _, err := r.call(t.Context(), new(note)); !errors.Is(err, want) || !strings.HasSuffix(err.Error(), cause.Error()) {
				t.Errorf("got %#v, want %v", err, want)
			}
		})
	}
}
