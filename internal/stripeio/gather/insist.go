package gather

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
)

// To give a helper up after one failed call is right while another can stand in. A client's read that has no other would end in
// an error, or in a broken connection, for a helper that may be well. So it asks again, unless that helper was known to be down
// when the read began, and still is. A read of what is known to be out of reach thus fails no later for this.

// insistAfter is the pause before each further try.
var insistAfter = [...]time.Duration{50 * time.Millisecond, 250 * time.Millisecond, time.Second}

// planOrInsist is plan. If that finds none, or needs helpers that are down, it takes back those that were given up and may be alive.
func (r *run) planOrInsist(ctx context.Context, g group) (*code.Plan, error) {
	plan, err := r.plan(g)
	givenUp := r.Unusable.Minus(r.lost)
	if !r.Insist || givenUp.Empty() || r.insisted == len(insistAfter) {
		return plan, err
	}
	down := r.DownByNow()
	if err != nil {
		down = down.Intersect(r.downAtFirst) // where processors are short, a node that is well is called absent for a moment
	}
	promising := func(plan *code.Plan, err error) bool {
		return err == nil && Helpers(plan.Sources...).Intersect(down).Empty()
	}
	if promising(plan, err) {
		return plan, nil
	}
	alive := givenUp.Minus(down)
	r.Unusable, r.Down = r.Unusable.Minus(alive), r.Down.Union(alive)
	if again, none := r.plan(g); none == nil && (err != nil || promising(again, none)) {
		r.insisted++
		return again, pace.Sleep(ctx, insistAfter[r.insisted-1])
	}
	r.Unusable = r.Unusable.Union(alive)
	return plan, err
}
