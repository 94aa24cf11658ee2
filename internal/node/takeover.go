package node

import (
	"context"
	"errors"
	"slices"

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

// turnToStray has the batch see the share in the stray's site again, with that node as its only holder.
func (r *rebuilding) turnToStray() error {
	from, at := r.Cluster().Node(r.Stray), r.Wanted[0].Position
	if from == nil || from.Site == r.Self.Site || len(r.Wanted) != 1 {
		return errors.New("a stray is a node of another site, and has one position")
	}
	share := r.code.Site(at)
	r.Volume = r.Volume.Through(at, from.ID)
	r.Volume.Sites = slices.Clone(r.Volume.Sites)
	r.Volume.Sites[share] = from.Site
	r.Unusable, r.copies = r.Unusable.Union(r.code.SiteSet(share)).Without(at), true
	return nil
}
