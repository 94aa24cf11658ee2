package healer

import (
	"context"
	"fmt"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/healer/reclaim"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Answers is part of reclaim.Site.
func (h *leader) Answers(id topology.NodeID) bool {
	h.lock()
	defer h.mu.Unlock()
	return !h.core.Node(id).Absent
}

// Boot is part of reclaim.Site.
func (h *leader) Boot(id topology.NodeID) protocol.Boot { return h.lastPoll(id).Boot }

// Slots is part of reclaim.Site.
func (h *leader) Slots(id topology.NodeID) []protocol.SlotUsage { return h.lastPoll(id).Slots }

// Verdicts is part of reclaim.Site.
func (h *leader) Verdicts(id topology.NodeID) []protocol.SlotUsage { return h.lastPoll(id).Verdicts }

// Permits is part of reclaim.Site.
func (h *leader) Permits() map[topology.NodeID]protocol.Permit {
	h.lock()
	defer h.mu.Unlock()
	permits := make(map[topology.NodeID]protocol.Permit, len(h.polled))
	for _, w := range h.polled {
		if w.Role == topology.Node {
			permits[w.ID] = w.node.Permit
		}
	}
	return permits
}

func (h *leader) lastPoll(id topology.NodeID) protocol.NodeState {
	h.lock()
	defer h.mu.Unlock()
	if n := h.cluster.Node(id); n != nil && h.polled[n.Name] != nil {
		return h.polled[n.Name].node
	}
	return protocol.NodeState{}
}

// Whole is part of reclaim.Site.
func (h *leader) Whole(v *volume.Volume) bool {
	h.lock()
	defer h.mu.Unlock()
	return h.core.Missing(v).Empty()
}

// Unverify is part of reclaim.Site.
func (h *leader) Unverify(v *volume.Volume, p code.Position) {
	h.lock()
	defer h.mu.Unlock()
	h.step(core.FoundLacking{Volume: v.ID, Node: v.Nodes[p]})
}

// Freeing is part of reclaim.Site.
func (h *leader) Freeing(id volume.ID, dead []stripe.ID) {
	h.lock()
	defer h.mu.Unlock()
	h.step(core.Freed{Volume: id, Stripes: dead})
}

// Salvage is part of reclaim.Site.
func (h *leader) Salvage(slot volume.Slot, from topology.NodeID) {
	h.lock()
	defer h.mu.Unlock()
	h.step(core.Stranded{Volume: slot.Volume, Position: code.Position(slot.Position), Node: from})
}

// Copy is part of reclaim.Site.
func (h *leader) Copy(ctx context.Context, v *volume.Volume, p code.Position, from topology.NodeID, stripes []stripe.Entry) error {
	q := core.Rebuild{
		Worker: v.Nodes[p], Volume: v.Through(p, from), Wanted: []core.Holder{{Position: p, Node: v.Nodes[p]}}, Stripes: stripes,
		Unusable: v.Everywhere().Without(p),
	}
	h.lock()
	h.noteOrder(q)
	h.mu.Unlock()
	done := h.rebuild(ctx, q)
	if left := len(done.Failed) + len(done.Postponed); left > 0 {
		return fmt.Errorf("%d stripes of volume %d were not copied from a former holder: %s", left, v.ID, done.Why)
	}
	return done.Err
}

// Inspect is part of reclaim.Site.
func (h *leader) Inspect(ctx context.Context, v *volume.Volume, ids []stripe.ID) map[stripe.ID]reclaim.Presence {
	if len(ids) == 0 {
		return nil
	}
	h.lock()
	sites := h.core.OtherSites(v)
	h.mu.Unlock()
	if v.Index(h.site) >= 0 {
		sites = append(sites, h.site)
	}
	return h.lookAt(ctx, v, sites, ids)
}

// InspectIn is part of reclaim.Site.
func (h *leader) InspectIn(ctx context.Context, site topology.SiteID, v *volume.Volume, ids []stripe.ID) map[stripe.ID]reclaim.Presence {
	return h.lookAt(ctx, v, []topology.SiteID{site}, ids)
}
