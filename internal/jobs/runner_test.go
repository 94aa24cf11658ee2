package jobs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// world is two gateways with one job, whose pass has so many steps.
type world struct {
	*testing.T
	length byte
	rate   Rate
	takes  time.Duration // each step

	mu      sync.Mutex
	records map[string][]byte
	writes  int
	running map[string]func() // by gateway: stops it
	steps   []step            // that ended well
	failure error
	unready bool
}

type step struct {
	gateway string
	number  byte
	at      time.Time
}

func inWorld(t *testing.T, length byte, r Rate, body func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		body(&world{T: t, length: length, rate: r, records: map[string][]byte{}, running: map[string]func(){}})
	})
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) Read(_ context.Context, key string, value any) (err error) {
	w.locked(func() {
		if w.records[key] != nil {
			err = cbor.Unmarshal(w.records[key], value)
		}
	})
	return err
}

func (w *world) Set(_ context.Context, values map[string]any) (err error) {
	for key, value := range values {
		w.locked(func() { w.writes++; w.records[key], err = cbor.Marshal(value) })
	}
	return err
}

func (w *world) runner(gateway string) *Runner {
	work := func(ctx context.Context, cursor []byte) (_ Progress, err error) {
		if err := pace.Sleep(ctx, w.takes); err != nil {
			return Progress{}, err
		}
		number := append(cursor, 0)[0] + 1
		w.locked(func() {
			if err = w.failure; err == nil {
				w.steps = append(w.steps, step{gateway, number, time.Now()})
			}
		})
		return Progress{Cursor: []byte{number}, Finished: number == w.length, Busy: w.takes}, err
	}
	job := Job{
		Name: "count", Rate: func() Rate { return w.rate },
		Shards: func() []Shard { return []Shard{{Name: "all", Candidates: []string{"one", "two"}, Step: work}} },
		Ready:  func() (is bool) { w.locked(func() { is = !w.unready }); return is },
	}
	answers := func(other string) (does bool) { w.locked(func() { does = w.running[other] != nil }); return does }
	return &Runner{Jobs: []Job{job}, Self: gateway, Answers: answers, Records: w, Now: time.Now, Log: slog.New(slog.DiscardHandler)}
}

func (w *world) start(gateway string) {
	ctx, stop := context.WithCancel(w.Context())
	w.locked(func() { w.running[gateway] = stop })
	go w.runner(gateway).Run(ctx)
}

// during gives the steps of the next while.
func (w *world) during(d time.Duration) (steps []step) {
	w.locked(func() { w.steps = nil })
	time.Sleep(d)
	w.locked(func() { steps = w.steps })
	return steps
}

func (w *world) status() *report.Status {
	s := new(report.Status)
	if err := w.runner("two").Report(w.Context(), s); err != nil {
		w.Fatal(err)
	}
	return s
}

func TestTheNextGatewayGoesOnFromTheSavedCursor(t *testing.T) {
	inWorld(t, 250, Every(time.Second), func(w *world) {
		w.start("one")
		w.start("two")
		before := w.during(150500 * time.Millisecond)
		if slices.ContainsFunc(before, func(s step) bool { return s.gateway != "one" }) || w.status().ShardsOf("count")[0].Owner != "one" {
			w.Fatalf("the first gateway is not the only owner: %v", before)
		}
		w.locked(func() {
			if w.writes != 3 {
				w.Errorf("the cursor was saved %d times in 150 s", w.writes)
			}
			w.running["one"]()
			delete(w.running, "one")
		})
		if after := w.during(3 * time.Second); len(after) == 0 || after[0].gateway != "two" || after[0].number != 122 {
			w.Errorf("after step 151, of which 121 were saved, come %v", after)
		}
	})
}

func TestAStepThatIsHeldUpIsCancelledAndRepeated(t *testing.T) {
	for name, hold := range map[string]func(*world, bool){
		"by a pause": func(w *world, held bool) {
			if err := SetPaused(w.Context(), w, "count", held); err != nil {
				w.Fatal(err)
			} else if s := w.status(); s.Jobs[0].Paused != held || (len(s.Problems) == 1) != held {
				w.Errorf("the status is %+v", s)
			}
		},
		"by the job": func(w *world, held bool) { w.locked(func() { w.unready = held }) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 250, Rate{}, func(w *world) {
				w.takes = time.Minute
				w.start("one")
				time.Sleep(90 * time.Second)
				hold(w, true)
				if steps, shard := w.during(time.Hour), w.status().ShardsOf("count")[0]; len(steps) > 0 || shard.Failure != "" {
					w.Errorf("meanwhile it took %v, and is %+v", steps, shard)
				}
				hold(w, false)
				if steps := w.during(62 * time.Second); len(steps) != 1 || steps[0].number != 2 {
					w.Errorf("afterwards it took %v", steps)
				}
			})
		})
	}
}

