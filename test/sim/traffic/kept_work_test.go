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
	for name, trouble := range map[string]func(c *labtest.Cluster, target string){
		"it reboots in maintenance": func(c *labtest.Cluster, target string) {
			c.Run("maintenance", target, "--for", "10m")
			c.Lab("kill", target)
			time.Sleep(3 * time.Second)
			c.Lab("start", target)
			c.Run("maintenance", target, "--end")
		},
		"it is drained": func(c *labtest.Cluster, target string) { c.Run("drain", target) },
	} {
		t.Run(name, func(t *testing.T) {
			const flags = "--profile mbr --fragments-per-site 4 --nodes-per-site 8 --scrub-rate 0 --audit-every 1000h --dead-after 10s --gateways-per-site 1"
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(100e6, load.Sizes{Large: 2e6})
				fixture.SetBudget(c, 50e3)
				before := c.Healed()
				most := func(s *report.Status, bytes func(report.Node) int64) string {
					return slices.MaxFunc(labtest.Site(s, "a").Nodes, func(a, b report.Node) int { return cmp.Compare(bytes(a), bytes(b)) }).Name
				}
				lost := most(before, func(n report.Node) int64 { return n.Used })
				held := fixture.UsedBy(before, lost)
				c.Lab("destroy", lost)
				s := c.Await("half of the repair", func(s *report.Status) bool { return s.Repair.RebuiltBytes > held/2 })
				c.Lab("restart", labtest.Names(c.Processes("gateway", "a"))...) // which forgets its recent pieces, as a large repair would make it
				trouble(c, most(s, func(n report.Node) int64 { return n.Used - labtest.Node(before, n.Name).Used }))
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
