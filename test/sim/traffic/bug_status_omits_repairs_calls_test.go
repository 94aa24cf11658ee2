package traffic_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheStatusCountsAllThatRepairSends(t *testing.T) {
	bug.Known(t, "status_omits_repairs_calls")
	labtest.Simulate(t, smallSites+" --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, load.Sizes{Large: 2e6})
		var counted int64
		metered := c.Gauge().Measure(func() {
			c.Lab("destroy", c.Nodes("a")[0])
			counted = c.Healed().Repair.CrossSiteBytes
		})
		fixture.AtMost(t, "the meter's bytes for each that the status counts", metered/float64(counted), 1.001)
	})
}
