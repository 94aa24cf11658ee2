package healer

import (
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Answers is part of reclaim.Site.
func (h *leader) Answers(id topology.NodeID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	n := h.nodes[id]
	return n != nil && n.state() < schedule.Silent
}

// Slots is part of reclaim.Site.
func (h *leader) Slots(id topology.NodeID) []protocol.SlotUsage {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := h.nodes[id]; n != nil {
		return n.last.Slots
	}
	return nil
}

// Whole is part of reclaim.Site.
func (h *leader) Whole(v *volume.Volume) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.missing(v, time.Time{}).Empty()
}

// Doubt is part of reclaim.Site.
func (h *leader) Doubt(v *volume.Volume, p code.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, doubted := h.workOn(v.ID).doubts[v.Nodes[p]]; !doubted {
		h.doubt(v.ID, v.Nodes[p], 0)
	}
}
