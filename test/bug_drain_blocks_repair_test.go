package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A rack is being drained, which takes days. Meanwhile a site is cut off and one node dies, which is within the tolerances
// and leaves a margin of 1. The nodes that are being drained answer and have all their fragments.
func TestADeadNodeIsRebuiltDuringADrainWithASiteOut(t *testing.T) {
	bug.Known(t, "drain_blocks_repair")
	t.Parallel()
	for name, draining := range map[string]bool{"without a drain": false, "with a drain": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(100e6, load.Sizes{Large: 2e6})
				c.Healed()
				c.Run("repair", "pause") // so that the drain is still under way; a pause gives way to danger
				if draining {
					c.Run("drain", rackName(c, "b"))
				}
				dead := c.Rack("b", 1)[0]
				c.Lab("destroy", dead)
				c.AwaitState("dead", dead)
				c.Lab("cut", "d")
				c.Run("repair", "resume")

				s, rebuilt := statusWithin(c, 2*time.Minute, func(s *report.Status) bool {
					n := labtest.Node(s, dead)
					return n.Name == dead && n.Slots == 0
				})
				if !rebuilt {
					t.Fatalf("after two minutes the dead node still has %d slots, the stripes' margins are %v, and the jobs are %v",
						labtest.Node(s, dead).Slots, s.StripesByMargin, waitingJobs(s))
				}
			})
		})
	}
}
