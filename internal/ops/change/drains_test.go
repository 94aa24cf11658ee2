package change

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestASiteIsNotDrainedIntoOneWithTooFewNodes(t *testing.T) {
	p := between(t, "a b c d e", "a:draining b c d e")
	p.Draining = map[topology.NodeID]bool{}
	for _, n := range p.Was.Sites[4].Nodes[:3] {
		p.Draining[n.ID] = true
	}
	if got := strings.Join(p.Review().Refusals, " "); !strings.Contains(got, "as many as 12 nodes") {
		t.Errorf("the refusals are %q", got)
	}
}
