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

// shift is a move that would even the site out, or two that take a pair to another rack.
type shift struct {
	*Volume
	moves []volume.Move
	score placement.Score // of the first move's target
	mends bool            // it brings the volume nearer to its layout, and does not only even out the nodes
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
		case ok && exposed && s.mends:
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
		if !d.node(shifts[i].moves[0].To).receives(shifts[i].Volume, shifts[i].mends) {
			continue
		}
		// The moves before this one may have changed what is best, or made it needless.
		if s, ok := d.improvement(shifts[i].Volume, racks[shifts[i].kind()]); ok && (d.Calm || s.mends) {
			for k, m := range s.moves {
				d.node(s.Nodes[m.Position]).held[s.kind()] -= s.weight()
				d.give(d.node(m.To), s.Volume, d.company(s.Volume, s.moves[:k], m.Position))
			}
			d.Seals, places = append(d.Seals, Seal{Volume: s.ID, Moves: s.moves}), places-len(s.moves)
		}
	}
}

// receives says whether a node may be given a slot for no urgent reason. To mend a layout it may be as full as
// the nodes of a site that is at its limit, or such a site would keep what repair left.
func (l *load) receives(v *Volume, mends bool) bool {
	kept := l.Capacity / 5
	if mends {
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

// seating is where a volume's slots are in the site.
type seating struct {
	*decision
	v       *Volume
	layout  placement.Layout
	first   code.Position
	holders []*load   // from that position on
	racks   [][]*load // the emptiest first
	inRack  []int
}

// improvement finds the move that does most for the layout over racks, or else for the spread over nodes.
// Each shift improves the first, or leaves it and improves the second, so rebalancing comes to an end.
func (d *decision) improvement(v *Volume, racks [][]*load) (best shift, found bool) {
	s := seating{d, v, d.layout(v), code.Position(v.Index(d.ID) * v.Width()), make([]*load, v.Width()), racks, make([]int, len(racks))}
	for i := range s.holders {
		s.holders[i] = d.node(v.Nodes[int(s.first)+i])
		if s.holders[i].State != health.Dead {
			s.inRack[s.holders[i].rack]++
		}
	}
	if best, found = s.bestMove(); !found && s.layout.Paired() {
		best, found = s.bestPair()
	}
	return best, found
}

// cost is that of a rack's next fragment, or with -1 of its last.
func (s *seating) cost(rack, more int) int {
	return s.layout.Cost(s.racks[rack][0].Rack, s.inRack[rack]+more)
}

// receiver is the emptiest of a rack's nodes that may be given a slot of the volume, or nil.
func (s *seating) receiver(rack int, mends bool, except *load) *load {
	for _, n := range s.racks[rack] {
		if n != except && n.receives(s.v, mends) && !s.Maintenance[n.ID] && !slices.Contains(s.holders, n) {
			return n
		}
	}
	return nil
}

func (s *seating) mayLeave(holder *load) bool {
	return holder.State == health.Up && !s.Maintenance[holder.ID]
}

// evening is how much a move evens out the nodes. Below zero it is not worth making.
func (s *seating) evening(from, to *load) float64 {
	return imbalance*from.fill(s.v, -1) - to.fill(s.v, 1)
}

func (s *seating) move(holder int, to *load) volume.Move {
	return volume.Move{Position: s.first + code.Position(holder), To: to.ID, Rebalance: true}
}

// worthwhile makes a shift of some moves. A slot that takes writes goes only to a node that has fewer such, unless it mends the layout.
func (s *seating) worthwhile(mends bool, moves ...volume.Move) (shift, bool) {
	company := s.company(s.v, nil, moves[0].Position)
	busier := func(m volume.Move) bool {
		return company.Score(m.To).Growing >= company.Score(s.v.Nodes[m.Position]).Growing
	}
	return shift{s.v, moves, company.Score(moves[0].To), mends}, mends || s.v.Full || !slices.ContainsFunc(moves, busier)
}

func (s *seating) bestMove() (shift, bool) {
	fullest, dearest := 0.0, math.MinInt
	for _, n := range s.holders {
		if n.State != health.Dead {
			fullest, dearest = max(fullest, n.fill(s.v, -1)), max(dearest, s.cost(n.rack, -1))
		}
	}
	var best volume.Move
	bestGain, bestEvening := -1, 0.0
	for rack, nodes := range s.racks {
		if s.cost(rack, 0) >= dearest && nodes[0].fill(s.v, 1) > imbalance*fullest {
			continue
		}
		toMend, toEven := s.receiver(rack, true, nil), s.receiver(rack, false, nil)
		for i, holder := range s.holders {
			if !s.mayLeave(holder) {
				continue
			}
			to, gain := toEven, 0
			if holder.rack != rack {
				gain = s.cost(holder.rack, -1) - s.cost(rack, 0)
			}
			if gain > 0 {
				to = toMend
			}
			if to == nil || gain < 0 || gain == 0 && s.evening(holder, to) < 0 {
				continue
			}
			if cmp.Or(gain-bestGain, cmp.Compare(s.evening(holder, to), bestEvening)) > 0 {
				best, bestGain, bestEvening = s.move(i, to), gain, s.evening(holder, to)
			}
		}
	}
	if bestGain < 0 {
		return shift{}, false
	}
	return s.worthwhile(bestGain > 0, best)
}

// bestPair takes two slots of one rack to a rack that has none. One alone would spoil the layout, so only this fills a new rack.
func (s *seating) bestPair() (shift, bool) {
	var best []volume.Move
	bestEvening := 0.0
	for rack, nodes := range s.racks {
		if s.inRack[rack] > 0 || !slices.ContainsFunc(s.holders, func(n *load) bool { return s.evening(n, nodes[0]) >= 0 }) {
			continue
		}
		first := s.receiver(rack, false, nil)
		second := s.receiver(rack, false, first)
		for i := 0; second != nil && i < len(s.holders); i++ {
			a := s.holders[i]
			k := slices.IndexFunc(s.holders, func(n *load) bool { return n != a && n.rack == a.rack && s.mayLeave(n) })
			if k < 0 || !s.mayLeave(a) || s.inRack[a.rack] != 2 {
				continue
			}
			if evening := min(s.evening(a, first), s.evening(s.holders[k], second)); evening >= bestEvening {
				best, bestEvening = []volume.Move{s.move(i, first), s.move(k, second)}, evening
			}
		}
	}
	if best == nil {
		return shift{}, false
	}
	return s.worthwhile(false, best...)
}
