package store

import "testing"

// A fragment of a 2 MB object has 64 blocks, and a GET reads 30 such fragments.
func TestAReadAllocatesNothingForEachBlock(t *testing.T) {
	const length = benchParts * 1044
	s, f, dst := open(t, t.TempDir(), options(nil, 1<<30)), benchFragment(length), make([]byte, length)
	must(t, s.Install(t.Context(), f))
	allocations := func(span Span) float64 {
		return testing.AllocsPerRun(100, func() { must(t, s.Read(dst, f.Slot, f.Stripe, length, []Span{span})) })
	}
	// The race detector's pools drop buffers at random, so the two may differ a little.
	if one, all := allocations(Span{0, 1}), allocations(Span{0, length}); all > one+4 {
		t.Errorf("to read one block takes %v allocations, and all %v", one, all)
	}
}
