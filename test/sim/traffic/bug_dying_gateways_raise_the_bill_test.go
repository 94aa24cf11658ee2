package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5, on the meter, since a gateway that restarts loses its last counts. Each site keeps a gateway and all its nodes.
func TestGatewaysThatKeepRestartingCostASitesRebuildFewBytes(t *testing.T) {
	bug.Known(t, "dying_gateways_raise_the_bill")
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
