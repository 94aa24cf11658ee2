package outage_test

import (
	"context"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The ledgers' first segments after the blackout reach three sites, fail, and are stored again in a volume of those three.
func TestASiteThatRestartsFetchesNoFailedSegment(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --in-memory --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		for _, site := range c.Sites[1:] {
			c.Lab("pause", c.Nodes(site)...) // so that no refusal cuts the attempt short in the other sites
			c.Eventually("", func() error { return c.At("a")[0].Put(t.Context(), load.Object{Key: "empty"}) })
			c.Lab("kill", c.Nodes(site)...)
			c.Lab("start", c.Nodes(site)...)
			time.Sleep(5 * time.Second)
			c.Healed()
		}
		fixture.AtMost(t, "bytes of repair between sites", float64(c.Status().Repair.CrossSiteBytes), 0)
	})
}

// The gateways die before they can tell the ledger which attempts have failed.
func TestASiteThatRestartsFetchesNoSegmentThatADeadGatewayLeft(t *testing.T) {
	bug.Known(t, "dead_gateways_segments_cross_the_links")
	labtest.Simulate(t, fixture.TinySites+" --in-memory --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		var gateways []string
		for _, site := range c.Sites {
			gateways = append(gateways, labtest.Names(c.Processes("gateway", site))...)
		}
		put := func(ctx context.Context) error { return c.At("a")[0].Put(ctx, load.Object{Key: "empty"}) }
		for _, site := range c.Sites[1:] {
			c.Lab("pause", c.Nodes(site)...)
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			_ = put(ctx) // its segment waits for the paused site
			cancel()
			c.Lab("kill", gateways...)
			c.Lab("start", gateways...)
			c.Eventually("", func() error { return put(t.Context()) })
			c.Lab("kill", c.Nodes(site)...)
			c.Lab("start", c.Nodes(site)...)
			time.Sleep(5 * time.Second)
			c.Healed()
		}
		fixture.AtMost(t, "bytes of repair between sites", float64(c.Status().Repair.CrossSiteBytes), 0)
	})
}
