package simulate

import (
	"fmt"
	"testing"
)

// These seeds have the profile local: on four sites, in its default shape, and on three sites. Chance decides who starts again at once.
func TestSparesKeepABurstOffTheLinksAndOutlastABadWeek(t *testing.T) {
	for _, seed := range []uint64{0, 2, 4, 7, 9, 11, 14, 16, 18} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, err := newRun(seed, 0, nil)
			if err != nil {
				t.Fatal(err)
			}
			for _, next := range []round{{"a burst", (*run).burstWithSpares}, {"a bad week", (*run).badWeek}} {
				if r.play(next); r.err != nil {
					t.Fatalf("in %s: %v", next.name, r.err)
				}
			}
			if r.faults[erasure.name] == 0 {
				t.Error("nothing was erased")
			}
		})
	}
}
