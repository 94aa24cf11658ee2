package catalog

import (
	"slices"
	"testing"
)

func TestAVersionReplacesOneOfItsOwnStripe(t *testing.T) {
	w := start(t, 1)
	first := w.object("k", "one", 1)
	first.Extents[0].Sharers = 2
	second := *first
	second.Extents = slices.Clone(first.Extents)
	second.Extents[0].Offset += 1000
	w.must(w.Commit(ctx, bucket, first, Condition{}))
	w.must(w.Commit(ctx, bucket, &second, Condition{}))
}

// A gateway gives up a write whose commit went unanswered.
func TestARunThatWasCommittedIsNotVacated(t *testing.T) {
	w := start(t, 1)
	o := w.object("k", "one", 1)
	o.Extents[0].Sharers = 2
	w.must(w.Commit(ctx, bucket, o, Condition{}))
	w.must(w.GiveUp(ctx, o.Extents))
	if vacated, err := w.Vacated(ctx, o.Extents); err != nil || vacated[o.Extents[0]] {
		t.Errorf("a live object's run counts as given up (%v)", err)
	}
}