func TestTheStatusShowsAFailureForJustAsLongAsItLasts(t *testing.T) {
	inWorld(t, 250, Every(time.Second), func(w *world) {
		w.start("one")
		time.Sleep(2500 * time.Millisecond)
		w.locked(func() { w.failure = errors.New("no room") })
		time.Sleep(2 * time.Second)
		if s := w.status().ShardsOf("count")[0]; s.Failure != "no room" || s.FailedAt != "one" {
			w.Errorf("while it fails it is %+v", s)
		}
		w.locked(func() { w.failure = nil })
		if steps, s := w.during(2*time.Second), w.status().ShardsOf("count")[0]; s.Failure != "" || steps[0].number != 4 {
			w.Errorf("afterwards it is %+v, and took %v", s, steps)
		}
	})
}

func TestAShardRestsAsItsRateSays(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		Rate
		takes time.Duration
		gaps  string // between steps, with two in a pass
	}{
		"for the least time":                {Rate{Least: 3 * s, Most: 30 * s, RestRatio: 2}, s, "[4s 4s 4s 4s 4s 4s]"},
		"in proportion":                     {Rate{Least: 3 * s, Most: 30 * s, RestRatio: 2}, 2 * s, "[6s 6s 6s 6s 6s 6s]"},
		"for the most time":                 {Rate{Most: 5 * s, RestRatio: 20}, 2 * s, "[7s 7s 7s 7s 7s 7s]"},
		"ever longer while nothing is done": {Rate{Most: 30 * s, BetweenPasses: 10 * s}, s, "[1s 11s 1s 21s 1s 31s]"},
	} {
		inWorld(t, 2, c.Rate, func(w *world) {
			w.takes = c.takes
			w.start("one")
			var gaps []time.Duration
			steps := w.during(2 * time.Minute)
			for i := range 6 {
				gaps = append(gaps, steps[i+1].at.Sub(steps[i].at))
			}
			if fmt.Sprint(gaps) != c.gaps {
				w.Errorf("%s: the gaps are %v", name, gaps)
			}
		})
	}
	if rest := (Rate{Most: 30 * s, BetweenPasses: 10 * s}).afterPass(30*s, 1); rest != 10*s {
		t.Errorf("after a pass that got something done it rests for %v", rest)
	}
}

func TestALongPassGoesOnSoonAfterAFailure(t *testing.T) {
	var shard task
	daily, failure := Rate{BetweenPasses: 24 * time.Hour, Most: 24 * time.Hour}, errors.New("no ledger answers")
	var rests []time.Duration
	for i, err := range []error{failure, failure, nil, failure, nil} {
		rests = append(rests, shard.advance(Progress{Finished: i == 4}, err, daily, "one", time.Now()))
	}
	if fmt.Sprint(rests) != "[1m0s 2m0s 0s 1m0s 24h0m0s]" {
		t.Errorf("the rests are %v", rests)
	}
}

func TestSkippedItemsAreShownUntilAPassHasNone(t *testing.T) {
	var shard task
	var shown []string
	for _, p := range []Progress{{Skipped: Skipped{2, "a"}}, {Skipped: Skipped{1, "b"}, Finished: true}, {}, {Finished: true}} {
		shard.advance(p, nil, Every(time.Second), "one", time.Now())
		shown = append(shown, fmt.Sprint(shard.skipped()))
	}
	if fmt.Sprint(shown) != "[{2 a} {3 a} {3 a} {0 }]" {
		t.Errorf("the status shows %v", shown)
	}
}

// farRecords answers each read after a round trip between sites.
type farRecords struct{ *world }

func (r farRecords) Read(ctx context.Context, key string, value any) error {
	time.Sleep(30 * time.Millisecond)
	return r.world.Read(ctx, key, value)
}

func TestTheStatusDoesNotWaitForEachShardInTurn(t *testing.T) {
	bug.Known(t, "status_reads_shards_in_turn")
	inWorld(t, 1, Rate{}, func(w *world) {
		r, shards := w.runner("one"), []Shard{}
		for i := range 96 {
			shards = append(shards, Shard{Name: fmt.Sprint(i), Candidates: []string{"one"}})
		}
		r.Records, r.Jobs[0].Shards = farRecords{w}, func() []Shard { return shards }
		began := time.Now()
		if err := r.Report(w.Context(), new(report.Status)); err != nil || time.Since(began) > time.Second {
			w.Errorf("the report takes %v, and gives %v", time.Since(began), err)
		}
	})
}
