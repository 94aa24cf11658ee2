package topology_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const smallSites = "--nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4 --gateways-per-site 1"

func TestASiteJoinsWhileAnotherIsDown(t *testing.T) {
	labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, fixture.SmallObjects)
		c.Lab("kill", "b")
		c.AddSite("e")
		c.Lab("start", "b")
		if s := c.Healed(); len(s.Sites) != 5 || len(s.Links) != 20 {
			t.Errorf("the status has %d sites and %d links", len(s.Sites), len(s.Links))
		}
		c.FillAt(c.At("b", "e"), 1e6, fixture.SmallObjects)
		c.Verify(c.Clients)
	})
}
