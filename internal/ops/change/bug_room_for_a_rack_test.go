package change

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A stripe needs 12 nodes in each site. With fewer than those and a rack, a lost rack has nowhere to be rebuilt.
func TestLeavingASiteNoNodesToRebuildARackOnIsNotPassedInSilence(t *testing.T) {
	bug.Known(t, "room_for_a_rack")
	r := propose(t, func(p *Proposal) { remove(p, "a7") }) // which leaves just 12
	namesRack := func(s string) bool { return strings.Contains(s, "rack") }
	if !slices.ContainsFunc(slices.Concat(r.Refusals, r.Notes), namesRack) {
		t.Errorf("site a could not rebuild one node after this, and the review has the refusals %q and the notes %q", r.Refusals, r.Notes)
	}
}
