package volume

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A refusal would stop that site's repair for good.
func TestEveryStepOfASiteFollowsAndIsNoOtherSites(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	v := example().WithGuessed(code.SetOf(1, 2, 15, 27, 28, 39))
	for node := topology.NodeID(100); node < 3000; node++ {
		p := code.Position(r.IntN(len(v.Nodes)))
		site := v.SiteOf(p)
		next := v.Forget(site, func(f Former) bool { return f.Node%50 == 0 })
		switch r.IntN(3) {
		case 0:
			next = next.Seal(site, []Move{{Position: p, To: node}})
		case 1:
			next = next.Adopt(site, []Claim{{Position: p, Node: node, Refuted: r.IntN(2) == 0}})
		default:
			found := Findings{Compared: code.SetOf(p)}
			found.Add(v, Stripe{Length: uint32(node)}, code.SetOf(p))
			if next, _ = next.Swap(site, v.Epoch, found); next == nil {
				continue
			}
		}
		if other := (site + 1) % 4; !next.Follows(v, site) || next.Follows(v, other) || !v.WithFull(true).Follows(v, other) {
			t.Fatalf("site %d makes %+v of %+v", site, next, v)
		}
		v = next
	}
}

// Each site's healer can see to a later end of the log. One of 0.3.0 drops the marks with any step, since it does not know them.
func TestAnySiteMayClearAllMarksButChangeOnlyItsOwn(t *testing.T) {
	const own = 2 // with positions 0 to 9
	old := example()
	old.Unproven, old.Heirs = code.SetOf(10, 20), code.SetOf(10)
	for _, next := range []*Volume{old.Proven(old.Epoch), old.Seal(own, nil), old.WithFull(true)} {
		next.Unproven, next.Heirs = code.Set{}, code.Set{}
		if !next.Follows(old, own) {
			t.Errorf("%+v is refused", next)
		}
	}
	for unproven, follows := range map[code.Set]bool{code.SetOf(0, 10, 20): true, code.SetOf(10, 11, 20): false, code.SetOf(10): false} {
		next := old.Seal(own, nil)
		if next.Unproven = unproven; next.Follows(old, own) != follows {
			t.Errorf("marks on %v: it follows is %v", unproven, !follows)
		}
	}
}

func TestASiteChangesNothingThatConcernsAnother(t *testing.T) {
	const own, other = 2, 3 // with positions 0 to 9, and 10 to 19
	old := example().WithGuessed(code.SetOf(19)).Seal(other, []Move{{Position: 10, To: 100}}).Seal(other, nil)
	old.Gaps = []Gap{{Site: other, Positions: code.SetOf(11), Count: 1}}
	for name, change := range map[string]func(*Volume){
		"another's node":               func(v *Volume) { v.Nodes[10], v.Moved = 200, v.Epoch },
		"another's intent":             func(v *Volume) { v.Intents = v.Intents[1:] },
		"another's gap":                func(v *Volume) { v.Gaps = nil },
		"another's former holders":     func(v *Volume) { v.Former = append(slices.Clone(v.Former), Former{Position: 12, Node: 13}) },
		"another's guesses":            func(v *Volume) { *v = *v.WithGuessed(code.Set{}) },
		"two intents of its own":       func(v *Volume) { v.Intents = append(v.Intents, Intent{Site: own}) },
		"too many former holders":      func(v *Volume) { v.Former = slices.Concat(v.Former, slices.Repeat([]Former{{Node: 7}}, mostFormer+1)) },
		"the sites":                    func(v *Volume) { v.Sites = []topology.SiteID{2, 3, 1, 0} },
		"the code":                     func(v *Volume) { v.Shape.Profile = "rs" },
		"a leap of the epoch":          func(v *Volume) { v.Epoch++ },
		"an earlier epoch":             func(v *Volume) { v.Epoch -= 2 },
		"a move that voids no listing": func(v *Volume) { v.Nodes[0] = 200 },
	} {
		next := old.Seal(own, nil)
		next.Nodes = slices.Clone(old.Nodes)
		if change(next); next.Follows(old, own) {
			t.Errorf("%s is accepted", name)
		}
	}
}
