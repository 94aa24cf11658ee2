package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// world is a notifier with a receiver, which answers as the test says.
type world struct {
	*Notifier
	t     *testing.T
	posts atomic.Int64
	taken sync.Map // by key, or by the name of an event that has none
}

func start(t *testing.T, room int64, status func(key string) int) *world {
	w := &world{t: t}
	receiver := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		var m struct {
			Event   string
			Records []struct {
				S3 struct{ Object struct{ Key string } }
			}
		}
		w.must(json.NewDecoder(r.Body).Decode(&m))
		for _, record := range m.Records {
			m.Event = record.S3.Object.Key
		}
		w.posts.Add(1)
		code := status(m.Event)
		if code == http.StatusOK {
			w.taken.Store(m.Event, true)
		}
		answer.Header().Set("Location", "/elsewhere")
		answer.WriteHeader(code)
	}))
	t.Cleanup(receiver.Close)
	c := &topology.Cluster{Groups: make([]*topology.Group, 2), Webhooks: []topology.Webhook{{Name: "hook", URL: receiver.URL + "/secret"}}}
	c.Ledgers.Capacity = room * catalogShare * eventBytes
	cat := catalog.New([]*clientv3.Client{ledgertest.Start(t)})
	cat.SetPatience(5 * time.Minute)
	w.must(cat.Format(t.Context()))
	w.must(cat.CreateBucket(t.Context(), "b", false))
	w.must(cat.SetNotifications(t.Context(), "b", []catalog.Notification{{Target: "hook", Types: []catalog.EventType{catalog.EventPut}}}))
	w.Notifier = New(func() *topology.Cluster { return c }, cat, func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	t.Cleanup(w.Close)
	return w
}

func (w *world) must(err error) {
	if w.t.Helper(); err != nil {
		w.t.Error(err)
	}
}

func (w *world) write(prefix string, n int) {
	for i := range n {
		w.must(w.catalog.Commit(w.t.Context(), "b", &catalog.Object{Key: fmt.Sprint(prefix, i)}, catalog.Condition{}))
	}
}

func (w *world) steps(n int) (err error) {
	for range n {
		_, err = w.step(w.t.Context(), w.cluster().Webhooks[0])
	}
	return err
}

func (w *world) has(key string) bool {
	_, has := w.taken.Load(key)
	return has
}

func TestEventsThatAreAlwaysRefusedHoldUpNoOthers(t *testing.T) {
	w := start(t, 1000, func(key string) int {
		return map[bool]int{true: http.StatusBadRequest, false: http.StatusOK}[strings.HasPrefix(key, "bad")]
	})
	w.write("bad", 3*postsAtOnce)
	w.write("good/a b+", 1)
	if w.steps(4); !w.has("good/a+b%2B0") {
		t.Error("the event after them has not come")
	}
}

func TestANewEventGoesOutInTheNextStepHoweverManyAreRefused(t *testing.T) {
	const refused = 8 * postsAtOnce
	for status, stepsToTryAll := range map[int]int{http.StatusBadRequest: 1, http.StatusInternalServerError: 8} {
		var mended atomic.Bool
		w := start(t, 1000, func(key string) int {
			return map[bool]int{true: status, false: http.StatusOK}[strings.HasPrefix(key, "bad") && !mended.Load()]
		})
		w.write("bad", refused)
		w.steps(stepsToTryAll)
		for _, prefix := range []string{"first", "second"} {
			time.Sleep(2 * time.Millisecond) // events are in the order of their milliseconds
			w.write(prefix, 1)
			before := w.posts.Load()
			if w.steps(1); !w.has(prefix+"0") || w.posts.Load()-before > 2*postsAtOnce+2 {
				t.Errorf("with %d, after %d posts the %s has come: %v", status, w.posts.Load()-before, prefix, w.has(prefix+"0"))
			}
		}
		mended.Store(true)
		w.must(w.steps(3))
		for i := range refused {
			if !w.has(fmt.Sprint("bad", i)) {
				t.Fatalf("with %d, event %d was never tried again", status, i)
			}
		}
	}
}

func TestADeadReceiverGetsFewPostsAndThenAGapAndTheNewestEvents(t *testing.T) {
	var answer atomic.Int64
	answer.Store(http.StatusTemporaryRedirect)
	w := start(t, 10, func(string) int { return int(answer.Load()) })
	w.write("k", 4*postsAtOnce)
	if err := w.steps(1); !strings.Contains(fmt.Sprint(err), "307") || w.posts.Load() > 2*postsAtOnce+1 {
		t.Errorf("after %d posts a step gives %v", w.posts.Load(), err)
	}
	answer.Store(http.StatusOK)
	w.must(w.steps(2))
	before := w.posts.Load()
	if w.must(w.steps(2)); w.posts.Load() != before || !w.has("regrow:Gap") || !w.has(fmt.Sprint("k", 4*postsAtOnce-1)) || w.has("k0") {
		t.Errorf("%d posts have become %d, and the gap has come: %v", before, w.posts.Load(), w.has("regrow:Gap"))
	}
}

func TestAFailureDoesNotShowTheURL(t *testing.T) {
	w := start(t, 10, func(string) int { panic(http.ErrAbortHandler) })
	w.write("k", 1)
	if err := w.steps(1); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("a step gives %v", err)
	}
}

func TestARecordHasEveryMemberThatS3sSchemaDemands(t *testing.T) {
	got := record(catalog.Notice{}, "us-east-1")
	for _, name := range []string{"eventTime", "userIdentity", "requestParameters", "responseElements", "s3"} {
		if got[name] == nil {
			t.Errorf("it lacks %s", name)
		}
	}
}
