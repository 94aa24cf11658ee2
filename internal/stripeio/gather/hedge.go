package gather

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// It takes a gateway up to a second to be sure that a site is late. A client's read does not wait for that: as soon as both its own
// call and a probe of that site are overdue, it decodes from the other sites, if its budget allows. The probe needs no disk, so a
// site that is only busy is still waited for, and costs the links nothing more.

const firstLook, lookEvery = 100 * time.Millisecond, 50 * time.Millisecond

var errHedged = errors.New("the read goes round that site")

// far is Far, but gives errHedged once the site's positions have been added to Slow.
func (r *run) far(ctx context.Context, q *protocol.SumRequest, source *code.Source) (*protocol.Pieces, error) {
	if r.Overdue == nil || r.Afford == nil || r.Batch.Class != pace.Foreground {
		return r.Far(ctx, q)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(firstLook, func() {
		for ; ctx.Err() == nil; pace.Sleep(ctx, lookEvery) {
			if r.Overdue(q.From) {
				r.mu.Lock()
				if ctx.Err() == nil && r.leaves(source) {
					cancel(errHedged)
				}
				r.mu.Unlock()
				return
			}
		}
	})
	defer timer.Stop()
	pieces, err := r.Far(ctx, q)
	r.mu.Lock() // after which the run is no longer the timer's to change
	defer r.mu.Unlock()
	if cancel(nil); err != nil && context.Cause(ctx) == errHedged {
		return nil, errHedged
	}
	return pieces, err
}

// leaves says whether there is a way round a source's site that uses no doubtful helper, and can be afforded. It needs the mutex.
func (r *run) leaves(source *code.Source) bool {
	site, doubtful := r.Volume.Positions(r.Volume.Sites[source.Site]), r.Down.Union(r.Slow)
	if !doubtful.Intersect(Helpers(source)).Empty() { // it was asked for want of others
		return false
	}
	round, err := r.Plan(code.Situation{Site: r.Volume.Index(r.Site), Unusable: r.Unusable.Union(doubtful).Union(site), Prices: r.prices})
	if err != nil || round.Joint || !r.Afford(Helpers(round.Sources...).Len()) {
		return false
	}
	r.Slow = r.Slow.Union(site)
	return true
}

// roundSlow plans without the slow helpers, as far as that is worth it and can be afforded.
func (r *run) roundSlow(planner Planner, s code.Situation) (*code.Plan, error) {
	free, err := planner.AvoidSlow(s, r.Slow.Minus(r.Charged), r.Batch.Class)
	if err != nil {
		return nil, err
	}
	helpers := Helpers(free.Sources...)
	if r.result.Least = cmp.Or(r.result.Least, helpers.Len()); r.Charged.Intersect(helpers).Empty() {
		return free, nil
	}
	charged := r.Charged
	r.Charged = code.Set{} // a read pays once
	round, err := planner.AvoidSlow(s, r.Slow, r.Batch.Class)
	if err != nil {
		return nil, err
	}
	added := Helpers(round.Sources...).Len() - helpers.Len()
	if round.Cost.CrossSite > free.Cost.CrossSite+1e-9 {
		added = max(added, 1)
	}
	if added <= 0 || r.Detour(added) {
		return round, nil
	}
	r.Slow, r.Patient = r.Slow.Minus(charged), true
	return free, nil
}
