package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheStatusCountsAllThatRepairSends(t *testing.T) {
	bug.Known(t, "status_omits_repairs_calls")
	labtest.Simulate(t, smallSites+" --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, load.Sizes{Large: 2e6})
		time.Sleep(30 * time.Second) // so that the gauge sees idle links
		counted := -monitor.Bill(c.Healed())[0].Bytes
		metered := c.Gauge().Measure(func() {
			c.Lab("destroy", c.Nodes("a")[0])
			c.Healed()
			time.Sleep(5 * time.Second) // by which the counts trail
			counted += monitor.Bill(c.Status())[0].Bytes
		})
		fixture.AtMost(t, "the meter's bytes for each that the status counts", metered/float64(counted), 1.001)
	})
}
