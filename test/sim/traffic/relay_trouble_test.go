package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5, for troubles that leave the margin at 2. Each may waste what is on its way to a relay.
func TestTroubleInASitesRebuildCostsFewBytes(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(c *labtest.Cluster){
		"one helper restarts": func(c *labtest.Cluster) {
			c.Lab("kill", c.Nodes("b")[0])
			time.Sleep(10 * time.Second)
			c.Lab("start", c.Nodes("b")[0])
		},
		"a helper has rot": func(c *labtest.Cluster) { fixture.Rot(c, c.Processes("node", "b")[0], 200) },
		"link cut": func(c *labtest.Cluster) {
			c.Sim.Network.SetCut(0, 1, true)
			c.Sim.Network.SetCut(1, 0, true)
			time.Sleep(20 * time.Second)
			c.Sim.Network.SetCut(0, 1, false)
			c.Sim.Network.SetCut(1, 0, false)
		},
		"helper paused": func(c *labtest.Cluster) {
			c.Lab("pause", c.Nodes("b")[0])
			time.Sleep(20 * time.Second)
			c.Lab("resume", c.Nodes("b")[0])
		},
		"gateway killed": func(c *labtest.Cluster) {
			c.Lab("kill", "b-gateway1")
			time.Sleep(10 * time.Second)
			c.Lab("start", "b-gateway1")
		},
		"gateway paused": func(c *labtest.Cluster) {
			c.Lab("pause", "b-gateway1")
			time.Sleep(4 * time.Second)
			c.Lab("resume", "b-gateway1")
		},
		"own gateway killed": func(c *labtest.Cluster) {
			c.Lab("kill", "d-gateway1")
			time.Sleep(10 * time.Second)
			c.Lab("start", "d-gateway1")
		},
		"healer killed": func(c *labtest.Cluster) { fixture.ReplaceLeader(c, "d") },
	} {
		t.Run(name, func(t *testing.T) { rebuildASiteThrough(t, trouble) })
	}
}

func TestTargetsThatRestartCostASitesRebuildFewBytes(t *testing.T) {
	rebuildASiteThrough(t, func(c *labtest.Cluster) { c.Lab("restart", c.Nodes("d")[:4]...) })
}

func rebuildASiteThrough(t *testing.T, trouble func(*labtest.Cluster)) {
	labtest.Simulate(t, smallSites+" --dead-after 2m", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, load.Sizes{Large: 1e6})
		held := labtest.Site(c.Healed(), "d").Used
		fixture.SetBudget(c, 500e3)
		c.Lab("destroy", c.Nodes("d")...)
		c.Lab("start", c.Nodes("d")...)
		c.Await("a quarter", func(s *report.Status) bool { return s.Repair.RebuiltBytes > held/4 })
		trouble(c)
		r := c.Healed().Repair
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(r.Totals, r.CrossSiteBytes), 1.05*fixture.PerRebuilt(r.Totals, r.PlannedCrossSiteBytes)+0.02)
	})
}
