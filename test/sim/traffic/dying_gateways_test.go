package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5, on the meter. Each site keeps a gateway and all its nodes.
func TestGatewaysThatKeepRestartingCostASitesRebuildFewBytes(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --scrub-rate 0 --audit-every 1000h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(120e6, load.Sizes{Large: 1e6})
		fixture.SetBudget(c, 400e3)
		metered := c.Gauge().Measure(func() {
			c.Lab("destroy", c.Nodes("a")...)
			c.Lab("start", c.Nodes("a")...)
			time.Sleep(3 * time.Second)
			for i := 0; i < 100 && !c.Status().Healthy; i++ {
				time.Sleep(3 * time.Second)
				gateway := c.Processes("gateway", c.Sites[1+i%3])[i/3%2].Name
				c.Lab("kill", gateway)
				c.Lab("start", gateway)
			}
			c.Healed()
		})
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", metered/float64(c.Healed().Repair.RebuiltBytes), 1.05*2+0.02)
	})
}

// What a death costs does not grow with the stripes.
func TestAGatewaysDeathCostsAtMostASecondOfALink(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]struct {
		sites string // whose gateways die
		size  int64
	}{
		"the rebuilt site's own": {"a", 1e6},
		"large stripes":          {"abcd", 4e6},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(60e6, load.Sizes{Large: run.size})
				fixture.SetBudget(c, relayBudget)
				deaths := 0
				metered := c.Gauge().Measure(func() {
					fixture.SwapDisks(t, c, c.Nodes("a")...)
					for time.Sleep(3 * time.Second); deaths < 100 && !c.Status().Healthy; deaths++ {
						time.Sleep(3 * time.Second)
						gateway := c.Processes("gateway", string(run.sites[deaths%len(run.sites)]))[deaths/len(run.sites)%2].Name
						c.Lab("kill", gateway)
						c.Lab("start", gateway)
					}
					c.Healed()
				})
				excess := metered - (1.05*perByte+0.02)*float64(c.Healed().Repair.RebuiltBytes)
				fixture.AtMost(t, "seconds of a link's budget for each death", excess/relayBudget/float64(deaths), 1)
			})
		})
	}
}

func TestGatewaysThatDieEverySecondNeedNoAllowance(t *testing.T) {
	bug.Known(t, "interrupted_repair_pays_twice")
	labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(12e6, load.Sizes{Large: 1e6})
		fixture.SetBudget(c, 100e3)
		keepsPromise5(t, c, 0, func() {
			fixture.SwapDisks(t, c, c.Nodes("a")...)
			for i := range 30 {
				time.Sleep(time.Second)
				gateway := c.Processes("gateway", c.Sites[i%4])[i/4%2].Name
				c.Lab("kill", gateway)
				c.Lab("start", gateway)
			}
		})
	})
}
