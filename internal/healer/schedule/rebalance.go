package schedule

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	// imbalance is how much emptier than its holder a node must stay for a slot to move to it.
	imbalance = 0.7
	// imbalanceInPairs is that between two nodes of a rack, where stripes lie in pairs. A node then gets single slots only from its
	// own rack, which may itself be emptier than the others, so the two tolerances multiply.
	imbalanceInPairs = 0.9
	// rebalancing is the share of the site's nodes that may be receiving a slot for no urgent reason.
	rebalancing = 4
	// mostArriving is how many such slots one node receives at a time. An empty disk would get them all.
	mostArriving = 4
)

// shift is a move that would even the site out, or two that take a pair to another rack.
type shift struct {
	*Volume
	moves []volume.Move
	score placement.Score // of the first move's target
	aim   aim
}

// aim is what a shift is for.
type aim int

const (
	toEvenOut aim = iota // the nodes
	toMend               // the layout
	toDrain              // a weak disk
)

// rebalance moves a few slots to racks and nodes that have too little, those with the best score first.
// Volumes that could not lose a rack for free go before the others, and do not wait for calm. Then come the slots of weak disks.
func (d *decision) rebalance() {
	places := max(1, len(d.Nodes)/rebalancing) - len(d.Queue)
	if places <= 0 {
		return
	}
	var pressing, drains, others []shift
	layout := placement.RacksOf(d.Cluster.Sites[d.ID])
	racks := make(map[placement.Kind][][]*load)
	for i := range d.Volumes {
		v := &d.Volumes[i]
		if v.Bytes == 0 || !v.Open() || !v.DeadElsewhere.Union(v.AbsentElsewhere).Empty() {
			continue
		}
		exposed := layout.Exposed(v.Volume)
		if !exposed && !d.Calm {
			continue
		}
		if racks[v.kind()] == nil {
			racks[v.kind()] = d.emptiestFirst(v)
		}
		switch s, ok := d.improvement(v, racks[v.kind()]); {
		case ok && exposed && s.aim == toMend:
			pressing = append(pressing, s)
		case ok && d.Calm && s.aim == toDrain:
			drains = append(drains, s)
		case ok && d.Calm:
			others = append(others, s)
		}
	}
	byScore := func(a, b shift) int { return cmp.Or(a.score.Compare(b.score), cmp.Compare(a.ID, b.ID)) }
	var shifts []shift
	for _, some := range [][]shift{pressing, drains, others} {
		shifts = append(shifts, slices.SortedFunc(slices.Values(some), byScore)...)
	}
	for i := 0; i < len(shifts) && places > 0; i++ {
		if !d.node(shifts[i].moves[0].To).receives(shifts[i].Volume, shifts[i].aim) {
			continue
		}
		// The moves before this one may have changed what is best, or made it needless.
		if s, ok := d.improvement(shifts[i].Volume, racks[shifts[i].kind()]); ok && (d.Calm || s.aim == toMend) {
			for k, m := range s.moves {
				from := d.node(s.Nodes[m.Position])
				from.held[s.kind()], from.departing = from.held[s.kind()]-s.weight(), from.departing+1
				d.give(d.node(m.To), s.Volume, d.company(s.Volume, s.moves[:k], m.Position))
			}
			d.Seals, places = append(d.Seals, Seal{Volume: s.ID, Moves: s.moves}), places-len(s.moves)
		}
	}
}

// receives says whether a node may be given a slot for no urgent reason. Unless that is only to even the nodes out,
// it may be as full as those of a site that is at its limit, or nothing would ever move there.
func (l *load) receives(v *Volume, aim aim) bool {
	kept := l.Capacity / 5
	if aim != toEvenOut {
		kept = int64(roomy * float64(l.Capacity))
	}
	return l.State == health.Up && !l.Leaving && l.arriving < mostArriving && l.Room >= 2*v.Bytes+kept
}

// emptiestFirst gives each rack's nodes, by how much they have of v's kind.
func (d *decision) emptiestFirst(v *Volume) (racks [][]*load) {
	nodes := slices.Clone(d.loads)
	slices.SortStableFunc(nodes, func(a, b *load) int { return cmp.Compare(a.fill(v, 0), b.fill(v, 0)) })
	for _, n := range nodes {
		racks = append(racks, make([][]*load, max(0, n.rack+1-len(racks)))...)
		racks[n.rack] = append(racks[n.rack], n)
	}
	return racks
}
