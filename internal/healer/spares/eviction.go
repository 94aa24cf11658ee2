package spares

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// need is what the loss of a spare would cost, from least to most.
type need int

const (
	needless  need = iota // another copy is fuller, or the site has no such share
	whole                 // its volume lacks nothing in the site
	local                 // repair does not need it, unless more is lost
	forRepair             // without it, repair would cross between sites, or fail
)

// EvictionOrder gives each node's spares in the order in which it should drop them when it needs room. Those of whole volumes go first,
// then those of volumes that the site can repair without them, and the rest from the back of repair's queue. In the first two
// classes those go first that leave their volumes with most. A volume with a gap may need its spares at the next attempt.
func (s *Site) EvictionOrder() map[topology.NodeID][]volume.Slot {
	type ranked struct {
		slot   volume.Slot
		need   need
		within int
	}
	copies, ranks := s.copies(), make(map[Copy]ranked)
	for i := range s.Volumes {
		v := &s.Volumes[i]
		within := 1 // for the spare that the volume keeps longest
		for spare := range volume.MostSpares {
			slot := v.SpareSlot(s.ID, spare)
			best := slices.IndexFunc(copies[slot], func(h held) bool { return !h.node.Absent })
			if best < 0 {
				continue
			}
			r := ranked{slot, whole, within}
			if v.Missing > v.Width()-v.Code().Share() || len(v.Gaps) > 0 {
				r.need, r.within = forRepair, -cmp.Or(v.Queued, len(s.Volumes)+1)
			} else if v.Missing > 0 {
				r.need, r.within = local, v.Missing+within
			}
			ranks[Copy{copies[slot][best].node.ID, slot}], within = r, 0
		}
	}
	orders := make(map[topology.NodeID][]volume.Slot)
	for _, n := range s.Nodes {
		all := make([]ranked, len(n.Spares))
		for i, u := range n.Spares {
			all[i] = cmp.Or(ranks[Copy{n.ID, u.Slot}], ranked{slot: u.Slot, need: needless})
		}
		slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.need, b.need), cmp.Compare(a.within, b.within)) })
		for _, r := range all {
			orders[n.ID] = append(orders[n.ID], r.slot)
		}
	}
	return orders
}
