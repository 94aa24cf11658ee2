package simulate

import (
	"fmt"
	"testing"
)

// Each seed has another code, and plays every kind of round. The last two have volumes of whole copies too.
func TestTheCoreWithstandsFaults(t *testing.T) {
	for _, seed := range []uint64{1, 7, 2, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o, err := Run(t.Context(), seed, 300, nil)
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
		r, err := newRun(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		r.play(round{"a short storm", func(r *run) { r.storm(60) }})
		return r.trace.Sum64()
	}
	if first := digest(1); digest(1) != first || digest(1+uint64(len(shapes))) == first {
		t.Fatal("a seed does not decide the trace")
	}
}
