package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The limit makes the heal last, and the reads are short, so that the little which it earns pays for many.
func TestReadsAreOffloadedFromARacksHealAndOnlyAsFarAsItHasEarned(t *testing.T) {
	const flags = "--disk hdd --squeeze --fragments-per-site 4 --nodes-per-site 10 --racks-per-site 5 --gateways-per-site 1 --link 0 --scrub-rate 4MB"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(960e6, load.Sizes{Large: 24e6, Thin: true})
		c.Healed()
		time.Sleep(10 * time.Second) // for the scrub to show the nodes that their disks seek
		c.Run("repair", "limit", "4MB")
		traffic := c.Clients.Start(t.Context(), load.Mix{Seed: 1, ReadRate: 150, Objects: c.Stored, Range: load.Span{Min: 1, Max: 4000}})
		heal := func(nodes ...string) report.Totals {
			before := c.Status().Repair.Totals
			c.Lab("destroy", nodes...)
			c.AwaitState("dead", nodes...)
			return c.Healed().Repair.Minus(before)
		}

		rack := heal(c.Rack("a", 0)...)
		if rack.OffloadedReads == 0 || rack.OffloadedBytes == 0 || rack.CrossSiteBytes != rack.OffloadedBytes || rack.CrossSiteCost == 0 {
			t.Errorf("a rack's heal counted %+v", rack)
		}
		t.Log(rack.OffloadedReads, "reads were offloaded")
		fixture.AtMost(t, "cross-site bytes for each byte rebuilt", fixture.PerRebuilt(rack, rack.CrossSiteBytes), gather.OffloadShare)
		if node := heal(c.Nodes("b")[0]); node.RebuiltBytes == 0 || node.CrossSiteBytes > 0 {
			t.Errorf("one node's heal counted %+v", node)
		}
		c.Must(traffic.Stop().Err())
	})
}
