package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	// imbalance is how much emptier than its holder a node must stay for a slot to move to it.
	imbalance = 0.7
	// rebalancing is the share of the site's nodes that may be receiving a slot for no urgent reason.
	rebalancing = 4
	// mostArriving is how many such slots one node receives at a time. An empty disk would get them all.
	mostArriving = 4
)

// shift is a move that would even the site out.
type shift struct {
	*Volume
	position code.Position
	to       *load
	score    placement.Score
	spreads  bool // it evens out the racks, and not only the nodes
}

// rebalance moves a few slots to racks and nodes that have too little, those with the best score first.
// Volumes that could not lose a rack for free go before the others, and do not wait for calm.
func (d *decision) rebalance() {
	places := max(1, len(d.Nodes)/rebalancing) - len(d.Queue)
	if places <= 0 {
		return
	}
	var pressing, others []shift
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
		case ok && exposed && s.spreads:
			pressing = append(pressing, s)
		case ok && d.Calm:
			others = append(others, s)
		}
	}
	byScore := func(a, b shift) int { return cmp.Or(a.score.Compare(b.score), cmp.Compare(a.ID, b.ID)) }
	slices.SortFunc(pressing, byScore)
	slices.SortFunc(others, byScore)
	shifts := append(pressing, others...)
	for i := 0; i < len(shifts) && places > 0; i++ {
		if !shifts[i].to.receives(shifts[i].Volume) {
			continue
		}
		// The moves before this one may have changed what is best, or made it needless.
		if s, ok := d.improvement(shifts[i].Volume, racks[shifts[i].kind()]); ok && (d.Calm || s.spreads) {
			d.node(s.Nodes[s.position]).held[s.kind()] -= s.weight()
			d.give(s.to, s.Volume, d.company(s.Volume, nil, s.position))
			move := volume.Move{Position: s.position, To: s.to.ID, Rebalance: true}
			d.Seals, places = append(d.Seals, Seal{Volume: s.ID, Moves: []volume.Move{move}}), places-1
		}
	}
}

// receives says whether a node may be given a slot for no urgent reason.
func (l *load) receives(v *Volume) bool {
	return l.State == health.Up && !l.Leaving && l.arriving < mostArriving && l.Room >= 2*v.Bytes+l.Capacity/5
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

// improvement finds the move that does most for the spread over racks, or else for that over nodes.
// Each move improves the first, or leaves it and improves the second, so rebalancing comes to an end.
func (d *decision) improvement(v *Volume, racks [][]*load) (best shift, found bool) {
	first, holders, inRack := v.Index(d.ID)*v.Width(), make([]*load, v.Width()), make([]int, len(racks))
	fullest, most, shares := 0.0, math.MinInt, d.rackShares(v)
	for rack, nodes := range racks {
		inRack[rack] = -shares[nodes[0].Rack] // counts are from each rack's share
	}
	for i := range holders {
		n := d.node(v.Nodes[first+i])
		holders[i] = n
		if n.State != health.Dead {
			inRack[n.rack]++
			fullest, most = max(fullest, n.fill(v, -1)), max(most, inRack[n.rack])
		}
	}
	var bestRacks int
	var bestFill float64
	for rack, nodes := range racks {
		if inRack[rack]+1 >= most && nodes[0].fill(v, 1) > imbalance*fullest {
			continue
		}
		at := slices.IndexFunc(nodes, func(n *load) bool { return n.receives(v) && !d.Maintenance[n.ID] && !slices.Contains(holders, n) })
		for i, holder := range holders {
			if at < 0 || holder.State != health.Up || d.Maintenance[holder.ID] {
				continue
			}
			racks, fill := inRack[holder.rack]-1-inRack[rack], imbalance*holder.fill(v, -1)-nodes[at].fill(v, 1)
			if holder.rack == rack {
				racks = 0
			}
			if racks < 0 || racks == 0 && fill < 0 {
				continue
			}
			if !found || cmp.Or(racks-bestRacks, cmp.Compare(fill, bestFill)) > 0 {
				best, found = shift{Volume: v, position: code.Position(first + i), to: nodes[at]}, true
				bestRacks, bestFill = racks, fill
			}
		}
	}
	if !found {
		return best, false
	}
	company := d.company(v, nil, best.position)
	best.score, best.spreads = company.Score(best.to.ID), bestRacks > 0
	// A slot that takes writes goes only to a node that has fewer such.
	return best, best.spreads || v.Full || best.score.Growing < company.Score(v.Nodes[best.position]).Growing
}
