// Package volume is the state machine that keeps writes and repair apart.
//
// A volume assigns one node to each fragment position. It is open while no site is repairing it. A write
// names the epoch at which its gateway saw the volume open, and counts only if every node takes it.
// A site repairs its own slots in four steps:
//
//  1. Seal: add the site's Intent, with the nodes that are to take slots over, under a new epoch.
//     Then seal the nodes at that epoch, so that they durably refuse all earlier ones.
//  2. List: take the union of the sealed nodes' lists. They must be enough to decode, so that at
//     least one of them has neither lost a stripe nor forgotten the seal. If the others could decode
//     too, as with whole copies, the swap takes evidence that the lists are not all of emptied disks.
//  3. Rebuild every listed stripe that the catalog has not recorded as dead. A live one
//     that too few fragments remain of is recorded in the site's Gap instead.
//  4. Swap: apply the moves and drop the Intent, under a new epoch, but only if the site's Intent is
//     still the one that was listed under, and no site whose lists it needs has moved a slot
//     since. A node that lost its slot to such a move may have dropped it, and so listed nothing.
//
// Sites repair a volume independently, and it reopens when the last is done. Every change of who
// holds a slot, or is about to, has its own epoch. So an order to drop a slot can name the epoch
// at which the node had no part in the volume, and a node that was sealed since then refuses it.
//
// A site can also take over another's positions, all at once: see takeover.go.
//
// Only after a restore can a slot change hands without a swap: see Adopt.
//
// A Volume is never changed in place.
package volume

