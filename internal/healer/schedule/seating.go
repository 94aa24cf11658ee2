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

// improvement finds the move that does most for the layout over racks, then over machines, or else for the spread over nodes.
// Each shift improves one of those and spoils none before it, so rebalancing comes to an end.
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

// crowding is that of a node's machine, once a holder has left and perhaps another slot has arrived.
func (s *seating) crowding(n, leaving, arrived *load) int {
	has := 0
	for _, other := range s.holders {
		if other.machine == n.machine && other != leaving && other.State != health.Dead {
			has++
		}
	}
	if arrived != nil && arrived.machine == n.machine {
		has++
	}
	return s.layout.Crowding(n.place(), has)
}

// receiver is the emptiest of a rack's nodes that may be given a holder's slot, on a machine that is not crowded if there is one.
func (s *seating) receiver(rack int, aim aim, holder, arrived *load) (best *load) {
	for _, n := range s.racks[rack] {
		if n == arrived || !n.receives(s.v, aim) || s.Maintenance[n.ID] || slices.Contains(s.holders, n) {
			continue
		}
		if s.crowding(n, holder, arrived) == 0 {
			return n
		}
		best = cmp.Or(best, n)
	}
	return best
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
	return s.imbalance(from.rack == to.rack)*s.left(from) - to.fill(s.v, 1)
}

func (s *seating) imbalance(inOneRack bool) float64 {
	if inOneRack && s.layout.Paired() {
		return imbalanceInPairs
	}
	return imbalance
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

// offer gives the node of a rack that could take a holder's slot, or nil. The gain is the layout's, in which racks count double.
func (s *seating) offer(holder *load, rack int) (to *load, _ aim, gain int) {
	if holder.rack != rack {
		gain = 2 * (s.cost(holder.rack, -1) - s.cost(rack, 0))
	}
	if gain < 0 || !s.mayLeave(holder) {
		return nil, 0, 0
	}
	gain += s.crowding(holder, holder, nil)
	if gain > 0 {
		if to = s.receiver(rack, toMend, holder, nil); to != nil && gain > s.crowding(to, holder, nil) {
			return to, toMend, gain - s.crowding(to, holder, nil)
		}
	}
	to = s.receiver(rack, s.aimOf(holder), holder, nil)
	if to == nil || gain < s.crowding(to, holder, nil) || s.evening(holder, to) < 0 {
		return nil, 0, 0
	}
	return to, s.aimOf(holder), 0
}

func (s *seating) bestMove() (shift, bool) {
	fullest, dearest := 0.0, math.MinInt
	for _, n := range s.holders {
		if n.State != health.Dead {
			fullest, dearest = max(fullest, s.left(n)), max(dearest, s.cost(n.rack, -1))
		}
	}
	crowded := slices.ContainsFunc(s.holders, func(n *load) bool { return s.crowding(n, n, nil) > 0 })
	var best volume.Move
	bestAim, bestGain, bestEvening := toEvenOut, -1, 0.0
	for rack, nodes := range s.racks {
		if !crowded && s.cost(rack, 0) >= dearest && nodes[0].fill(s.v, 1) > s.imbalance(s.inRack[rack] > 0)*fullest {
			continue
		}
		for i, holder := range s.holders {
			if to, aim, gain := s.offer(holder, rack); to != nil && cmp.Or(gain-bestGain, cmp.Compare(s.evening(holder, to), bestEvening)) > 0 {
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
			first := s.receiver(rack, aim, a, nil)
			second := s.receiver(rack, aim, a, first)
			if k < 0 || second == nil || s.crowding(second, a, first) > 0 {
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
