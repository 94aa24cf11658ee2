package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// booked is what a healer asks of three links at once, in seconds of one's budget. A helper's death may waste that.
const booked = 4 * 3

// keepsPromise5 holds all that the meter reads, until the cluster has healed, against the plan for all that was lost. The allowance is in bytes.
func keepsPromise5(t *testing.T, c *labtest.Cluster, allowance float64, faults func()) {
	var r report.Totals
	metered := c.Gauge().Measure(func() {
		faults()
		r = c.Healed().Repair.Totals
	})
	c.Note("the status counts %.3f", fixture.PerRebuilt(r, r.CrossSiteBytes))
	fixture.AtMost(t, "cross-site bytes per byte rebuilt", (metered-allowance)/float64(r.RebuiltBytes), 1.05*fixture.PerRebuilt(r, r.PlannedCrossSiteBytes)+0.02)
	c.Verify(c.Clients)
}

func TestHelpersThatDieInMidRepairWasteLittle(t *testing.T) {
	labtest.Simulate(t, "--profile mbr --fragments-per-site 4 --nodes-per-site 8 --scrub-rate 0 --audit-every 1000h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(120e6, load.Sizes{Large: 2e6})
		const budget, deaths = 200e3, 3
		fixture.SetBudget(c, budget)
		keepsPromise5(t, c, deaths*booked/2*budget, func() {
			c.Lab("destroy", c.Nodes("a")[0])
			c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 1e6 })
			for _, helper := range []string{c.Nodes("b")[0], c.Nodes("a")[1], c.Nodes("c")[0]} {
				c.Lab("destroy", helper)
				time.Sleep(4 * time.Second)
			}
		})
	})
}

func TestHelpersThatKeepGoingDownNeedNoAllowance(t *testing.T) {
	labtest.Simulate(t, smallSites+" --dead-after 2m", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, load.Sizes{Large: 1e6})
		const budget, outages = 500e3, 4
		fixture.SetBudget(c, budget)
		keepsPromise5(t, c, 0, func() {
			fixture.SwapDisks(t, c, c.Nodes("d")...)
			for range outages {
				time.Sleep(8 * time.Second)
				c.Lab("kill", c.Nodes("b")[:3]...)
				time.Sleep(10 * time.Second)
				c.Lab("start", c.Nodes("b")[:3]...)
			}
		})
	})
}

// Each outage leaves too few helpers, so most stripes are put together from the pieces of several tries.
func TestASiteHealsWholeWhileHelpersKeepGoingDown(t *testing.T) {
	labtest.Simulate(t, smallSites+" --dead-after 2m", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(30e6, load.Sizes{Large: 1e6})
		fixture.SetBudget(c, 200e3)
		fixture.SwapDisks(t, c, c.Nodes("d")...)
		outages := 0
		for time.Sleep(5 * time.Second); !c.Status().Healthy; outages++ {
			if outages == 30 {
				t.Fatal("the site does not heal while the outages go on")
			}
			helpers := c.Nodes(c.Sites[outages%3])[outages%4:][:5]
			c.Lab("kill", helpers...)
			time.Sleep(3 * time.Second)
			c.Lab("start", helpers...)
			time.Sleep(7 * time.Second)
		}
		if outages < 3 {
			t.Errorf("the heal met only %d outages", outages)
		}
		c.VerifyAtTolerance("a") // which takes the rebuilt site's fragments
	})
}

// For a second or so, the helpers have not heard of the new nodes, and refuse them.
func TestARepairJustAfterASiteHasGrownStaysWithinPromise5(t *testing.T) {
	labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(60e6, load.Sizes{Large: 2e6})
		old := c.Nodes("a")
		c.Lab("add-node", "a", "--count", "2")
		fresh := c.Nodes("a")[len(old):]
		c.Must(c.Sim.Bar(fresh, old, false))
		c.Lab("destroy", old[0])
		c.AwaitState("dead", old[0])
		time.Sleep(5 * time.Second)
		if c.Logged("a repair stops") == 0 {
			t.Error("no repair met a refusal")
		}
		c.Must(c.Sim.Bar(fresh, nil, false))
		if r := c.Healed().Repair; r.RebuiltBytes == 0 || r.CrossSiteBytes > 0 {
			t.Errorf("%d bytes crossed for %d that were rebuilt", r.CrossSiteBytes, r.RebuiltBytes)
		}
	})
}
