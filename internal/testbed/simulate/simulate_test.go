package simulate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Each seed has another code, and plays every kind of round. Seeds 2, 3 and 14 have volumes of whole copies too.
func TestTheCoreWithstandsFaults(t *testing.T) {
	for seed, extra := range map[uint64]int{1: 0, 7: 0, 2: 0, 3: 0, 14: 1} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o, err := Run(t.Context(), seed, extra, 300, nil)
			if err != nil || o.Violation != "" {
				t.Fatal(err, o.Violation)
			}
			if len(o.ByKind) < 15 || o.Writes == 0 {
				t.Errorf("the run had the faults %v, and %d writes", o.ByKind, o.Writes)
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	digest := func(seed uint64) uint64 {
		r, err := newRun(seed, 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		r.play(round{"a short storm", func(r *run) { r.storm(60, anyFault) }})
		return r.trace.Sum64()
	}
	if first := digest(1); digest(1) != first || digest(1+uint64(len(shapes))) == first {
		t.Fatal("a seed does not decide the trace")
	}
}

// Each of these once broke a promise within so many rounds.
func TestSeedsThatFoundFaults(t *testing.T) {
	for seed, played := range map[uint64]int{1083280549: 3, 967636314: 3, 770020: 7} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, err := newRun(seed, 0, nil)
			if err != nil {
				t.Fatal(err)
			}
			for _, next := range rounds[:played] {
				r.play(next)
				if r.err != nil {
					t.Fatalf("in the round %q: %v", next.name, r.err)
				}
			}
		})
	}
}

// A stripe loses one fragment after another, until it has none to spare. One of the rest is with a former holder.
func TestFaultsSpareAFormerHolderOnlyPastTheTolerance(t *testing.T) {
	for name, c := range map[string]struct {
		first  func(w *world, n *node, slot volume.Slot) // becomes of the first fragment; faults erase the others
		spared bool
	}{
		"faults erased them all": {func(w *world, n *node, slot volume.Slot) { w.destroyed(n, slot, 0) }, true},
		"the system erased one":  {func(*world, *node, volume.Slot) {}, false},
		"it erased one that it had rebuilt": {func(w *world, n *node, slot volume.Slot) {
			w.destroyed(n, slot, 0)
			n.store(slot, 0)
			n.erase(slot, 0)
		}, false},
		"it erased a former holder's copy": {func(w *world, n *node, slot volume.Slot) {
			former := n.site().nodes[(slices.Index(n.site().nodes, n)+1)%len(n.site().nodes)]
			former.store(slot, 0)
			w.destroyed(n, slot, 0)
			former.erase(slot, 0)
		}, false},
		"there was time to copy": {func(w *world, n *node, slot volume.Slot) {
			w.destroyed(n, slot, 0)
			w.now += deadAfter
		}, false},
	} {
		r, err := newRun(770020, 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		v := r.latest.volumes[0]
		var gone code.Set
		p := code.Position(0)
		for ; v.Code().Decodable(gone.With(p)); p++ {
			n := r.nodes[v.Nodes[p]]
			if r.indispensable(n) {
				t.Errorf("%s: position %d is spared after the loss of %v", name, p, gone)
			}
			n.erase(v.Slot(p), 0)
			gone = gone.With(p)
			if p == 0 {
				c.first(r.world, n, v.Slot(p))
			} else {
				r.destroyed(n, v.Slot(p), 0)
			}
		}
		holder := r.nodes[v.Nodes[p]]
		former := holder.site().nodes[slices.IndexFunc(holder.site().nodes, func(n *node) bool { return !slices.Contains(v.Nodes, n.ID) })]
		former.store(v.Slot(p), 0)
		holder.erase(v.Slot(p), 0)
		if r.mayLose(former) == c.spared {
			t.Errorf("%s: a fault may take the former holder's disk: %t", name, c.spared)
		}
	}
}
