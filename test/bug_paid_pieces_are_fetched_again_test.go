package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5, while one helper is away for longer than a minute but not for dead_after, as for a reboot.
func TestAHelperThatIsAwayForOverAMinuteCostsNoBytes(t *testing.T) {
	bug.Known(t, "paid_pieces_are_fetched_again")
	t.Parallel()
	for _, away := range []time.Duration{20 * time.Second, 70 * time.Second} {
		t.Run(away.String(), func(t *testing.T) {
			flags := idlesCheaply + " --profile mbr --scrub-rate 0 --audit-every 1000h --dead-after 100s --node-rate 200kB"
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
				optimum := perRebuilt(repair, repair.OptimumCrossSiteBytes)
				atMost(t, "cross-site bytes per byte rebuilt", perRebuilt(repair, repair.CrossSiteBytes), 1.05*optimum+0.02)
			})
		})
	}
}

// An operator throttles one link, as with `regrow repair limit RATE --links --from a --to b`, and lifts that later.
// Nothing fails and nobody is slow, so repair must cost what it does at any other pace.
func TestAThrottledLinkCostsNoBytesOnTheOthers(t *testing.T) {
	bug.Known(t, "paid_pieces_are_fetched_again")
	flags := "--profile mbr --nodes-per-site 5 --racks-per-site 5 --fragments-per-site 4 --gateways-per-site 1 --scrub-rate 0 --audit-every 1000h"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, load.Sizes{Large: 2e6})
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.SetBudget(t.Context(), "a", "b", standstill))
		c.Lab("destroy", c.Nodes("b")[0])
		time.Sleep(11 * time.Minute)
		c.Must(operator.SetBudget(t.Context(), "a", "b", plenty))

		repair := c.Healed().Repair.Totals
		optimum := perRebuilt(repair, repair.OptimumCrossSiteBytes)
		atMost(t, "cross-site bytes per byte rebuilt", perRebuilt(repair, repair.CrossSiteBytes), 1.05*optimum+0.02)
	})
}
