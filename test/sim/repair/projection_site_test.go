//go:build projection

package repair_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The projection of a site's rebuild takes it that the gateways keep the links busy, which their memory could prevent. Here one
// gateway has a quarter of Tidewater's links, as each of its four does, and the survivors' disks are about as busy as there.
func TestAGatewayKeepsItsPartOfTheProjectedLinksBusy(t *testing.T) {
	const budget = 10e9 / 8 / 2
	const flags = "--disk hdd --squeeze --node-capacity 64GiB --node-memory 3GB --nodes-per-site 40 --link 10Gbit --scrub-rate 12.5MB --audit-every 1h --gateways-per-site 1"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		speed := func(factor float64) {
			for _, node := range c.Nodes("") {
				c.Sim.Disk(node).SetFactor(factor)
			}
		}
		speed(0)
		c.Fill(16<<30, load.Sizes{Large: 60e6, Thin: true})
		speed(1)
		arrived := func() (bytes float64) {
			for _, l := range c.Meter().Links {
				if l.To == "a" {
					bytes += float64(l.Bytes)
				}
			}
			return bytes
		}
		c.Lab("destroy", c.Nodes("a")...)
		c.Lab("start", c.Nodes("a")...)
		for _, node := range c.Nodes("a") {
			c.Sim.Disk(node).SetFactor(0) // a new node's batches are short until it has learnt that its disk seeks, which takes longer than this
		}
		before, all := arrived(), float64(16<<30)/3
		when := func(share float64) time.Time {
			for arrived()-before < share*all {
				time.Sleep(5 * time.Millisecond)
			}
			return time.Now()
		}
		from := when(0.15)
		took := when(0.85).Sub(from).Seconds()
		fixture.AtMost(t, "time, beside that of links that are always busy", took/(0.7*all/(3*budget)), 1.1)
		repair := c.Healed().Repair.Totals
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(repair, repair.CrossSiteBytes), 1.05*2.5+0.02)
	})
}
