package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The target takes longer to read a slot than a leader lasts.
func TestARepairKeepsItsProgressUnderNewLeaders(t *testing.T) {
	t.Parallel()
	const flags = "--nodes-per-site 5 --racks-per-site 5 --fragments-per-site 4 --gateways-per-site 1 --node-rate 100kB --scrub-rate 0 " +
		"--profile rs --copies-up-to 50kB --dead-after 3s --tiny-steps"
	const leaders = 32 // about twice as many as the limit calls for
	for name, restarts := range map[string]bool{"while the target runs": false, "after the target has restarted": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.FillAt(c.At("a"), 40e6, load.Sizes{Large: 240e3})
				c.Healed()
				held := c.Held("a")
				nodes := c.Nodes("a")
				slices.SortFunc(nodes, func(a, b string) int { return int(held[b] - held[a]) })
				c.Run("repair", "limit", "70kB")
				c.Lab("destroy", nodes[0])
				for leader := range leaders {
					time.Sleep(4 * time.Second)
					if s, err := c.TryStatus(); err == nil && s.Healthy {
						c.Note("repaired under leader %d", leader)
						return
					}
					if restarts && leader == 7 {
						c.Lab("restart", nodes[1:]...)
					}
					c.Lab("restart", labtest.Names(c.Processes("healer", "a"))...)
				}
				t.Errorf("%d leaders have not finished the repair", leaders)
			})
		})
	}
}
