package traffic_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Each of a site's gateways dies and returns, and so the owner of each link's budget does. None is paused: in virtual
// time it would go on writing, and all of that would cross at once when it resumed.
func TestABudgetOutlivesItsOwner(t *testing.T) {
	const budget = 1e6
	labtest.Simulate(t, fixture.TwoGateways, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(960e6, labtest.Images)
		fixture.SetBudget(c, budget)
		site := c.Sites[1]
		c.Lab("destroy", slices.Concat(c.Rack(site, 0), c.Rack(site, 1))...)
		c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
		var readings []labtest.Reading
		for _, g := range c.Processes("gateway", c.Sites[0]) {
			for _, verb := range []string{"kill", "start", "kill", "start"} {
				c.Lab(verb, g.Name)
				for range 20 {
					readings = append(readings, c.Meter())
					time.Sleep(200 * time.Millisecond)
				}
			}
		}
		fixture.AtMost(t, "repair's share of its budget in the busiest 5 s", fixture.Busiest(t, readings)/budget, 1.05)
		if c.Status().Healthy {
			t.Fatal("repair ended before the faults did")
		}
		fixture.SetBudget(c, fixture.Plenty)
		c.Healed()
		c.Verify(c.Clients)
	})
}

func TestTheShareOfADeadGatewayIsUsedByTheOthers(t *testing.T) {
	const budget = 400e3
	labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 "+fixture.TwoGateways, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(400e6, load.Sizes{Large: 4e6})
		fixture.SetBudget(c, budget)
		for _, site := range c.Sites[1:] {
			c.Lab("kill", c.Processes("gateway", site)[1].Name)
		}
		c.Lab("destroy", c.Nodes(c.Sites[0])[:2]...)
		c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
		var readings []labtest.Reading
		for range 40 {
			readings = append(readings, c.Meter())
			time.Sleep(200 * time.Millisecond)
		}
		fixture.AtMost(t, "the share of its budget that repair left unused", 1-fixture.Busiest(t, readings)/budget, 0.2)
	})
}

// Promise 5, while one helper is away for longer than a minute but not for dead_after, as for a reboot.
func TestAHelperThatIsAwayForOverAMinuteCostsNoBytes(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{20 * time.Second, 70 * time.Second} {
		t.Run(away.String(), func(t *testing.T) {
			flags := fixture.IdlesCheaply + " --profile mbr --scrub-rate 0 --audit-every 1000h --dead-after 100s --node-rate 200kB"
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Must(c.Clients.PutAll(t.Context(), c.Fresh(60e6, load.Sizes{Large: 1e6}), load.Batch{Workers: 2}).Err())
				nodes := c.Nodes("b")
				c.Lab("destroy", nodes[0])
				time.Sleep(98 * time.Second)
				c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RemainingBytes > 0 })
				time.Sleep(time.Second)
				c.Lab("pause", nodes[1], nodes[3])
				time.Sleep(away)
				c.Lab("resume", nodes[1], nodes[3])

				repair := c.Healed().Repair.Totals
				optimum := fixture.PerRebuilt(repair, repair.OptimumCrossSiteBytes)
				fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(repair, repair.CrossSiteBytes), 1.05*optimum+0.02)
			})
		})
	}
}

// An operator throttles one link, as with `regrow repair limit RATE --links --from a --to b`, and lifts that later.
// Nothing fails and nobody is slow, so repair must cost what it does at any other pace.
func TestAThrottledLinkCostsNoBytesOnTheOthers(t *testing.T) {
	flags := "--profile mbr --nodes-per-site 5 --racks-per-site 5 --fragments-per-site 4 --gateways-per-site 1 --scrub-rate 0 --audit-every 1000h"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, load.Sizes{Large: 2e6})
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.SetBudget(t.Context(), "a", "b", fixture.Standstill))
		c.Lab("destroy", c.Nodes("b")[0])
		time.Sleep(11 * time.Minute)
		c.Must(operator.SetBudget(t.Context(), "a", "b", fixture.Plenty))

		repair := c.Healed().Repair.Totals
		optimum := fixture.PerRebuilt(repair, repair.OptimumCrossSiteBytes)
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(repair, repair.CrossSiteBytes), 1.05*optimum+0.02)
	})
}
