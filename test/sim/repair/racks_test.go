package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Six racks have two fragments each, so the repair of one leaves three in some others.
func TestASecondRackSoonAfterTheFirstCostsTheLinksNothing(t *testing.T) {
	const deadAfter = 10 * time.Second
	labtest.Simulate(t, "--nodes-per-site 18 --racks-per-site 6 --gateways-per-site 1 --dead-after 10s", func(t *testing.T, c *labtest.Cluster) {
		warns := func(s *report.Status) bool {
			return slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == "crowded-racks" && p.Subject == "a" })
		}
		lose := func(rack int) *report.Status {
			c.Lab("kill", c.Rack("a", rack)...)
			c.AwaitState("dead", c.Rack("a", rack)...)
			return c.Healed()
		}
		c.Fill(32e6, load.Sizes{Large: 1e6})
		if warns(c.Healed()) || !warns(lose(1)) {
			t.Error("the status should warn once a rack has been rebuilt on the other five, and not before")
		}

		c.Lab("start", c.Rack("a", 1)...)
		time.Sleep(2 * deadAfter) // other rebalancing waits for six
		if s := c.Status(); warns(s) {
			t.Errorf("the rack is back, and the status still has %v", s.Problems)
		}
		if r := lose(3).Repair; r.CrossSiteBytes > 0 {
			t.Errorf("repair sent %d bytes between sites to rebuild %d", r.CrossSiteBytes, r.RebuiltBytes)
		}
		c.Verify(c.Clients)
	})
}
