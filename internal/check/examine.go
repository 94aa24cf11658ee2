package check

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	comparedAtOnce = 8  // of one stripe's runs
	examinedAtOnce = 16 // of one request's stripes

	// Every site's healer asks about the same stripes, within about a minute. So a stripe stays harmless for a while.
	verdictsKept    = 1 << 17
	longestHarmless = 2 * time.Minute
	verdictsAGrace  = 32
)

type examined struct {
	protocol.QuarantinedStripe
	released bool
}

// verdict is one stripe's examination. The rest may be read once done is closed.
type verdict struct {
	done  chan struct{}
	found protocol.Examination
	err   error
	at    time.Time
}

// ExamineAll tells a healer what a status would say of some write-once stripes, if it had the time for every run. They were written
// at about the same time. It fails only if each has failed.
func (d *Doomed) ExamineAll(ctx context.Context, q *protocol.ExamineRequest) (*[]protocol.Examination, error) {
	if len(q.Stripes) == 0 || len(q.Stripes) > protocol.MostExamined {
		return nil, errors.New("too few or too many stripes to examine")
	}
	verdicts := d.verdicts(ctx, q.Stripes, q.Released)
	if !slices.ContainsFunc(verdicts, func(v *verdict) bool { return v.err == nil }) {
		return nil, verdicts[0].err
	}
	all := make([]protocol.Examination, len(verdicts))
	for i, v := range verdicts {
		all[i] = v.found
	}
	return &all, nil
}

// verdicts examines those that no other call has in hand, and then waits for the rest.
func (d *Doomed) verdicts(ctx context.Context, stripes []protocol.QuarantinedStripe, released bool) []*verdict {
	all, own := make([]*verdict, len(stripes)), make(map[protocol.QuarantinedStripe]*verdict)
	d.mu.Lock()
	for i, s := range stripes {
		var known bool
		if all[i], known = d.recent.Get(examined{s, released}); !known || !d.stands(all[i]) {
			all[i] = &verdict{done: make(chan struct{})}
			own[s] = all[i]
			d.recent.Add(examined{s, released}, all[i])
		}
	}
	d.mu.Unlock()
	var open []*hearing
	for _, s := range stripes {
		if v := own[s]; v != nil {
			open = append(open, &hearing{QuarantinedStripe: s, verdict: v})
			delete(own, s)
		}
	}
	err := d.examine(ctx, open, released)
	for _, h := range open {
		if h.at = d.now(); err != nil {
			h.found, h.err = protocol.Examination{}, err
		}
		close(h.done)
	}
	for i, v := range all {
		select {
		case <-v.done:
		case <-ctx.Done():
			all[i] = &verdict{err: ctx.Err()}
		}
	}
	return all
}

func (d *Doomed) stands(v *verdict) bool {
	select {
	case <-v.done:
		return v.found.Finding == protocol.Harmless && d.now().Sub(v.at) < d.checker.believedFor()
	default:
		return true
	}
}

// believedFor is how long a stripe that was seen to be harmless, or protected, is not looked at again.
func (c *Checker) believedFor() time.Duration {
	return min(c.Cluster().Timing.Grace/verdictsAGrace, longestHarmless)
}

// hearing is what is found out about one stripe.
type hearing struct {
	protocol.QuarantinedStripe
	*verdict
	read      reading
	lapsed    []run
	odd       bool
	differing bool
	replaced  []pair
}

// examine asks the catalog about all the stripes' runs together, and reads each of their copies' stripes once.
func (d *Doomed) examine(ctx context.Context, all []*hearing, released bool) error {
	if len(all) == 0 {
		return nil
	}
	seen := new(digests)
	eachAtOnce(all, examinedAtOnce, func(h *hearing) {
		// Silence may be about what a node has kept of a stripe that was erased since it was read, after its warning.
		if last, _ := d.read.Peek(h.QuarantinedStripe); !released && last.failed.IsZero() {
			d.read.Remove(h.QuarantinedStripe)
		}
		h.read = d.readWhole(ctx, h.QuarantinedStripe, seen)
	})
	var runs []run
	of := make(map[stripe.Ref][]*hearing) // several only if a healer has given several lengths
	for _, h := range all {
		runs, of[h.Ref] = append(runs, h.read.runs...), append(of[h.Ref], h)
	}
	note := func(runs []run, f func(*hearing, run)) {
		for _, r := range runs {
			for _, h := range of[r.Extent.Ref()] {
				f(h, r)
			}
		}
	}
	bound, err := d.checker.withLaterLocks(ctx, runs)
	if err != nil {
		return err
	}
	var lapsed []run
	if released { // or its record may have been lost, with a lock that was extended
		bound, lapsed = d.splitLapsed(ctx, bound)
	}
	used, err := d.stillUsed(ctx, lapsed)
	if err != nil {
		return err
	}
	odd, differing, replaced, err := d.byTheirKeys(ctx, bound)
	if err != nil {
		return err
	}
	note(lapsed, func(h *hearing, r run) { h.lapsed = append(h.lapsed, r) })
	note(slices.Concat(odd, used), func(h *hearing, _ run) { h.odd = true })
	note(differing, func(h *hearing, _ run) { h.differing = true })
	var due []pair
	for _, p := range replaced {
		note([]run{p.run}, func(h *hearing, _ run) {
			if h.replaced = append(h.replaced, p); !h.odd && !d.duplicates.settled(p) {
				due = append(due, p)
			}
		})
	}
	d.duplicates.readAhead(ctx, due, seen)
	eachAtOnce(all, examinedAtOnce, func(h *hearing) { h.found, h.err = d.conclude(ctx, h, seen) })
	return ctx.Err()
}

func (d *Doomed) conclude(ctx context.Context, h *hearing, seen *digests) (protocol.Examination, error) {
	if h.read.noKey != nil { // and what is not examined is not erased
		return protocol.Examination{}, h.read.noKey
	} else if h.odd || h.read.lasting() {
		return protocol.Examination{Finding: protocol.Unexplained}, nil
	}
	worst, unsure := protocol.Harmless, h.read.unexcused()
	if h.differing {
		worst = protocol.Conflicting
	}
	var mu sync.Mutex
	var copies []stripe.Extent
	// This keeps to no pace of its own, since nothing is erased until it is done. The links' budget limits it.
	eachAtOnce(h.replaced, comparedAtOnce, func(p pair) {
		c, settled := d.duplicates.lastOf(p)
		if !settled {
			c = d.duplicates.settleWith(ctx, p, seen)
		}
		mu.Lock()
		defer mu.Unlock()
		switch {
		case c.outcome == forged:
			worst = protocol.Unexplained
		case c.conflicts():
			worst = max(worst, protocol.Conflicting)
		case c.unexcused():
			unsure = true
		}
		copies = append(copies, p.extents()...)
	})
	if worst == protocol.Harmless && unsure {
		worst = protocol.Unexamined
	}
	slices.SortFunc(copies, func(a, b stripe.Extent) int { return a.Stripe.Compare(b.Stripe) })
	return protocol.Examination{Finding: worst, Copies: slices.Compact(stripe.RefsOf(copies)), Lapsed: bucketsOf(h.lapsed)}, nil
}

// unexcused says that a read has failed, and not because its stripe is torn.
func (f failure) unexcused() bool { return !f.since.IsZero() }

func eachAtOnce[T any](all []T, atOnce int, f func(T)) {
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for _, one := range all {
		calls.Go(func() error {
			f(one)
			return nil
		})
	}
	calls.Wait()
}
