package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestASiteWhoseEmptyNodesStartOneByOneKeepsToItsPlan(t *testing.T) {
	labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(30e6, load.Sizes{Large: 1e6})
		metered := c.Gauge().Measure(func() {
			c.Lab("destroy", c.Nodes("a")...)
			for _, node := range c.Nodes("a") {
				c.Lab("start", node)
				time.Sleep(4 * time.Second)
			}
			c.Healed()
		})
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", metered/float64(c.Healed().Repair.RebuiltBytes), 1.05*perByte+0.02)
	})
}
