package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// withFewerSpares makes the stripes again that came out wrong from spare parities. Those have no digests, so only this shows that
// one is junk. It tries again under TLS, then does without each in turn, and then without all.
// Junk is seldom in one stripe alone, so they stay a batch.
// A stripe stays wrong unless it comes out right or is postponed, since a helper may be at fault, and the spares be needed.
func (r *rebuilding) withFewerSpares(ctx context.Context, task gather.Task, made [][]store.Fragment, result *gather.Result) {
	for without := code.SpareSet(0); without < 1<<len(task.SpareNodes); without++ {
		again, wrong := task, []int(nil)
		again.SpareNodes, again.Batch.Cuts, again.Out = task.SpareNodes.Without(without|result.SilentSpares), nil, nil
		for i, err := range result.Errs {
			if errors.Is(err, errWrongFragment) && result.Spares[i]&cmp.Or(without, result.Spares[i]) != 0 && without&^task.SpareNodes.Set() == 0 {
				wrong, again.Batch.Cuts, again.Out = append(wrong, i), append(again.Batch.Cuts, task.Batch.Cuts[i]), append(again.Out, task.Out[i])
			}
		}
		if len(wrong) == 0 {
			continue
		}
		remade, outcome := r.attempt(ctx, again)
		result.Asked, result.SilentSpares = result.Asked.Union(outcome.Asked), result.SilentSpares|outcome.SilentSpares
		for at, i := range wrong {
			switch err := outcome.Errs[at]; {
			case err == nil:
				r.junkSpares |= without & result.Spares[i]
				fallthrough
			case errors.Is(err, gather.ErrPostponed):
				made[i], result.Errs[i], result.Lacks[i], result.Spares[i] = remade[at], err, outcome.Lacks[at], outcome.Spares[at]
			case errors.Is(err, errWrongFragment) && outcome.Spares[at] == 0: // so they are not to blame
				result.Spares[i] = 0
			default:
				result.Spares[i], result.Lacks[i] = result.Spares[i]|outcome.Spares[at], result.Lacks[i].Union(outcome.Lacks[at])
			}
		}
	}
}
