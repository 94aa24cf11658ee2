package bench

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

func TestASteadyLoadNoticesLostObjectsAndDeletesThatDoNothing(t *testing.T) {
	for _, ignored := range []string{"nothing", http.MethodPut, http.MethodDelete} {
		var objects sync.Map
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			switch stored, found := objects.Load(r.URL.Path); {
			case r.Method == ignored:
			case r.Method == http.MethodPut:
				objects.Store(r.URL.Path, body)
			case r.Method == http.MethodDelete:
				objects.Delete(r.URL.Path)
			case found:
				w.Write(stored.([]byte))
			default:
				w.WriteHeader(http.StatusNotFound)
			}
		}))
		defer server.Close()
		clients := load.Clients{load.NewClient(server.URL, "bucket", load.Credentials{})}
		churn := &load.Churn{Seed: 1, Size: 100, WriteRate: 200, DeleteRate: 200, ReadRate: 400}
		s := Steady{Churn: churn, Objects: 200, Length: time.Second, Step: 400 * time.Millisecond}
		r, err := Sustain(t.Context(), clients, nil, s, func(Stage, int64, int64) {})
		if sound := ignored == "nothing"; err != nil || len(r.Timeline) != 3 || (r.Wrong == 0) != sound || sound && r.Failed > 0 {
			t.Errorf("a server that ignores %s: %+v, %v", ignored, r, err)
		}
	}
}
