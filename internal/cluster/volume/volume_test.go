package volume

import (
	"errors"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func example() *Volume {
	v := &Volume{ID: 1, Epoch: 1, Shape: code.Shape{Profile: "mbr", Sites: 4, PerSite: 10}, Sites: []topology.SiteID{2, 3, 0, 1}}
	for n := range topology.NodeID(40) {
		v.Nodes = append(v.Nodes, n+1)
	}
	return v
}

func TestSitesRepairIndependentlyAndTheLastReopens(t *testing.T) {
	open := example()
	a := open.Seal(2, []Move{{Position: 3, To: 100}})
	both := a.Seal(0, []Move{{Position: 25, To: 200}})
	one, err := both.Swap(2, a.Epoch, Findings{})
	if err != nil || one.Open() || one.Nodes[3] != 100 || one.Nodes[25] != 26 {
		t.Fatalf("after the first swap: %+v, %v", one, err)
	}
	if _, err := one.Swap(0, both.Epoch, Findings{}); !errors.Is(err, ErrVoided) {
		t.Fatalf("a repair swapped although a node that it listed may have dropped its slot: %v", err)
	}
	last, err := one.Swap(0, one.Epoch, Findings{})
	if err != nil || !last.Open() || last.Nodes[3] != 100 || last.Nodes[25] != 200 {
		t.Fatalf("after the second swap: %+v, %v", last, err)
	}
	epochs := []Epoch{open.Epoch, a.Epoch, both.Epoch, one.Epoch, last.Epoch}
	if !slices.Equal(epochs, []Epoch{1, 2, 3, 4, 5}) || open.Nodes[3] != 4 || !open.Open() {
		t.Fatalf("epochs %v; the first record is now %+v", epochs, open)
	}
}

func TestAVoidedRepairCannotSwap(t *testing.T) {
	listed := example().Seal(2, []Move{{Position: 3, To: 100}})
	reopened, _ := listed.Swap(2, listed.Epoch, Findings{})
	for name, later := range map[string]*Volume{
		"sealed again":              listed.Seal(2, nil),
		"reopened":                  reopened,
		"reopened and sealed again": reopened.Seal(2, []Move{{Position: 3, To: 101}}),
	} {
		if _, err := later.Swap(2, listed.Epoch, Findings{}); err == nil {
			t.Errorf("%s: the old repair swapped", name)
		}
	}
}

func TestCheckRefusesWhatWouldPanic(t *testing.T) {
	for name, spoil := range map[string]func(*Volume){
		"profile":      func(v *Volume) { v.Shape.Profile = "x" },
		"nodes":        func(v *Volume) { v.Nodes = v.Nodes[1:] },
		"sites":        func(v *Volume) { v.Sites = nil },
		"a site twice": func(v *Volume) { v.Sites[1] = v.Sites[0] },
		"gap":          func(v *Volume) { v.Gaps = []Gap{{Site: 2, Positions: code.SetOf(10)}} },
		"position":     func(v *Volume) { v.Intents = []Intent{{Site: 2, Moves: []Move{{Position: 40}}}} },
		"another site": func(v *Volume) { v.Intents = []Intent{{Site: 2, Moves: []Move{{Position: 10}}}} },
	} {
		v := example()
		if spoil(v); v.Check() == nil {
			t.Errorf("%s: passed", name)
		}
	}
	if err := example().Check(); err != nil {
		t.Fatal(err)
	}
}

// The healer called a move off and chose its target for another position, but the swap was quicker.
func TestASealThatLosesToASwapGivesNoNodeTwoSlots(t *testing.T) {
	listed := example().Seal(2, []Move{{Position: 3, To: 100}})
	swapped, _ := listed.Swap(2, listed.Epoch, Findings{})
	sealed := swapped.Seal(2, []Move{{Position: 5, To: 100}, {Position: 6, To: 101}})
	if nodes := sealed.Destined(2); nodes[3] != 100 || nodes[5] != 6 || nodes[6] != 101 {
		t.Fatalf("the nodes will be %v", nodes)
	}
}

func TestAGuessEndsWithOneClaimOrOneRepair(t *testing.T) {
	v := example().WithGuessed(code.SetOf(1, 2, 3, 4))
	for i := range 2 * len(v.Nodes) { // more than it remembers
		v = v.Seal(2, []Move{{Position: 5, To: topology.NodeID(200 + i)}})
	}
	was := v.Nodes
	v = v.Adopt(2, []Claim{
		{Position: 1, Node: was[2], Refuted: true}, {Position: 3, Node: 100},
		{Position: 3, Node: 101}, {Position: 4, Node: 100}, {Position: 4, Node: was[0]}, {Position: 5, Node: 102}, // all in vain
	})
	if want := []topology.NodeID{was[0], was[2], was[1], 100, was[4], was[5]}; !slices.Equal(v.Nodes[:6], want) || v.Guessed != code.SetOf(2, 4) {
		t.Fatalf("the nodes are %v, and %v are guesses", v.Nodes[:6], v.Guessed)
	}
	if v.Open() || v.Moved != v.Epoch || !v.Explains(1, was[1]) || v.Explains(3, was[3]) {
		t.Errorf("after the claims: %+v", v)
	}
	if other := v.Adopt(v.Sites[1], []Claim{{Position: 2, Node: 103}}); other.Nodes[2] != v.Nodes[2] {
		t.Error("another site's healer gave a position away")
	}
	if v, _ = v.Swap(2, v.Epoch, Findings{Compared: code.SetOf(1, 2)}); v.Guessed != code.SetOf(4) {
		t.Errorf("after the swap, %v are guesses", v.Guessed)
	}
}

func TestATargetThatIsCalledOffIsRemembered(t *testing.T) {
	if v := example().Seal(2, []Move{{Position: 3, To: 100}}).Seal(2, nil); !v.Explains(3, 100) {
		t.Errorf("nothing explains what it was sent: %+v", v.Former)
	}
}

func TestAFormerHolderIsRememberedUntilItsCopyIsGoneOrVeryManyFollow(t *testing.T) {
	for _, othersKeepCopies := range []bool{false, true} {
		v := example()
		first := Former{Position: 3, Node: v.Nodes[3]}
		for i := range topology.NodeID(2 * mostFormer) {
			v = v.Forget(2, func(f Former) bool { return f != first && !othersKeepCopies }).Seal(2, []Move{{Position: 3, To: 100 + i}})
			v, _ = v.Swap(2, v.Epoch, Findings{})
		}
		most := map[bool]int{false: v.Width() + 2, true: mostFormer}[othersKeepCopies]
		if v.Explains(first.Position, first.Node) == othersKeepCopies || len(v.Former) != most {
			t.Errorf("if others keep copies is %t, it remembers %v", othersKeepCopies, v.Former)
		}
	}
}

func TestASwapBearsTheMovesOfOneSiteThatItsListsDidNotNeed(t *testing.T) {
	move := func(v *Volume, site topology.SiteID) *Volume {
		sealed := v.Seal(site, []Move{{Position: code.Position(v.Index(site) * v.Width()), To: 200 + topology.NodeID(v.Epoch)}})
		next, err := sealed.Swap(site, sealed.Epoch, Findings{})
		if err != nil || !next.Follows(sealed, site) {
			t.Fatalf("site %d cannot move a slot: %v", site, err)
		}
		return next
	}
	plain := example().Seal(2, []Move{{Position: 3, To: 100}})
	listed, one, other := plain.ByShare(), plain.Sites[1], plain.Sites[2]
	ample := Findings{Dispensable: listed.Everywhere().Minus(listed.Positions(2))}
	gap := ample
	gap.Add(listed, Stripe{}, code.SetOf(3))
	for name, test := range map[string]struct {
		now   *Volume
		found Findings
		holds bool
	}{
		"one site has moved twice":      {move(move(listed, one), one), ample, true},
		"two sites have moved":          {move(move(listed, one), other), ample, false},
		"its lists were needed":         {move(listed, one), Findings{Dispensable: listed.Positions(other)}, false},
		"a stripe was not found":        {move(listed, one), gap, false},
		"the record does not say which": {move(plain, one), ample, false},
		"it began to say so only later": {move(plain, one).ByShare(), ample, false},
	} {
		if _, err := test.now.Swap(2, listed.Epoch, test.found); (err == nil) != test.holds {
			t.Errorf("%s: the swap gives %v", name, err)
		}
	}
	blaming, forgetting := *listed, *move(listed, one)
	blaming.ShareMoved, forgetting.ShareMoved = listed.shareMovedWith(other, listed.Epoch+1), nil
	if !listed.Follows(plain, one) || blaming.Follows(listed, one) || forgetting.Follows(move(listed, one), one) {
		t.Error("a site may begin the record of each share's moves, and must leave the others' entries alone")
	}
}
