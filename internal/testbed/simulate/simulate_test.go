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
				if r.err != nil || r.totals.excused > 0 {
					t.Fatalf("in the round %q, %d losses are excused: %v", next.name, r.totals.excused, r.err)
				}
			}
		})
	}
}

// A stripe loses one fragment after another, until it cannot be decoded.
func TestALossIsExcusedOnlyPastTheTolerance(t *testing.T) {
	for name, c := range map[string]struct {
		first   func(w *world, n *node, slot volume.Slot) // becomes of the first fragment; faults erase the others
		excused int
	}{
		"faults erased them all": {func(w *world, n *node, slot volume.Slot) { w.destroyed(n, slot, 0) }, 1},
		"the system erased one":  {func(*world, *node, volume.Slot) {}, 0},
		"it erased one that it had rebuilt": {func(w *world, n *node, slot volume.Slot) {
			w.destroyed(n, slot, 0)
			n.store(slot, 0)
			n.erase(slot, 0)
		}, 0},
		"it erased a former holder's copy": {func(w *world, n *node, slot volume.Slot) {
			former := n.site().nodes[(slices.Index(n.site().nodes, n)+1)%len(n.site().nodes)]
			former.store(slot, 0)
			w.destroyed(n, slot, 0)
			former.erase(slot, 0)
		}, 0},
		"there was time to copy": {func(w *world, n *node, slot volume.Slot) {
			w.destroyed(n, slot, 0)
			w.now += deadAfter
		}, 0},
	} {
		r, err := newRun(770020, 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		v := r.latest.volumes[0]
		var gone code.Set
		for p := code.Position(0); v.Code().Decodable(gone); p++ {
			if r.totals.excused > 0 {
				t.Errorf("%s: the loss of %v is excused", name, gone)
			}
			n := r.nodes[v.Nodes[p]]
			n.erase(v.Slot(p), 0)
			gone = gone.With(p)
			if p == 0 {
				c.first(r.world, n, v.Slot(p))
			} else {
				r.destroyed(n, v.Slot(p), 0)
			}
		}
		if r.totals.excused != c.excused {
			t.Errorf("%s: %d losses are excused", name, r.totals.excused)
		}
	}
}
