package volume

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func take(v *Volume, taker, donor topology.SiteID) *Volume {
	var moves []Move
	for p := range v.Positions(donor).All() {
		moves = append(moves, Move{Position: p, To: 100*topology.NodeID(taker) + topology.NodeID(p)})
	}
	return v.Take(taker, donor, moves)
}

func TestATakeoverEndsTheDonorsRepair(t *testing.T) {
	repairing := example().Seal(3, []Move{{Position: 10, To: 99}})
	taking := take(repairing, 4, 3)
	taken, err := taking.Swap(4, taking.Epoch, Findings{})
	if err != nil || taking.Check() != nil || taken.Check() != nil || !taking.Follows(repairing, 4) || !taken.Follows(taking, 4) {
		t.Fatalf("%+v became %+v: %v", taking, taken, err)
	}
	if !slices.Equal(taken.Sites, []topology.SiteID{2, 4, 0, 1}) || taken.Nodes[10] != 410 || !taken.Open() || !taken.Explains(10, 11) {
		t.Errorf("after the swap: %+v", taken)
	}
	if _, err := taken.Swap(3, repairing.Epoch, Findings{}); err == nil || !taken.Seal(3, nil).Open() || !taken.Adopt(3, nil).Open() {
		t.Error("the donor still changes the volume")
	}
}

func TestATakeoverThatWasOvertakenCannotSwap(t *testing.T) {
	taking := take(example(), 4, 3)
	off, repairing := taking.CallOff(4), taking.Seal(0, []Move{{Position: 20, To: 99}})
	repaired, _ := repairing.Swap(0, repairing.Epoch, Findings{})
	for name, later := range map[string]*Volume{"called off": off, "of another share": take(off, 4, 2), "after a repair": repaired} {
		if _, err := later.Swap(4, taking.Epoch, Findings{}); err == nil {
			t.Errorf("%s: it swapped", name)
		}
	}
	if !off.Open() || !off.Follows(taking, 0) || !off.Follows(taking, 4) || !off.Explains(10, 410) || take(taking, 5, 2).Touches(5) {
		t.Errorf("called off: %+v", off)
	}
}

func TestASiteCanTakeOnlyOneShare(t *testing.T) {
	taking := take(example(), 4, 3)
	taken, _ := taking.Swap(4, taking.Epoch, Findings{})
	for name, step := range map[string][2]*Volume{
		"a swap with no intent":       {example(), taken},
		"a node of another share too": {taking, taken.Through(0, 499)},
		"passing its share on":        {taken, taken.Seal(4, nil).Offered(4, 5)},
		"a third site's place":        {taking, taken.Offered(2, 5)},
	} {
		if step[1].Follows(step[0], 4) {
			t.Errorf("site 4 is allowed %s", name)
		}
	}
	if taken.Follows(taking, 3) || example().intend(4, []Move{{Position: 3, To: 403}}).Check() == nil || example().intend(4, nil).Check() == nil {
		t.Error("the donor may swap, or part of a share may move")
	}
}
