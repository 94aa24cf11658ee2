package topology_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestStoredVolumesMoveIntoPairsAndBackInsideTheirSites(t *testing.T) {
	labtest.Simulate(t, "--sites 3 --gateways-per-site 1 --dead-after 2s --placement spread", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(16e6, load.Sizes{Large: 1e6})
		site, rackOf := c.Sim.Topology().Sites[0], make(map[topology.NodeID]string)
		for _, n := range site.Nodes {
			rackOf[topology.NodeIDOf(n.Name)] = n.Rack
		}
		place := func(from, to topology.Placement, racks int) {
			c.Must(applyToSimulated(t, c, func(text string) string {
				return strings.Replace(text, "placement: "+from.String(), "placement: "+to.String(), 1)
			}))
			c.Eventually(fmt.Sprint("every volume on ", racks, " racks"), func() error {
				unwritten := c.Unwritten()
				for _, v := range c.Map().Volumes {
					on := make(map[string]bool)
					for p := range v.Positions(site.ID).All() {
						on[rackOf[v.Nodes[p]]] = true
					}
					if !v.Shape.Whole() && !slices.Contains(unwritten, v.ID) && len(on) != racks {
						return fmt.Errorf("volume %d is on %d", v.ID, len(on))
					}
				}
				return nil
			})
		}
		place(topology.Spread, topology.Pairs, 6)
		c.Lab("destroy", c.Rack("a", 0)...)
		c.AwaitState("dead", c.Rack("a", 0)...)
		c.Healed()
		c.Lab("start", c.Rack("a", 0)...)
		place(topology.Pairs, topology.Spread, 8)
		if r := c.Healed().Repair; r.CrossSiteBytes > 0 || r.MovedBytes == 0 || r.RebuiltBytes == 0 {
			t.Errorf("%d bytes were moved and %d rebuilt, with %d between sites", r.MovedBytes, r.RebuiltBytes, r.CrossSiteBytes)
		}
		c.Verify(c.Clients)
	})
}
