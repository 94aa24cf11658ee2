package jobs

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
)

const (
	lookEvery = time.Second // for a change of owner, a pause, or a job that is no longer ready
	saveEvery = time.Minute // since each save crosses the links
)

// Records keep the shards' states and the pauses where every gateway finds them, as clustermap.Records do.
type Records interface {
	Read(ctx context.Context, key string, value any) error
	Set(ctx context.Context, values map[string]any) error
}

// Runner is one gateway's.
type Runner struct {
	Jobs    []Job
	Self    string
	Answers func(gateway string) bool // of the others
	Records Records
	Now     func() time.Time // the cluster's
	Log     *slog.Logger
}

// state is what a shard's owner leaves for the next one, and for the status.
type state struct {
	Cursor   []byte `cbor:"1,keyasint,omitempty"`
	Done     int64  `cbor:"2,keyasint,omitempty"` // in this pass
	Finished int64  `cbor:"3,keyasint,omitempty"` // the last pass, in Unix milliseconds
	Failure  string `cbor:"4,keyasint,omitempty"` // of the last step
	FailedAt string `cbor:"5,keyasint,omitempty"` // the gateway

	Skipped     Skipped `cbor:"6,keyasint,omitzero"` // in this pass
	LastSkipped Skipped `cbor:"7,keyasint,omitzero"` // in the last
}

// skipped is what the status shows: the last pass's items, until this pass has some of its own.
func (s state) skipped() Skipped { return cmp.Or(s.Skipped, s.LastSkipped) }

func stateKey(job, shard string) string { return "jobs/state/" + job + "/" + shard }

// task is a shard that this gateway owns.
type task struct {
	state
	saved    state
	savedAt  time.Time
	due      time.Time
	passRest time.Duration // the last
	failures int           // in a row
}

// Owns says whether a shard is this gateway's just now.
func (r *Runner) Owns(s Shard) bool { return r.owner(s) == r.Self }

func (r *Runner) owner(s Shard) string {
	return s.Owner(func(gateway string) bool { return gateway == r.Self || r.Answers(gateway) })
}

// Run works until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	var all sync.WaitGroup
	for _, j := range r.Jobs {
		all.Go(func() {
			w := &worker{Runner: r, job: j, complaints: rate.Sometimes{Interval: time.Minute}}
			for ctx.Err() == nil {
				pace.Sleep(ctx, time.Until(w.round(ctx)))
			}
		})
	}
	all.Wait()
}

// worker runs one job.
type worker struct {
	*Runner
	job        Job
	tasks      map[string]*task // by shard
	complaints rate.Sometimes
}

// round takes a step in each of this gateway's shards that is due, and says when to look again.
func (w *worker) round(ctx context.Context) (next time.Time) {
	earlier := w.tasks
	next, w.tasks = time.Now().Add(lookEvery), make(map[string]*task)
	if !w.ready() {
		return next
	}
	for _, s := range w.job.Shards() {
		if !w.Owns(s) {
			continue
		}
		t := earlier[s.Name]
		if t == nil {
			t = new(task)
			if err := w.Records.Read(ctx, stateKey(w.job.Name, s.Name), &t.saved); err != nil {
				w.complain(ctx, s, err)
				continue
			}
			t.state = t.saved
		}
		w.tasks[s.Name] = t
		if !time.Now().Before(t.due) {
			w.step(ctx, s, t)
		}
		w.complain(ctx, s, w.save(ctx, s, t))
		if t.due.Before(next) {
			next = t.due
		}
	}
	return next
}

func (w *worker) ready() bool { return w.job.Ready == nil || w.job.Ready() }

// held does not take a pause that cannot be read for one, or a member's restart would cancel an hour's step.
func (w *worker) held(ctx context.Context) bool {
	paused, _ := isPaused(ctx, w.Records, w.job.Name)
	return paused || !w.ready()
}

func (w *worker) step(ctx context.Context, s Shard, t *task) {
	t.due = time.Now().Add(lookEvery)
	if paused, err := isPaused(ctx, w.Records, w.job.Name); paused || err != nil || !w.ready() {
		w.complain(ctx, s, err)
		return
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		defer cancel()
		for pace.Sleep(ctx, lookEvery) == nil && !w.held(ctx) {
		}
	})
	p, err := s.Step(bill.To(ctx, bill.Account{Cause: w.job.Cause}), t.Cursor)
	if err != nil && ctx.Err() != nil {
		return // it was cancelled, and has not failed
	}
	w.complain(ctx, s, err)
	t.due = time.Now().Add(t.advance(p, err, w.job.Rate(), w.Self, w.Now()))
}

// firstRetry bounds the rest after one failure. A pass of a week has millions of steps, and cannot rest for a day whenever a ledger restarts.
const firstRetry = time.Minute

// advance takes in a step's outcome, and gives the rest that follows.
func (t *task) advance(p Progress, failure error, r Rate, gateway string, now time.Time) time.Duration {
	rest := max(r.afterStep(p.Busy), p.Idle)
	if failure == nil {
		t.failures = 0
	}
	switch {
	case failure != nil:
		t.passRest = r.afterPass(t.passRest, 0)
		t.Failure, t.FailedAt, t.failures = failure.Error(), gateway, t.failures+1
		return max(rest, min(t.passRest, time.Duration(t.failures)*firstRetry))
	case p.Finished:
		t.passRest = r.afterPass(t.passRest, t.Done+p.Done)
		t.state = state{Finished: now.UnixMilli(), LastSkipped: t.Skipped.plus(p.Skipped)}
	default:
		t.state = state{Cursor: p.Cursor, Done: t.Done + p.Done, Finished: t.Finished, Skipped: t.Skipped.plus(p.Skipped), LastSkipped: t.LastSkipped}
		return rest
	}
	return max(rest, t.passRest)
}

// save lets progress wait, but not the news that a shard has begun or ceased to fail, or to skip items.
func (w *worker) save(ctx context.Context, s Shard, t *task) error {
	moved := !bytes.Equal(t.Cursor, t.saved.Cursor) || t.Finished != t.saved.Finished || t.Failure != t.saved.Failure
	news := t.FailedAt != t.saved.FailedAt || (t.skipped().Count == 0) != (t.saved.skipped().Count == 0)
	due := news || moved && time.Since(t.savedAt) >= saveEvery
	if !due {
		return nil
	}
	t.savedAt = time.Now()
	err := w.Records.Set(ctx, map[string]any{stateKey(w.job.Name, s.Name): t.state})
	if err == nil {
		t.saved = t.state
	}
	return err
}

func (w *worker) complain(ctx context.Context, s Shard, err error) {
	if err != nil && ctx.Err() == nil {
		w.complaints.Do(func() {
			w.Log.Warn("the background job "+w.job.Name+" failed, and will try again", "shard", s.Name, "error", err)
		})
	}
}
