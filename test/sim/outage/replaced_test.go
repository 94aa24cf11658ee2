package outage_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Disks that were destroyed together are replaced one by one. An empty disk brings nothing back, so it is no reason to wait.
func TestReplacingDisksOneByOneHoldsUpNoEndangeredStripe(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 24 --racks-per-site 12 --fragments-per-site 4 --gateways-per-site 1 --dead-after 10s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, load.Sizes{Large: 500e3})
		c.Healed()
		var lost []string
		for i := range 11 {
			lost = append(lost, c.Nodes("a")[2*i], c.Nodes("b")[2*i])
		}
		fixture.SetBudget(c, fixture.Standstill)
		c.Lab("destroy", lost...)
		s := c.AwaitState("dead", lost...)
		if s.StripesByMargin[0]+s.StripesByMargin[1] == 0 {
			t.Fatalf("no stripe is in danger: %v", s.StripesByMargin)
		}
		c.Lab("start", lost[:2]...)
		time.Sleep(3 * time.Second)
		fixture.SetBudget(c, fixture.Plenty)
		began := time.Now()
		for lost = lost[2:]; len(lost) > 0; lost = lost[2:] {
			time.Sleep(7 * time.Second)
			if s = c.Status(); s.StripesByMargin[0]+s.StripesByMargin[1] == 0 {
				break
			}
			c.Lab("start", lost[:2]...)
		}
		fixture.AtMost(t, "seconds for which stripes stayed in danger", time.Since(began).Seconds(), 10)
	})
}
