package outage_test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Every volume has a fragment on each of a site's twelve nodes. So two sites cannot repair themselves, and in most volumes
// the code across sites lacks more than its ten.
func TestThirteenNodesOfTwoSitesAreLostAndRebuilt(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(32e6, load.Sizes{Large: 1e6})
		c.Healed()
		erased := slices.Concat(c.Nodes("a")[:7], c.Nodes("b")[:6])
		c.Lab("destroy", erased...)
		c.AwaitState("dead", erased...)
		c.Verify(c.Clients)
		c.Must(c.Clients.GetEnds(t.Context(), c.Stored, 5000, labtest.Batch).Err())
		if s := c.Status(); s.StripesByMargin[0] == 0 || s.StripesByMargin[-1] > 0 {
			t.Errorf("all can be read, and the stripes by margin are %v", s.StripesByMargin)
		}

		c.Lab("start", erased...)
		c.Healed()
		c.Lab("kill", append(c.Nodes("c"), c.Nodes("d")[:2]...)...) // so that every read needs what was rebuilt
		c.Verify(c.At("a"))
	})
}
