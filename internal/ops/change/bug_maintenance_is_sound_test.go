package change

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A node shows as in maintenance while it still answers, and has all its fragments. Once stopped it shows as silent.
func TestNewAddressesAreJudgedAlikeForNodesInMaintenance(t *testing.T) {
	bug.Known(t, "maintenance_is_sound")
	moved := []string{"a1x", "a1y", "a2x", "a2y", "a3x", "a3y", "a4x", "a4y", "a5x", "a5y", "a6x", "a6y"}
	for _, state := range []string{"up", "maintenance"} {
		r := propose(t, func(p *Proposal) {
			set(p, "dead", "b1x")
			set(p, state, moved...)
			for _, n := range p.Is.Sites[0].Nodes {
				if slices.Contains(moved, n.Name) {
					n.Addr = "mistyped-" + n.Addr
				}
			}
		})
		if len(r.Refusals) == 0 {
			t.Errorf("with a node dead elsewhere, a whole site's nodes that are %q may get new addresses, though a mistake leaves a margin of 1", state)
		}
	}
}
