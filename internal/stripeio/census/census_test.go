package census

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestOnlyOneSiteMayHideAVolume(t *testing.T) {
	cluster := &topology.Cluster{PerSite: 10, Sites: []*topology.Site{{ID: 0}, {ID: 1}, {ID: 2}}}
	for silent, want := range map[[3]int]bool{{}: true, {300, 9, 9}: true, {10, 0, 10}: false} {
		var c Census
		for site, n := range silent {
			for range n {
				c.Silent = append(c.Silent, &topology.Process{Site: topology.SiteID(site)})
			}
		}
		if err := c.Conclusive(cluster); (err == nil) != want {
			t.Errorf("with %v silent: %v", silent, err)
		}
	}
}

func TestAFewSilentNodesInEverySiteMayHideCopies(t *testing.T) {
	cluster := &topology.Cluster{Profile: "local", PerSite: 10, CopiesUpTo: 1, Sites: []*topology.Site{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}}
	for silent, want := range map[[4]int]bool{{300, 9, 3, 2}: true, {3, 3, 3, 3}: false, {4, 0, 4, 4}: false} {
		var c Census
		for site, n := range silent {
			for range n {
				c.Silent = append(c.Silent, &topology.Process{Site: topology.SiteID(site)})
			}
		}
		if err := c.Conclusive(cluster); (err == nil) != want {
			t.Errorf("with %v silent: %v", silent, err)
		}
	}
}

func nodesIn(sites [4]int) (nodes []*topology.Process) {
	for site, n := range sites {
		for range n {
			nodes = append(nodes, &topology.Process{Site: topology.SiteID(site)})
		}
	}
	return nodes
}

func TestWhatElseMayHideAVolume(t *testing.T) {
	cluster := &topology.Cluster{Profile: "local", PerSite: 10, CopiesUpTo: 1, Sites: []*topology.Site{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}}
	for name, c := range map[string]struct {
		silent, blank, holding [4]int
		isNew                  bool
		known                  []code.Shape
		conclusive             bool
	}{
		"one holder is emptied, and eleven are silent": {silent: [4]int{3, 3, 3, 2}, blank: [4]int{3: 1}},
		"eleven are emptied, and one is silent":        {silent: [4]int{1}, blank: [4]int{2, 3, 3, 3}},
		"nothing is silent":                            {blank: [4]int{9, 9, 9, 9}, conclusive: true},
		"the cluster is new":                           {silent: [4]int{1}, blank: [4]int{9, 9, 9, 9}, isNew: true, conclusive: true},
		"a volume is seen in one site":                 {silent: [4]int{3, 3, 3}, holding: [4]int{3: 3}},
		"it is seen in two":                            {silent: [4]int{3, 3, 3}, holding: [4]int{1, 0, 0, 3}, conclusive: true},
		"volumes were narrower once":                   {silent: [4]int{4, 4}, known: []code.Shape{{Profile: "local", Sites: 3, PerSite: 4}}},
		"they were not":                                {silent: [4]int{4, 4}, conclusive: true},
	} {
		census := Census{Silent: nodesIn(c.silent), blank: nodesIn(c.blank), used: !c.isNew}
		for _, n := range nodesIn(c.holding) {
			census.Holdings = append(census.Holdings, Holding{Node: n})
		}
		if err := census.Conclusive(cluster, c.known...); (err == nil) != c.conclusive {
			t.Errorf("if %s: %v", name, err)
		}
	}
}

// A cluster can take writes for a few seconds before its first token reaches a node.
func TestABackupIsForeignToNodesThatHoldDataAndNoToken(t *testing.T) {
	sites := []*topology.Site{{Nodes: []*topology.Process{{ID: 1}}}}
	c := Of(t.Context(), sites, func(context.Context, *topology.Process) (*protocol.Holdings, error) {
		return &protocol.Holdings{Disk: 7, Slots: make([]protocol.SlotUsage, 1)}, nil
	})
	if !c.Foreign(map[topology.NodeID]uint32{1: 8}) || c.Foreign(map[topology.NodeID]uint32{1: 7}) {
		t.Error("only a backup that knows no disk is foreign")
	}
}
