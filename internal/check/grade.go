package check

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Grade is the state of an object, which is that of its worst extent.
type Grade uint8

// The grades, from best to worst.
const (
	Whole       Grade = iota
	Degraded          // a fragment is missing
	InDanger          // and so many that two more could be too many
	Unreachable       // a read of all its bytes would fail now, but nodes that are only absent have enough
	Unreadable        // it would fail even with those back
)

func gradeExtent(c *code.Code, e stripe.Extent, lost code.Set) Grade {
	if lost.Empty() {
		return Whole
	}
	switch margin := c.Margin(lost); {
	case margin > report.ThinMargin:
		return Degraded
	case margin >= 0:
		return InDanger
	}
	// A small object may lie wholly in what is left of its stripe.
	from := int(e.Offset)
	if e.HasMACTable() {
		from, _ = e.MACTable()
	}
	for _, w := range c.Windows(int(max(e.PartSize, 1)), from, e.End()-from) {
		if _, err := c.PlanRead(w.First, w.Count, code.Situation{Unusable: lost}); err != nil {
			return Unreadable
		}
	}
	return InDanger
}

// Sighting is what nodes said about some stripes, while the map had these volumes.
type Sighting struct {
	Volumes map[volume.ID]*volume.Volume
	protocol.Inspection

	dead, removed func(topology.NodeID) bool // the first includes the second

	onDonors  map[stripe.ID]code.Set // see askDonors
	bySpares  map[stripe.ID]code.Set // see askSpares
	outvoted  map[stripe.ID]code.Set // have a fragment, but not the one that most holders describe; also in Lacking
	undecided map[stripe.ID]bool     // the holders differ on the manifest, and none has a majority
}

func newSighting(m *clustermap.Snapshot, c *topology.Cluster) *Sighting {
	return &Sighting{
		Volumes: m.Volumes, Inspection: protocol.Inspection{Silent: map[volume.ID]code.Set{}, Lacking: map[stripe.ID]code.Set{}},
		onDonors: map[stripe.ID]code.Set{},
		bySpares: map[stripe.ID]code.Set{},
		dead:     func(n topology.NodeID) bool { return m.Nodes[n].Dead || c.Node(n) == nil },
		removed:  func(n topology.NodeID) bool { return c.Node(n) == nil },
	}
}

func (s *Sighting) merge(more *protocol.Inspection) {
	s.Took += more.Took
	for id, positions := range more.Silent {
		s.Silent[id] = s.Silent[id].Union(positions)
	}
	for id, positions := range more.Lacking {
		s.Lacking[id] = s.Lacking[id].Union(positions)
	}
}

// silent gives the positions of a volume that were asked and did not answer.
func (s *Sighting) silent(v *volume.Volume) code.Set { return s.Silent[v.ID] }

// grade counts the positions that are away as missing. But silence alone makes nothing unreadable.
func (s *Sighting) grade(o catalog.Stored, away func(*volume.Volume) code.Set) Grade {
	grade := s.gradeWithout(o, away)
	dead := func(v *volume.Volume) code.Set { return away(v).Intersect(v.Where(s.dead)) }
	if grade == Unreadable && s.gradeWithout(o, dead) != Unreadable {
		return Unreachable
	}
	if slices.ContainsFunc(o.Extents, func(e stripe.Extent) bool { return s.undecided[e.Stripe] }) {
		return max(grade, Unreachable)
	}
	return grade
}

// proven is grade for the status, whose advice for an unreadable object is to give it up. A dead node may be only frozen, and then
// has its fragments even if repair has moved its slots. So it counts as lost only once an operator has removed it.
func (s *Sighting) proven(o catalog.Stored, away func(*volume.Volume) code.Set) Grade {
	gone := func(v *volume.Volume, id stripe.ID) code.Set {
		lost := s.Lacking[id].Union(away(v).Intersect(v.Where(s.removed)))
		for _, former := range v.Former {
			if s.dead(former.Node) && !s.removed(former.Node) {
				lost = lost.Minus(code.SetOf(former.Position))
			}
		}
		return lost.Minus(s.onDonors[id]).Minus(s.bySpares[id])
	}
	grade := s.grade(o, away)
	if grade == Unreadable && s.gradeBy(o, gone) != Unreadable {
		return Unreachable
	}
	return grade
}

// awaitsSpares says that an object is not lost if repair brings back what spare parities may have.
func (s *Sighting) awaitsSpares(o catalog.Stored) bool {
	return s.gradeBy(o, func(v *volume.Volume, id stripe.ID) code.Set {
		return s.Lacking[id].Union(s.silent(v).Intersect(v.Where(s.dead))).Minus(s.bySpares[id])
	}) != Unreadable && slices.ContainsFunc(o.Extents, func(e stripe.Extent) bool { return !s.bySpares[e.Stripe].Empty() })
}

// gradeWithout counts as lost what nodes said that they lack, and the positions that are away.
func (s *Sighting) gradeWithout(o catalog.Stored, away func(*volume.Volume) code.Set) Grade {
	return s.gradeBy(o, func(v *volume.Volume, id stripe.ID) code.Set { return s.Lacking[id].Union(away(v)) })
}

func (s *Sighting) gradeBy(o catalog.Stored, lost func(*volume.Volume, stripe.ID) code.Set) (worst Grade) {
	if o.Corrupt {
		return Unreadable
	}
	for _, e := range o.Extents {
		v := s.Volumes[e.Volume]
		if v == nil {
			return Unreadable
		}
		worst = max(worst, gradeExtent(v.Code(), e, lost(v, e.Stripe)))
		if worst == Unreadable {
			break
		}
	}
	return worst
}

// lacks says whether a node that answered lacks a fragment of o.
func (s *Sighting) lacks(o catalog.Stored) bool {
	return s.grade(o, func(*volume.Volume) code.Set { return code.Set{} }) > Whole
}

// unmoved is o without the stripes of which the map has since moved a slot, so that the wrong node may have been asked.
func (s *Sighting) unmoved(o catalog.Stored, now map[volume.ID]*volume.Volume) catalog.Stored {
	o.Extents = slices.DeleteFunc(slices.Clone(o.Extents), func(e stripe.Extent) bool {
		was, is := s.Volumes[e.Volume], now[e.Volume]
		return (was == nil) != (is == nil) || was != nil && was.Moved != is.Moved
	})
	return o
}
