package repair_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAWiderShapeRepairsAsManyAsItsParitiesInsideTheSite(t *testing.T) {
	t.Parallel()
	for flags, parities := range map[string]int{
		"--local-parities 3 --nodes-per-site 18":                         3,
		"--fragments-per-site 20 --local-parities 4 --nodes-per-site 30": 4,
	} {
		t.Run(flags, func(t *testing.T) {
			labtest.Simulate(t, flags+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(64<<20, load.Sizes{Large: 4 << 20})
				site := c.Sites[0]
				lost := c.Nodes(site)[:parities]
				c.Lab("destroy", lost...)
				c.Verify(c.Clients)
				c.AwaitState("dead", lost...)
				if r := c.Healed().Repair; r.RebuiltBytes == 0 || r.CrossSiteBytes > 0 {
					t.Errorf("%d bytes were rebuilt, and %d crossed between sites", r.RebuiltBytes, r.CrossSiteBytes)
				}
				c.VerifyAtTolerance(site)
			})
		})
	}
}
