package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestHelpersThatDieInMidRepairStayWithinPromise5(t *testing.T) {
	bug.Known(t, "dying_helpers_waste_pieces")
	labtest.Simulate(t, "--profile mbr --fragments-per-site 4 --nodes-per-site 8 --scrub-rate 0 --audit-every 1000h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(120e6, load.Sizes{Large: 2e6})
		fixture.SetBudget(c, 200e3)
		keepsPromise5(t, c, 0, func() {
			c.Lab("destroy", c.Nodes("a")[0])
			c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 1e6 })
			for _, helper := range []string{c.Nodes("b")[0], c.Nodes("a")[1], c.Nodes("c")[0]} {
				c.Lab("destroy", helper)
				time.Sleep(4 * time.Second)
			}
		})
	})
}
