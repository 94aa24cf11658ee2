package traffic_test

import (
	"math"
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
		fixture.AtMost(t, "the status's error", math.Abs(float64(c.Healed().Repair.CrossSiteBytes)/metered-1), 0.03)
	})
}

func TestGatewaysThatKeepRestartingCostOtherRebuildsFewBytesToo(t *testing.T) {
	t.Parallel()
	t.Run("the rebuilt site's own", func(t *testing.T) { rebuildWhileGatewaysDie(t, "a", 1e6, 3*time.Second) })
	t.Run("small stripes", func(t *testing.T) { rebuildWhileGatewaysDie(t, "bcd", 300e3, 3*time.Second) })
}

// The first is within the bound for some timings.
func TestGatewaysThatDieInEverySiteCostLargeStripesFewBytes(t *testing.T) {
	bug.Known(t, "gateways_dying_everywhere_pass_the_bound")
	t.Run("every 3 s", func(t *testing.T) { rebuildWhileGatewaysDie(t, "abcd", 4e6, 3*time.Second) })
	t.Run("every second", func(t *testing.T) { rebuildWhileGatewaysDie(t, "abcd", 4e6, time.Second) })
}

func rebuildWhileGatewaysDie(t *testing.T, sites string, size int64, every time.Duration) {
	labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --scrub-rate 0 --audit-every 1000h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(60e6, load.Sizes{Large: size})
		fixture.SetBudget(c, 400e3)
		metered := c.Gauge().Measure(func() {
			c.Lab("destroy", c.Nodes("a")...)
			c.Lab("start", c.Nodes("a")...)
			time.Sleep(3 * time.Second)
			for i := 0; i < 100 && !c.Status().Healthy; i++ {
				time.Sleep(every)
				gateway := c.Processes("gateway", string(sites[i%len(sites)]))[i/len(sites)%2].Name
				c.Lab("kill", gateway)
				c.Lab("start", gateway)
			}
			c.Healed()
		})
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", metered/float64(c.Healed().Repair.RebuiltBytes), 1.05*2+0.02)
	})
}
