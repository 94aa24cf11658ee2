package outage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const (
	blackoutRacks     = 9 // of one node each
	blackoutDeadAfter = 10 * time.Second
	blackoutLab       = "--nodes-per-site 9 --racks-per-site 9 --fragments-per-site 4 --gateways-per-site 1 --dead-after 10s"
)

// blackOut stops all of some sites, and brings back all but the nodes, which then come to count as dead.
func blackOut(c *labtest.Cluster, sites ...string) {
	var nodes, servers []string
	for _, site := range sites {
		nodes = append(nodes, c.Nodes(site)...)
		servers = append(servers, labtest.Names(c.Processes("", site))...)
	}
	servers = slices.DeleteFunc(servers, func(name string) bool { return slices.Contains(nodes, name) })
	c.Lab("kill", sites...)
	c.Lab("start", servers...)
	c.AwaitState("dead", nodes...)
}

func TestRacksThatReturnOneByOneCostTheLinksNothing(t *testing.T) {
	for name, sites := range map[string][]string{"one site": {"c"}, "all sites": {"a", "b", "c", "d"}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, blackoutLab, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(10e6, load.Sizes{Large: 500e3})
				c.Healed()
				blackOut(c, sites...)
				for rack := range blackoutRacks {
					for _, site := range sites {
						c.Lab("start", c.Rack(site, rack)...)
					}
					time.Sleep(blackoutDeadAfter / 2)
				}
				if r := c.Healed().Repair; r.CrossSiteBytes > 0 {
					t.Errorf("with every disk intact, repair counts %+v", r.Totals)
				}
				c.Verify(c.Clients)
			})
		})
	}
}

func TestRacksThatNeverReturnFromABlackoutAreRebuilt(t *testing.T) {
	labtest.Simulate(t, blackoutLab, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, load.Sizes{Large: 500e3})
		c.Healed()
		v, nodes := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume], c.Nodes("c")
		for p := range v.Positions(2).All() { // so that one volume needs the links
			if len(nodes) > blackoutRacks-3 {
				nodes = slices.DeleteFunc(nodes, func(name string) bool { return topology.NodeIDOf(name) == v.Nodes[p] })
			}
		}
		blackOut(c, "c")
		for _, node := range nodes {
			time.Sleep(blackoutDeadAfter / 2)
			c.Lab("start", node)
		}
		last := time.Now()
		if r := c.Healed().Repair; r.CrossSiteBytes == 0 || time.Since(last) > 2*blackoutDeadAfter {
			t.Errorf("%v after the last rack came back, repair counts %+v", time.Since(last), r.Totals)
		}
		c.Verify(c.Clients)
	})
}
