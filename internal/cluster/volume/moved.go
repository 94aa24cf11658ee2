package volume

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A node that has lost its slot may have dropped it before it was listed. So a move voids the lists of its own site. If it voided the
// others' too, one healer could hold up every site's repair by moving its slots for ever.

// ByShare is v with ShareMoved, which every later step keeps up. A record from before 0.2.1 has none.
func (v *Volume) ByShare() *Volume {
	if len(v.ShareMoved) == len(v.Sites) {
		return v
	}
	next := *v
	next.ShareMoved = slices.Repeat([]Epoch{v.Moved}, len(v.Sites))
	return &next
}

// noteMove is for a record that is being made, in which some of a site's slots have changed hands.
func (v *Volume) noteMove(site topology.SiteID) {
	v.Moved, v.ShareMoved = v.Epoch, v.shareMovedWith(site, v.Epoch)
}

func (v *Volume) shareMovedWith(site topology.SiteID, at Epoch) []Epoch {
	all := slices.Clone(v.ShareMoved)
	if i := v.Index(site); 0 <= i && i < len(all) {
		all[i] = at
	}
	return all
}

// movedSince gives all the positions of the shares in which a slot may have changed hands after an epoch.
func (v *Volume) movedSince(listed Epoch) (moved code.Set) {
	if v.Moved <= listed {
		return moved
	}
	for i, at := range v.ByShare().ShareMoved {
		if at > listed {
			moved = moved.Union(v.Positions(v.Sites[i]))
		}
	}
	return moved
}

// Upholds says that no move has voided what a repair has found since an epoch. A gap may be due to any move.
func (v *Volume) Upholds(listed Epoch, found Findings) bool {
	moved := v.movedSince(listed)
	return moved.Empty() || moved.Len() == v.Width() && moved.Minus(found.Dispensable).Empty() && found.gap.Count == 0
}
