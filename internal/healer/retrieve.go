package healer

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A share moves to another site without the stripes that cannot be rebuilt, so the site that it left may have their last fragments.
// The other sites are asked what their disks hold. The map cannot say, since a restore knows nothing of former holders.

// mostStrays is how many copies of one slot are tried in one site, whose healer may lie.
const mostStrays = 4

// retrieve copies to a batch's holders what other sites have of the stripes that it failed to rebuild. They still count as
// failed: the lists of the next attempt at the gap show what has come.
func (h *leader) retrieve(ctx context.Context, batch core.Rebuild, failed []stripe.ID) {
	if len(failed) == 0 || len(batch.Volume.Gaps) == 0 || len(batch.Gateways) == 0 {
		return
	}
	strays := h.straysElsewhere(ctx, batch.Volume.ID)
	for _, to := range batch.Wanted {
		q := batch
		q.Worker, q.Wanted, q.Stripes, q.Via, q.InSteps = to.Node, []core.Holder{to}, entriesAmong(batch.Stripes, failed), nil, false
		for _, from := range strays {
			if from.Position != to.Position || len(q.Stripes) == 0 {
				continue
			}
			q.Stray = from.Node
			h.lock()
			h.noteOrder(q)
			h.mu.Unlock()
			if done := h.rebuild(ctx, q); done.Err == nil {
				q.Stripes = entriesAmong(q.Stripes, slices.Concat(done.Failed, done.Postponed))
			}
		}
	}
}

// straysElsewhere gives the nodes of other sites that have a slot of a volume beyond their site's share.
func (h *leader) straysElsewhere(ctx context.Context, id volume.ID) (all []protocol.Holder) {
	c := h.Cluster()
	for site, strays := range askLeaders(ctx, h, protocol.Strays, &id) {
		taken := make(map[code.Position]int)
		for _, s := range strays {
			if n := c.Node(s.Node); n != nil && n.Site == site && taken[s.Position] < mostStrays {
				taken[s.Position]++
				all = append(all, s)
			}
		}
	}
	return all
}

func entriesAmong(all []stripe.Entry, ids []stripe.ID) []stripe.Entry {
	wanted := make(map[stripe.ID]bool, len(ids))
	for _, id := range ids {
		wanted[id] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(e stripe.Entry) bool { return !wanted[e.ID] })
}
