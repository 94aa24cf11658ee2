package change

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/outlook"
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

func TestADrainCountsTheNodesInMaintenance(t *testing.T) {
	p := between(t, "a b c d", "a b c d")
	part := func(name string) topology.Part {
		part, err := p.Was.Part(name)
		if err != nil {
			t.Fatal(err)
		}
		return part
	}
	ids := []topology.NodeID{part("a/r2").Nodes[0].ID, part("b/r2").Nodes[0].ID}
	for refused, away := range map[bool][]topology.Part{false: {part("a/r1")}, true: {part("a/r1"), part("b/r1")}} {
		refusals, _ := outlook.New(outlook.Facts{Cluster: p.Was, Status: &p.Status, Volumes: p.Volumes, Away: away}).Drain(ids)
		if len(refusals) > 0 != refused {
			t.Errorf("with %d racks away, the refusals are %q", len(away), refusals)
		}
	}
}
