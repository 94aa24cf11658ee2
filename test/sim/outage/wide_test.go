package outage_test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site and two more nodes come back on empty disks, and the links' budget keeps their repair from ending soon.
func TestAWideShapeIsReadWhileASiteAndTwoNodesAreEmpty(t *testing.T) {
	flags := "--profile hybrid --sites 3 --fragments-per-site 15 --nodes-per-site 15 --racks-per-site 15 --gateways-per-site 1 --dead-after 10m"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(24e6, load.Sizes{Large: 300e3}) // in every volume, since the order of its sites matters
		c.Healed()
		fixture.SetBudget(c, 1e3)
		erased := slices.Concat(c.Nodes("a"), c.Nodes("b")[:2])
		c.Lab("destroy", erased...)
		c.Lab("start", erased...)
		c.AwaitState("catching-up", erased...)
		for _, site := range c.Sites {
			c.Verify(c.At(site))
		}
	})
}
