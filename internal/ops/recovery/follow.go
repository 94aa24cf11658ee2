package recovery

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// follow has a record list the latest copy of each of its writes that is gone. Packing and recoding have the original erased,
// so that is what is left if their commits were lost with the end of the log. It changes e as it does the record.
func (s *salvage) follow(ctx context.Context, e catalog.Entry, writes []*write) (err error) {
	if e.Object == nil {
		return nil
	}
	mended := false
	for _, own := range e.Writes() {
		best := bestCopy(e, own, writes)
		if best == nil || !slices.ContainsFunc(own.Extents, func(x stripe.Extent) bool { return s.gone(ctx, s.volumes[x.Volume], s.nodes, x.Stripe) }) {
			continue
		}
		copied, followed := best.extents, s.DryRun
		if !s.DryRun {
			if followed, err = s.hold.Follow(ctx, e, own, copied); err != nil {
				return err
			}
		}
		mended = followed && e.Replace(own, copied) || mended
	}
	if mended {
		s.count(&s.report.Mended)
	}
	return nil
}

// gone says that a stripe is not whole, whatever the nodes that do not answer may have.
func (c Cluster) gone(ctx context.Context, v *volume.Volume, nodes census.Census, id stripe.ID) bool {
	if v == nil {
		return true
	}
	page := c.listPage(ctx, v, c.answering(v, nodes), justBefore(id), new(id.Blob().Group()))
	found := source{volume: v, reached: page.Reached}
	for _, listed := range page.Stripes {
		if listed.ID == id {
			found.has = found.has.Union(listed.Has)
		}
	}
	return page.Through.Compare(id) >= 0 && !found.whole() && !found.hidden()
}

func justBefore(id stripe.ID) stripe.ID {
	for i := len(id) - 1; i >= 0; i-- {
		if id[i]--; id[i] != 0xff {
			break
		}
	}
	return id
}
