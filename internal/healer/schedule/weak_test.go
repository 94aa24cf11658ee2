package schedule_test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	. "github.com/regrow-archive/regrow/internal/healer/schedule"
)

func TestAWeakDiskIsDrainedToItsLastSlot(t *testing.T) {
	t.Parallel()
	for _, placed := range []topology.Placement{topology.Spread, topology.Pairs} {
		// With racks of two, a pair can leave only together.
		for _, nodes := range []int{16, 60} {
			a := filled(placed, nodes, 0.3)
			weak := &a.Nodes[0]
			weak.State = health.Weak
			a.rest()
			if left := a.count(isFull)[weak.ID]; left != 1 {
				t.Errorf("%v on %d nodes: the weak disk still has %d slots", placed, nodes, left)
			}
			a.expectPlaced(t, "after the drain")
		}
	}
}

func TestADiskThatWasLatelyWellIsNotDrained(t *testing.T) {
	t.Parallel()
	a := filled(topology.Spread, 16, 0.3)
	a.rest()
	a.Nodes[0].State, a.Nodes[0].LatelyWell = health.Weak, true
	if orders := Decide(a.Site); len(orders.Drained)+len(orders.Seals) > 0 {
		t.Errorf("%v are drained, by %d seals", orders.Drained, len(orders.Seals))
	}
}

func TestFewSlotsOfFewWeakDisksMoveAndOnlyWhenAllIsWell(t *testing.T) {
	t.Parallel()
	a := filled(topology.Spread, 105, 0.05)
	a.rest()
	for i := range 5 {
		a.Nodes[20*i].State = health.Weak
	}
	// leaving counts the slots that are ordered off each weak disk.
	leaving := func(orders Orders) map[topology.NodeID]int {
		slots := make(map[topology.NodeID]int)
		for _, seal := range orders.Seals {
			for _, m := range seal.Moves {
				if id := a.volumes[seal.Volume].Nodes[m.Position]; node(a.Site, id).State == health.Weak {
					slots[id]++
				}
			}
		}
		return slots
	}
	a.Calm = false
	if slots := leaving(Decide(a.Site)); len(slots) > 0 {
		t.Errorf("before the site is calm, these move: %v", slots)
	}
	a.Calm, a.Nodes[1].State = true, health.Dead
	if slots := leaving(Decide(a.Site)); len(slots) > 0 {
		t.Errorf("during a repair, these move: %v", slots)
	}
	a.Nodes[1].State = health.Up
	first := Decide(a.Site)
	if slots := leaving(first); len(slots) != 2 || slots[first.Drained[0]] != 4 || slots[first.Drained[1]] != 4 {
		t.Errorf("want four slots of each of two disks, got %v", slots)
	}
	for _, seal := range first.Seals {
		a.set(a.volumes[seal.Volume].Seal(0, seal.Moves))
	}
	if slots := leaving(Decide(a.Site)); len(slots) > 0 {
		t.Errorf("while those move, so do these: %v", slots)
	}
}

func TestAWeakDiskKeepsWhatWouldCrowdARackOrFillANode(t *testing.T) {
	t.Parallel()
	// Its rack has one other node, which each volume has already, and the other five have their two fragments.
	s := site("local", 8)
	s.Calm = true
	for i := 12; i < 16; i++ {
		s.Nodes[i].Rack = s.Nodes[2].Rack
	}
	for i := range s.Volumes {
		for k, p := range slices.Collect(s.Volumes[i].Positions(0).All()) {
			s.Volumes[i].Nodes[p] = s.Nodes[k].ID
		}
	}
	s.Nodes[0].State = health.Weak
	moves := func() (n int) {
		for _, seal := range Decide(s).Seals {
			if s.Volumes[seal.Volume].Nodes[seal.Moves[0].Position] == s.Nodes[0].ID {
				n++
			}
		}
		return n
	}
	if n := moves(); n > 0 {
		t.Errorf("%d slots go to a rack that has two", n)
	}
	s.Nodes[15].Rack, s.Nodes[15].Room = s.Nodes[0].Rack, s.Nodes[15].Capacity/10
	if n := moves(); n > 0 {
		t.Errorf("%d slots go to a node that is nearly full", n)
	}
	s.Nodes[15].Room = s.Nodes[15].Capacity / 2
	if moves() == 0 {
		t.Error("no slot goes to a node of its own rack that has room")
	}
}
