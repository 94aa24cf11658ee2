package outage_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Those nodes answer probes at once.
func TestWritesPauseOnlyBrieflyWhenAllOfASitesDisksHang(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "before/", 1)
		for _, node := range c.Nodes("d") {
			c.Sim.Disk(node).SetHung(true)
			defer c.Sim.Disk(node).SetHung(false)
		}
		fixture.AtMost(t, "seconds in which site c could not write", longestPause(t, c, "c").Seconds(), 5)
	})
}
