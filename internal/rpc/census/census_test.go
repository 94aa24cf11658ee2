package census

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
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
