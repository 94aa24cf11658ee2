package outlook_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/outlook"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// The first site keeps 14 nodes in seven racks, of which a stripe needs 12. Its first two are to be drained.
func TestWhichDrainsCanEnd(t *testing.T) {
	for name, k := range map[string]struct {
		spoil   func(*outlook.Facts, []report.Node)
		refusal string
	}{
		"all is well":              {func(*outlook.Facts, []report.Node) {}, ""},
		"no gateway answers":       {func(f *outlook.Facts, _ []report.Node) { f.Status.Sites = nil }, ""},
		"another is dead":          {func(_ *outlook.Facts, n []report.Node) { n[5].Absent, n[5].Dead = true, true }, "11 nodes"},
		"another is silent":        {func(_ *outlook.Facts, n []report.Node) { n[5].Absent = true }, ""},
		"another takes no writes":  {func(_ *outlook.Facts, n []report.Node) { n[5].ReadOnly = true }, "11 nodes"},
		"another drains":           {func(f *outlook.Facts, n []report.Node) { f.Draining[topology.NodeIDOf(n[5].Name)] = true }, "11 nodes"},
		"they are dead themselves": {func(_ *outlook.Facts, n []report.Node) { n[0].Dead, n[1].Dead, n[5].Dead = true, true, true }, ""},
		"the others have no room": {func(_ *outlook.Facts, n []report.Node) {
			for i := range n {
				n[i].Used = n[i].Capacity / 10 * 8
			}
		}, "could then take only"},
	} {
		c, err := topology.Parse("cluster.yaml", deploy.ClusterFile)
		if err != nil {
			t.Fatal(err)
		}
		site := c.Sites[0]
		site.Nodes = site.Nodes[:14]
		var nodes []report.Node
		for i, n := range site.Nodes {
			n.Rack, nodes = string(rune('a'+i/2)), append(nodes, report.Node{Name: n.Name, State: "up", Capacity: n.Capacity})
		}
		f := outlook.Facts{Cluster: c.Index(), Status: &report.Status{Sites: []report.Site{{Nodes: nodes}}}, Draining: map[topology.NodeID]bool{}}
		k.spoil(&f, nodes)
		refusals, notes := outlook.New(f).Drain([]topology.NodeID{site.Nodes[0].ID, site.Nodes[1].ID})
		if got := strings.Join(refusals, " "); (got == "") != (k.refusal == "") || !strings.Contains(got, k.refusal) {
			t.Errorf("%s: want %q, got %q", name, k.refusal, got)
		}
		if name == "all is well" && !slices.ContainsFunc(notes, func(note string) bool { return strings.Contains(note, "lost rack") }) {
			t.Errorf("no rack could be rebuilt after it, and the notes are %q", notes)
		}
	}
}

// A node takes one slot of a volume at most. So two large disks cannot take what the small ones beside them have no room for.
func TestLargeDisksDoNotMakeUpForTooFewNodes(t *testing.T) {
	for percent, refused := range map[int64]bool{60: false, 90: true} {
		c, err := topology.Parse("cluster.yaml", deploy.ClusterFile)
		if err != nil {
			t.Fatal(err)
		}
		site := c.Sites[0]
		site.Nodes = site.Nodes[:14]
		var nodes []report.Node
		for i, n := range site.Nodes {
			used := n.Capacity / 100 * percent
			if n.Rack = string(rune('a' + i)); i >= 12 {
				n.Capacity *= 5
			}
			nodes = append(nodes, report.Node{Name: n.Name, State: "up", Capacity: n.Capacity, Used: used})
		}
		f := outlook.Facts{Cluster: c.Index(), Status: &report.Status{Sites: []report.Site{{Nodes: nodes}}}}
		if refusals, _ := outlook.New(f).Drain([]topology.NodeID{site.Nodes[0].ID, site.Nodes[1].ID}); len(refusals) > 0 != refused {
			t.Errorf("with the small disks %d%% full, the refusals are %q", percent, refusals)
		}
	}
}
