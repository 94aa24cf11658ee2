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
		metered, r := fixture.MeterRepair(t, c, c.Gauge(), c.Nodes("a")[:1])
		fixture.AtMost(t, "the meter's bytes for each that the status counts", metered/fixture.PerRebuilt(r, r.CrossSiteBytes), 1.001)
	})
}
