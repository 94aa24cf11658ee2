package change

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// What is stored keeps its code, and needs twelve nodes in each site for good, however narrow new writes have become.
func TestASiteKeepsEnoughNodesForWhatIsStored(t *testing.T) {
	bug.Known(t, "apply_stored_width")
	elevenNodes := func(p *Proposal) { p.Abandon = remove(p, "a7", "a1x") }
	if r := propose(t, elevenNodes); len(r.Refusals) == 0 {
		t.Fatal("eleven nodes are allowed with the code unchanged")
	}
	r := propose(t, func(p *Proposal) {
		p.Was.PerSite, p.Is.PerSite = 6, 6 // by an earlier change, after the volume was written
		elevenNodes(p)
	})
	if len(r.Refusals) == 0 {
		t.Error("a site is left with eleven nodes, so the twelfth fragment of its volume can never be rebuilt")
	}
}
