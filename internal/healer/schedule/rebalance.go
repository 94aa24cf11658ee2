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
func (s *seating) receiver(rack int, aim aim, except *load) *load {
	for _, n := range s.racks[rack] {
		if n != except && n.receives(s.v, aim) && !s.Maintenance[n.ID] && !slices.Contains(s.holders, n) {
			return n
		}
	}
	return nil
}

func (s *seating) mayLeave(holder *load) bool {
	return (holder.State == health.Up || holder.sheds(s.v)) && !s.Maintenance[holder.ID]
}

// left is how full a holder would be without its slot.
func (s *seating) left(holder *load) float64 {
	if holder.sheds(s.v) {
		return drainedFill
	}
	return holder.fill(s.v, -1)
}

// aimOf is what it is for to move a holder's slot, if the layout gains nothing by it.
func (s *seating) aimOf(holder *load) aim {
	if holder.sheds(s.v) {
		return toDrain
	}
	return toEvenOut
}

// evening is how much a move evens out the nodes. Below zero it is not worth making.
func (s *seating) evening(from, to *load) float64 {
	return imbalance*s.left(from) - to.fill(s.v, 1)
}

func (s *seating) move(holder int, to *load) volume.Move {
	return volume.Move{Position: s.first + code.Position(holder), To: to.ID, Rebalance: true}
}

// worthwhile makes a shift of some moves. To even the nodes out, a slot that takes writes goes only to one that has fewer such.
func (s *seating) worthwhile(aim aim, moves ...volume.Move) (shift, bool) {
	company := s.company(s.v, nil, moves[0].Position)
	busier := func(m volume.Move) bool {
		return company.Score(m.To).Growing >= company.Score(s.v.Nodes[m.Position]).Growing
	}
	return shift{s.v, moves, company.Score(moves[0].To), aim}, aim != toEvenOut || s.v.Full || !slices.ContainsFunc(moves, busier)
}

func (s *seating) bestMove() (shift, bool) {
	fullest, dearest := 0.0, math.MinInt
	for _, n := range s.holders {
		if n.State != health.Dead {
			fullest, dearest = max(fullest, s.left(n)), max(dearest, s.cost(n.rack, -1))
		}
	}
	var best volume.Move
	var bestAim aim
	bestGain, bestEvening := -1, 0.0
	for rack, nodes := range s.racks {
		if s.cost(rack, 0) >= dearest && nodes[0].fill(s.v, 1) > imbalance*fullest {
			continue
		}
		receivers := [...]*load{toEvenOut: s.receiver(rack, toEvenOut, nil), toMend: s.receiver(rack, toMend, nil), toDrain: s.receiver(rack, toDrain, nil)}
		for i, holder := range s.holders {
			if !s.mayLeave(holder) {
				continue
			}
			aim, gain := s.aimOf(holder), 0
			if holder.rack != rack {
				gain = s.cost(holder.rack, -1) - s.cost(rack, 0)
			}
			if gain > 0 {
				aim = toMend
			}
			to := receivers[aim]
			if to == nil || gain < 0 || gain == 0 && s.evening(holder, to) < 0 {
				continue
			}
			if cmp.Or(gain-bestGain, cmp.Compare(s.evening(holder, to), bestEvening)) > 0 {
				best, bestAim, bestGain, bestEvening = s.move(i, to), aim, gain, s.evening(holder, to)
			}
		}
	}
	if bestGain < 0 {
		return shift{}, false
	}
	return s.worthwhile(bestAim, best)
}

// bestPair takes the two slots of one rack to a rack that has none. One alone would spoil the layout, so only this fills a new rack.
func (s *seating) bestPair() (shift, bool) {
	var best []volume.Move
	bestAim, bestEvening := toEvenOut, 0.0
	for rack, nodes := range s.racks {
		for i, a := range s.holders {
			if s.inRack[rack] > 0 || s.inRack[a.rack] != 2 || !s.mayLeave(a) || s.evening(a, nodes[0]) < 0 {
				continue
			}
			k := slices.IndexFunc(s.holders, func(n *load) bool { return n != a && n.rack == a.rack && s.mayLeave(n) })
			aim := s.aimOf(a)
			first := s.receiver(rack, aim, nil)
			second := s.receiver(rack, aim, first)
			if k < 0 || second == nil {
				continue
			}
			evening := s.evening(a, first)
			if aim == toEvenOut { // a weak disk's partner goes along anyway
				evening = min(evening, s.evening(s.holders[k], second))
			}
			if evening >= bestEvening {
				best, bestAim, bestEvening = []volume.Move{s.move(i, first), s.move(k, second)}, aim, evening
			}
		}
	}
	if best == nil {
		return shift{}, false
	}
	return s.worthwhile(bestAim, best...)
}
