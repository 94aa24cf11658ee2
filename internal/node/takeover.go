package node

import (
	"context"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// copyShare makes the fragments of a share that another site holds. Only as many cross as determine the rest, which are computed here.
// If the donor lacks some of those, the plan has it decode them, or else turns to the other sites.
func (r *rebuilding) copyShare(ctx context.Context, task gather.Task) gather.Result {
	carried, outs := r.code.Carried(r.wanted), task.Out
	task.Out = make([][]byte, len(outs))
	for i, out := range outs {
		task.Out[i] = out[:len(out)/r.wanted.Len()*carried.Len()]
	}
	result := r.gatherer.Run(ctx, task)
	if carried == r.wanted {
		return result
	}
	rest, err := r.code.PlanRest(r.wanted)
	for i, out := range outs {
		if in := task.Out[i]; err != nil {
			result.Errs[i] = err
		} else if result.Errs[i] == nil {
			rest.Finish.Run(buffer.Rows(out[len(in):], rest.Finish.Outputs()), buffer.Rows(in, rest.Finish.Inputs()))
		}
	}
	return result
}