import (
	"errors"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Volume is one record of the cluster map.
type Volume struct {
	ID      ID                `cbor:"1,keyasint,omitzero"`
	Epoch   Epoch             `cbor:"2,keyasint,omitzero"`
	Shape   code.Shape        `cbor:"3,keyasint,omitzero"`
	Sites   []topology.SiteID `cbor:"4,keyasint,omitzero"` // the real site behind each of the code's
	Nodes   []topology.NodeID `cbor:"5,keyasint,omitzero"` // by position
	Moved   Epoch             `cbor:"6,keyasint,omitzero"` // when Nodes last changed
	Intents []Intent          `cbor:"7,keyasint,omitzero"`
	Gaps    []Gap             `cbor:"8,keyasint,omitzero"`
	Former  []Former          `cbor:"9,keyasint,omitzero"`  // the latest last
	Full    bool              `cbor:"10,keyasint,omitzero"` // it has had its share of data; only a hint to writers
	Guessed code.Set          `cbor:"11,keyasint,omitzero"` // the positions whose nodes are stand-ins: see Claim
	Detour  bool              `cbor:"12,keyasint,omitzero"` // it was opened for writes to do without some site: see Reserved

	ShareMoved []Epoch `cbor:"13,keyasint,omitempty"` // Moved for each of Sites, or for none: see ByShare

	Unproven code.Set `cbor:"14,keyasint,omitzero"` // the positions that may lack the end of the ledgers' log: see unproven.go
	Heirs    code.Set `cbor:"15,keyasint,omitzero"` // those of Unproven whose holders have only what repair gave them
}

// Intent is one site's word that it is repairing a volume.
type Intent struct {
	Site  topology.SiteID `cbor:"1,keyasint,omitzero"`
	Epoch Epoch           `cbor:"2,keyasint,omitzero"`
	Moves []Move          `cbor:"3,keyasint,omitzero"`

	Agreed bool `cbor:"4,keyasint,omitzero"` // for a takeover: see Agree
}

// Move hands a position to a node of the intent's site.
type Move struct {
	Position  code.Position   `cbor:"1,keyasint,omitzero"`
	To        topology.NodeID `cbor:"2,keyasint,omitzero"`
	Rebalance bool            `cbor:"3,keyasint,omitzero"` // nothing is wrong with the present holder
}

// Check says whether a volume from outside the process is safe to use.
func (v *Volume) Check() error {
	c, err := code.New(v.Shape)
	if err != nil {
		return fmt.Errorf("volume %d: %w", v.ID, err)
	}
	if len(v.Sites) != v.Shape.Sites || len(v.Nodes) != c.Fragments() {
		return fmt.Errorf("volume %d does not have its profile's shape", v.ID)
	}
	for i, site := range v.Sites {
		if v.Index(site) != i {
			return fmt.Errorf("volume %d has site %d twice", v.ID, site)
		}
	}
	for _, in := range v.Intents {
		if v.Index(in.Site) < 0 {
			if !v.wholeShare(in.Moves) {
				return fmt.Errorf("volume %d passes something other than a whole share to site %d", v.ID, in.Site)
			}
			continue
		}
		for _, m := range in.Moves {
			if m.Position < 0 || int(m.Position) >= len(v.Nodes) || v.SiteOf(m.Position) != in.Site {
				return fmt.Errorf("volume %d moves a position that its site does not have", v.ID)
			}
		}
	}
	for _, g := range v.Gaps {
		if g.Positions.Empty() || !g.Positions.Minus(v.Positions(g.Site)).Empty() || len(g.Named) > MostNamed {
			return fmt.Errorf("volume %d has a gap that is out of bounds", v.ID)
		}
	}
	return nil
}

// Doubled says that some node has two positions, or is about to. No healer and no restore brings that about.
func (v *Volume) Doubled() bool {
	doubled := func(nodes []topology.NodeID) bool {
		return len(slices.Compact(slices.Sorted(slices.Values(nodes)))) < len(nodes)
	}
	return doubled(v.Nodes) || slices.ContainsFunc(v.Intents, func(in Intent) bool { return doubled(v.Destined(in.Site)) })
}

// Code is the code of a volume that passed Check.
func (v *Volume) Code() *code.Code {
	c, err := code.New(v.Shape)
	if err != nil {
		panic(err)
	}
	return c
}

// Open says whether the volume takes writes.
func (v *Volume) Open() bool { return len(v.Intents) == 0 }

// Reserved says that no other site may take over the share of one that is active. It could otherwise close every detour round itself.
func (v *Volume) Reserved() bool { return v.Detour && !v.Full }

// Width is the number of positions in each site.
func (v *Volume) Width() int { return len(v.Nodes) / len(v.Sites) }

// Index is the code's number for a site, or -1 if the volume has nothing there.
func (v *Volume) Index(site topology.SiteID) int { return slices.Index(v.Sites, site) }

// SiteOf is where a position is stored.
func (v *Volume) SiteOf(p code.Position) topology.SiteID { return v.Sites[int(p)/v.Width()] }

// Positions are the ones stored in a site.
func (v *Volume) Positions(site topology.SiteID) (s code.Set) {
	if i := v.Index(site); i >= 0 {
		for p, end := i*v.Width(), (i+1)*v.Width(); p < end; p++ {
			s = s.With(code.Position(p))
		}
	}
	return s
}

// Everywhere is all the positions.
func (v *Volume) Everywhere() code.Set { return v.Where(func(topology.NodeID) bool { return true }) }

// Where gives the positions whose nodes pass the test.
func (v *Volume) Where(test func(topology.NodeID) bool) (s code.Set) {
	for p, n := range v.Nodes {
		if test(n) {
			s = s.With(code.Position(p))
		}
	}
	return s
}

// Slot names one of the volume's positions.
func (v *Volume) Slot(p code.Position) Slot { return Slot{Volume: v.ID, Position: uint8(p)} }

// Prices are the cluster's, in the code's numbering of sites.
func (v *Volume) Prices(c *topology.Cluster) code.Prices {
	return code.NewPrices(len(v.Sites), func(from, to int) float64 {
		return c.Links[v.Sites[from]][v.Sites[to]].PricePerGB
	})
}

// IntentOf returns a site's intent, or nil.
func (v *Volume) IntentOf(site topology.SiteID) *Intent {
	if i := slices.IndexFunc(v.Intents, func(in Intent) bool { return in.Site == site }); i >= 0 {
		return &v.Intents[i]
	}
	return nil
}

// Destined gives the nodes by position as they will be after a site's swap.
func (v *Volume) Destined(site topology.SiteID) []topology.NodeID {
	in := v.IntentOf(site)
	if in == nil || len(in.Moves) == 0 {
		return v.Nodes
	}
	nodes := slices.Clone(v.Nodes)
	for _, m := range in.Moves {
		nodes[m.Position] = m.To
	}
	return nodes
}

// Seal gives a site a new intent, which voids its last one. The moves may have been chosen before a
// swap, so those to a node that has a position by now are left out, and a site that has lost its share changes nothing.
func (v *Volume) Seal(site topology.SiteID, moves []Move) *Volume {
	if v.Index(site) < 0 {
		return new(*v)
	}
	return v.intend(site, moves)
}

// voiding drops a site's intent, and remembers its targets.
func (v *Volume) voiding(site topology.SiteID) *Volume {
	next := v.without(site)
	if voided := v.IntentOf(site); voided != nil {
		next.Former = v.formerAfter(voided.Moves, v.Destined(site))
	}
	return next
}

func (v *Volume) intend(site topology.SiteID, moves []Move) *Volume {
	next := v.voiding(site)
	moves = slices.DeleteFunc(slices.Clone(moves), func(m Move) bool { return slices.Contains(v.Nodes, m.To) })
	next.Intents = append(next.Intents, Intent{Site: site, Epoch: next.Epoch, Moves: moves})
	return next
}

// ErrVoided means that a repair must list the volume again. What it has rebuilt stays.
var ErrVoided = errors.New("the volume has changed since it was listed")

// Swap finishes a site's repair, which listed the volume as it was at the given epoch.
func (v *Volume) Swap(site topology.SiteID, listed Epoch, found Findings) (*Volume, error) {
	in := v.IntentOf(site)
	if in == nil || in.Epoch > listed || !v.Upholds(listed, found) {
		return nil, fmt.Errorf("volume %d at epoch %d: %w", v.ID, listed, ErrVoided)
	}
	found.Unlisted = found.Unlisted.Union(v.movedSince(listed))
	v = v.SeenBy(site)
	next := v.without(site)
	next.Gaps = v.gapsAfter(site, found)
	if len(in.Moves) > 0 {
		next.Nodes = v.Destined(site)
		next.noteMove(site)
		next.Former = v.formerAfter(in.Moves, v.Nodes)
	}
	next.Guessed = v.Guessed.Minus(found.Compared)
	if found.Unproven {
		next.Unproven, next.Heirs = v.Unproven.Union(found.Compared), v.Heirs.Union(found.Heirs)
	}
	return next, nil
}

// WithFull sets the hint to writers.
func (v *Volume) WithFull(full bool) *Volume {
	next := *v
	next.Full = full
	return &next
}

func (v *Volume) without(site topology.SiteID) *Volume {
	next := *v
	next.Epoch++
	next.Intents = slices.DeleteFunc(slices.Clone(v.Intents), func(in Intent) bool { return in.Site == site })
	return &next
}
