package ledger_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

const small = "--nodes-per-site 12 --gateways-per-site 1 --dead-after 1h --scrub-rate 10kB"

func put(ctx context.Context, via *load.Client, key, text string, header http.Header) error {
	answer, err := via.Do(ctx, load.Request{Method: http.MethodPut, Key: key, Header: header, Body: strings.NewReader(text), Size: int64(len(text))})
	if err == nil {
		answer.Body.Close()
	}
	return err
}

func get(ctx context.Context, via *load.Client, key string) (string, error) {
	answer, err := via.Do(ctx, load.Request{Method: http.MethodGet, Key: key})
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return string(text), err
}

// witnesses are clients that would notice a catalog which loses a change, goes back, or decides a race twice.
type witnesses struct {
	t       *testing.T
	clients load.Clients
	name    string
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	failed  []error
	longest time.Duration // of any request
	known   map[string]string
}

// witness has each client count up in a key of its own, which the next reads, and all race to create new keys.
func witness(t *testing.T, name string, clients load.Clients) *witnesses {
	ctx, stop := context.WithCancel(t.Context())
	w := &witnesses{t: t, clients: clients, name: name, stop: stop, known: map[string]string{}}
	for i := range clients {
		count := 0
		w.running.Go(func() { pace.Every(ctx, 200*time.Millisecond, func() { count++; w.count(i, count) }) })
	}
	round := 0
	w.running.Go(func() {
		pace.Every(ctx, 300*time.Millisecond, func() { round++; w.race(fmt.Sprint(name, "/race/", round)) })
	})
	return w
}

func (w *witnesses) try(request func(context.Context) error) error {
	began := time.Now()
	err := request(w.t.Context())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.longest = max(w.longest, time.Since(began))
	if status := load.StatusOf(err); err != nil && status != http.StatusPreconditionFailed {
		w.failed = append(w.failed, err)
	}
	return err
}

// count writes new keys too, since a write that failed may yet replace a later one's.
func (w *witnesses) count(i, n int) {
	key, text := fmt.Sprint(w.name, "/count/", i), strconv.Itoa(n)
	w.mu.Lock()
	if len(w.failed) > 0 {
		key += "/" + text
	}
	delete(w.known, key)
	w.mu.Unlock()
	if w.try(func(ctx context.Context) error { return put(ctx, w.clients[i], key, text, nil) }) == nil {
		w.learn(key, text, w.clients[(i+1)%len(w.clients)])
	}
}

func (w *witnesses) race(key string) {
	var winners atomic.Int32
	var racers sync.WaitGroup
	for i, via := range w.clients {
		racers.Go(func() {
			text := strconv.Itoa(i)
			if w.try(func(ctx context.Context) error { return put(ctx, via, key, text, http.Header{"If-None-Match": {"*"}}) }) == nil {
				winners.Add(1)
				w.learn(key, text, w.clients[(i+1)%len(w.clients)])
			}
		})
	}
	racers.Wait()
	if winners.Load() > 1 {
		w.t.Errorf("%d clients were told that they had created %s", winners.Load(), key)
	}
}

// learn reads what was acknowledged, in another site.
func (w *witnesses) learn(key, text string, via *load.Client) {
	var got string
	err := w.try(func(ctx context.Context) (err error) { got, err = get(ctx, via, key); return err })
	if err == nil && got != text || load.StatusOf(err) == http.StatusNotFound {
		w.t.Errorf("%s was acknowledged as %q, and then read as %q, %v", key, text, got, err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.known[key] = text
}

// end reads all that was acknowledged, and gives the errors that clients had meanwhile.
func (w *witnesses) end() []error {
	w.t.Helper()
	w.stop()
	w.running.Wait()
	listed, err := w.clients[0].List(w.t.Context(), w.name+"/")
	if err != nil || len(w.known) < 2*len(w.clients) {
		w.t.Fatalf("%s: %d keys were written, and the listing gives %v", w.name, len(w.known), err)
	}
	var readers sync.WaitGroup
	for key, text := range w.known {
		readers.Go(func() {
			if got, err := get(w.t.Context(), w.clients[len(key)%len(w.clients)], key); got != text || !slices.Contains(listed, key) {
				w.t.Errorf("%s was acknowledged as %q, and is now %q (%v), or is not listed", key, text, got, err)
			}
		})
	}
	readers.Wait()
	w.t.Logf("%s: %d keys, %d requests failed, and the longest took %v", w.name, len(w.known), len(w.failed), w.longest)
	return w.failed
}

func ledgers(s *report.Status) report.Group {
	return s.Metadata[slices.IndexFunc(s.Metadata, func(g report.Group) bool { return g.Ledgers })]
}

func awaitAllLedgers(c *labtest.Cluster) {
	c.Await("all ledgers commit", func(s *report.Status) bool {
		return s.Healthy && !slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return g.MembersUp < g.Members || len(g.Troubles) > 0 })
	})
}

func problem(s *report.Status, kind report.Kind, subject string) string {
	for _, p := range s.Problems {
		if p.Kind == kind && p.Subject == subject {
			return p.Text
		}
	}
	return ""
}
