package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A rack is being drained, which takes days. Meanwhile a site is cut off and one node dies, which is within the tolerances
// and leaves a margin of 1. The nodes that are being drained answer and have all their fragments.
func TestADeadNodeIsRebuiltDuringADrainWithASiteOut(t *testing.T) {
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

// A site has no node to spare, so a dead node's slots have nowhere to go. Other nodes then get new disks. Those have
// all the room that their own slots need, so they must be filled.
func TestNewDisksAreFilledWhileADeadNodeHasNoReplacement(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(480e6, labtest.Images)
		c.Healed()
		nodes := c.Nodes("b")
		dead, fresh := nodes[0], nodes[1:4]
		c.Lab("destroy", dead)
		c.AwaitState("dead", dead)
		swapDisks(t, c, fresh...)

		s, filled := statusWithin(c, 2*time.Minute, func(s *report.Status) bool { return labtest.Site(s, "b").States["up"] == len(nodes)-1 })
		if !filled {
			t.Fatalf("after two minutes the nodes are %v, a new disk holds %d bytes and an old one %d, the stripes lack %v, and the jobs are %v",
				labtest.Site(s, "b").States, labtest.Node(s, fresh[0]).Used, labtest.Node(s, nodes[5]).Used, s.StripesByMissing, waitingJobs(s))
		}
	})
}

// A node that is to be drained has nowhere to put its slots yet. It restarts, and lacks nothing.
func TestANodeThatCannotBeDrainedYetCatchesUpAfterARestart(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		node := c.Nodes("b")[0]
		c.Run("drain", node, "--force")
		time.Sleep(10 * time.Second)
		c.Healed()
		c.Lab("restart", node)
		time.Sleep(2 * time.Second)
		if s, healthy := statusWithin(c, 2*time.Minute, func(s *report.Status) bool { return s.Healthy }); !healthy {
			t.Fatalf("after two minutes the stripes lack %v, and the jobs are %v", s.StripesByMissing, waitingJobs(s))
		}
	})
}
