package node

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// retrieve copies what former holders in other sites still have of stripes that could not be rebuilt. A share moves without those
// stripes, so its donor may have their last fragments. They still count as failed: the next attempt's lists show what has come.
func (r *rebuilding) retrieve(ctx context.Context, failed []stripe.Entry, out []byte) error {
	var errs []error
	for _, to := range r.Wanted {
		lacking := failed
		for _, from := range r.Volume.LeftBehind(r.Cluster(), to.Position) {
			if len(lacking) == 0 {
				break
			}
			copying := r.copyFrom(from, to, lacking)
			made, result := copying.makeAll(ctx, out)
			var found []store.Fragment
			lacking = nil
			for i, s := range copying.Stripes {
				if result.Errs[i] == nil {
					found = append(found, made[i][0])
				} else {
					lacking = append(lacking, s)
				}
			}
			if len(found) > 0 {
				errs = append(errs, copying.deliver(ctx, [][]store.Fragment{found}, make([]code.Set, len(found)), false))
			}
		}
	}
	return errors.Join(errs...)
}

// copyFrom is the batch that copies one position of some stripes from a node in another site.
func (r *rebuilding) copyFrom(from *topology.Process, to protocol.Holder, stripes []stripe.Entry) *rebuilding {
	v := r.Volume.Through(to.Position, from.ID)
	v.Sites = slices.Clone(v.Sites)
	v.Sites[r.code.Site(to.Position)] = from.Site
	q := &protocol.RebuildRequest{
		Volume: v, Wanted: []protocol.Holder{to}, Capabilities: r.Capabilities, Stripes: stripes, Unusable: v.Everywhere().Without(to.Position),
	}
	return &rebuilding{node: r.node, RebuildRequest: q, code: r.code, wanted: code.SetOf(to.Position), copies: true, gatherer: r.gatherer}
}
