package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site has no node to spare, so a dead node's slots have nowhere to go. Other nodes then get new disks. Those have
// all the room that their own slots need, so they must be filled.
func TestNewDisksAreFilledWhileADeadNodeHasNoReplacement(t *testing.T) {
	bug.Known(t, "unplaced_slot_holds_up_others")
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
	bug.Known(t, "unplaced_slot_holds_up_others")
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		node := c.Nodes("b")[0]
		c.Run("drain", node)
		time.Sleep(10 * time.Second)
		c.Healed()
		c.Lab("restart", node)
		time.Sleep(2 * time.Second)
		if s, healthy := statusWithin(c, 2*time.Minute, func(s *report.Status) bool { return s.Healthy }); !healthy {
			t.Fatalf("after two minutes the stripes lack %v, and the jobs are %v", s.StripesByMissing, waitingJobs(s))
		}
	})
}
