package traffic_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The bound is for each byte of the lost node, since a repair that starts over also counts more as rebuilt.
func TestWhatATargetHasGotCrossesNoLinkAgain(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(c *labtest.Cluster, targets []string){
		"each reboots in maintenance": func(c *labtest.Cluster, targets []string) {
			for _, target := range targets {
				c.Run("maintenance", target, "--for", "10m")
				c.Lab("kill", target)
				time.Sleep(3 * time.Second)
				c.Lab("start", target)
				c.Run("maintenance", target, "--end")
			}
		},
		"one is drained": func(c *labtest.Cluster, targets []string) { c.Run("drain", targets[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			const flags = "--profile mbr --fragments-per-site 4 --nodes-per-site 8 --scrub-rate 0 --audit-every 1000h --dead-after 10s --gateways-per-site 1"
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(100e6, load.Sizes{Large: 2e6})
				fixture.SetBudget(c, 50e3)
				before := c.Healed()
				byMost := func(bytes func(node string) int64) []string {
					return slices.SortedStableFunc(slices.Values(c.Nodes("a")), func(a, b string) int { return cmp.Compare(bytes(b), bytes(a)) })
				}
				lost := byMost(func(node string) int64 { return fixture.UsedBy(before, node) })[0]
				held := fixture.UsedBy(before, lost)
				c.Lab("destroy", lost)
				s := c.Await("a third of the repair", func(s *report.Status) bool { return s.Repair.RebuiltBytes > held/3 })
				c.Lab("restart", labtest.Names(c.Processes("gateway", "a"))...) // which forgets its recent pieces, as a large repair would make it
				trouble(c, byMost(func(node string) int64 { return fixture.UsedBy(s, node) - fixture.UsedBy(before, node) })[:3])
				r := c.Healed().Repair
				fixture.AtMost(t, "bytes rebuilt for each one lost", float64(r.RebuiltBytes)/float64(held), 1.02)
				c.Verify(c.Clients)
			})
		})
	}
}

func TestRepairGoesRoundANarrowGatewayOfItsSite(t *testing.T) {
	t.Parallel()
	for name, narrowFirst := range map[string]bool{"from the start": true, "in mid-repair": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallSites+" --profile mbr", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(100e6, load.Sizes{Large: 2e6})
				fixture.SetBudget(c, 500e3)
				narrow := func() { c.Must(c.Sim.Narrow(20e3, "a-gateway1")) }
				if narrowFirst {
					narrow()
				}
				held, began := fixture.UsedBy(c.Status(), c.Nodes("a")[0]), time.Now()
				c.Lab("destroy", c.Nodes("a")[0])
				if !narrowFirst {
					c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
					narrow()
				}
				c.Await("rebuilt", func(s *report.Status) bool { return float64(s.Repair.RebuiltBytes) > 0.95*float64(held) })
				fixture.AtMost(t, "seconds to heal", time.Since(began).Seconds(), 45)
			})
		})
	}
}
