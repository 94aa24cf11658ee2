package volume

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A restore of the map names a stand-in for a slot that no node shows. If the slot's site has silent nodes, that is a guess,
// and one of those may return with the slot. A guessed position has never been complete, so it can go to such a node
// at once, without a move. The guess ends with that, or with the swap of a repair that made the position complete.
// So a position changes hands in this way once at most, and only after a restore.

// Claim says that a node has come with the slot of a guessed position.
type Claim struct {
	Position code.Position
	Node     topology.NodeID
	Refuted  bool // the stand-in has come without it, so whatever that has now is repair's work
}

// WithGuessed is v with these guesses and no others.
func (v *Volume) WithGuessed(positions code.Set) *Volume {
	next := *v
	next.Guessed = positions
	return &next
}

// Admits says whether a node may take a position by its own word. One that is a stand-in elsewhere may.
func (v *Volume) Admits(site topology.SiteID, c Claim) bool {
	guessed, own := v.Guessed.Intersect(v.Positions(site)), slices.Index(v.Nodes, c.Node)
	return guessed.Has(c.Position) && (own < 0 || guessed.Has(code.Position(own)))
}

// Adopt gives positions to the nodes that claim them, and the site a new intent under which to compare them. A claimant
// that was a stand-in changes places with the one that it displaces.
func (v *Volume) Adopt(site topology.SiteID, claims []Claim) *Volume {
	next := v.Seal(site, nil)
	next.Nodes = slices.Clone(v.Nodes)
	for _, c := range claims {
		if !next.Admits(site, c) {
			continue
		}
		own := slices.Index(next.Nodes, c.Node)
		if own != int(c.Position) {
			next.noteMove(site)
			if c.Refuted {
				next.Former = next.formerAfter([]Move{{Position: c.Position}}, v.Nodes)
			}
		}
		if own >= 0 {
			next.Nodes[own] = next.Nodes[c.Position]
		}
		next.Nodes[c.Position] = c.Node
		next.Guessed = next.Guessed.Without(c.Position)
	}
	return next
}
