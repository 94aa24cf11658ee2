package repair_test

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestRepairOutlivesAnyProcess(t *testing.T) {
	t.Parallel()
	cases := []string{"target/restarted"}
	for kind := range fixture.Victims {
		cases = append(cases, kind+"/killed", kind+"/paused")
	}
	for _, name := range cases {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TwoGateways, func(t *testing.T, c *labtest.Cluster) {
				fixture.AtMost(t, "bytes wasted, as a share of those moved before the fault", fixture.DisturbRepair(t, c, name), 0.5)
			})
		})
	}
}

func TestAGatewayThatStallsForSecondsWastesNoBytes(t *testing.T) {
	labtest.Simulate(t, "--profile rs", func(t *testing.T, c *labtest.Cluster) { fixture.StallGateway(t, c, labtest.Images) })
}

func TestSlowNodesCostFewCrossSiteBytes(t *testing.T) {
	t.Parallel()
	for _, profile := range []string{"mbr", "hybrid", "local"} {
		t.Run(profile, func(t *testing.T) {
			labtest.Simulate(t, "--profile "+profile+" --nodes-per-site 25", func(t *testing.T, c *labtest.Cluster) {
				site := c.Sites[1]
				c.Fill(480e6, labtest.Mixed)
				c.Lab("slow", c.Rack(site, 1)[0], c.Nodes(c.Sites[2])[0], "--by", "500ms") // 2 of 100
				traffic := c.Load(c.Clients)
				c.Lab("destroy", c.Rack(site, 0)...)
				repair := c.Healed().Repair.Totals
				traffic.StopClean()
				fixture.AtMost(t, "cross-site bytes over the plan, per byte rebuilt",
					fixture.PerRebuilt(repair, repair.CrossSiteBytes-repair.PlannedCrossSiteBytes), 0.15)
				c.VerifyAtTolerance(site)
			})
		})
	}
}

func TestANodeThatIsVerySlowIsNotReportedMissing(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		node := c.Nodes(c.Sites[1])[0]
		c.Lab("slow", node, "--by", "1700ms") // later than status waits, sooner than the healer gives up
		c.Await("healthy, with a slow node", func(s *report.Status) bool { return s.Healthy && labtest.Node(s, node).State == "slow" })
		c.Lab("kill", node)
		if s := c.Status(); s.Healthy && s.Repair.RebuiltBytes == 0 {
			t.Error("the cluster is still called healthy without it")
		}
	})
}

func TestHelpersThatQueueForTheirDisksAreNotTakenForStalled(t *testing.T) {
	labtest.Simulate(t, "--node-rate 500kB", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, labtest.Mixed)
		traffic := c.Load(c.Clients)
		c.Lab("destroy", c.Rack(c.Sites[1], 0)...)
		c.Await("repair limited by the disks", func(s *report.Status) bool { return strings.Contains(s.Repair.LimitedBy, "disk") })
		repair := c.Healed().Repair.Totals
		traffic.StopClean()
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(repair, repair.CrossSiteBytes), 0.02)
	})
}
