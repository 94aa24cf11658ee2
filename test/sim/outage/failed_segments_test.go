package outage_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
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
