package outage_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Site d still has two neighbours, which is enough to write.
func TestACutLinkHoldsNoWriteForLong(t *testing.T) {
	const a, d topology.SiteID = 0, 3
	for name, bothWays := range map[string]bool{"one way": false, "both ways": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "before/", 1)
				c.Sim.Network.SetCut(d, a, true)
				c.Sim.Network.SetCut(a, d, bothWays)
				fixture.AtMost(t, "seconds in which site d could not write", longestPause(t, c, "d").Seconds(), 3)
			})
		})
	}
}
