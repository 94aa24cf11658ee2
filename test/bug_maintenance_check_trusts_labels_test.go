package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A disk dies while it is being drained, and is replaced. Its slots are missing, so no site can be spared.
func TestMaintenanceCountsAnEmptyDiskThatIsBeingDrained(t *testing.T) {
	bug.Known(t, "maintenance_check_trusts_labels")
	labtest.Simulate(t, idlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, smallFiles)
		node := c.Nodes("b")[0]
		c.Run("repair", "pause") // stands for the hours that a real disk takes
		c.Run("drain", node)
		swapDisks(t, c, node)
		before := c.Await("its slots missing", func(s *report.Status) bool {
			return labtest.Node(s, node).State == "draining" && s.StripesByMissing[1] > 0
		})
		if _, err := c.Try("maintenance", "d", "--for", "1h"); err == nil {
			c.Lab("kill", c.Nodes("d")...)
			margin, _ := monitor.LowestMargin(c.Status())
			t.Fatalf("a whole site may be stopped although the stripes lack %v, and that leaves a margin of %d", before.StripesByMissing, margin)
		}
	})
}

// Two nodes were drained and switched off. The site has just enough others for a write, and so cannot spare one.
func TestMaintenanceDoesNotCountOnDrainedNodesThatAreOff(t *testing.T) {
	bug.Known(t, "maintenance_check_trusts_labels")
	labtest.Simulate(t, idlesCheaply+" --sites 3", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, smallFiles)
		nodes := c.Nodes("b")
		c.Run("drain", nodes[0], nodes[1])
		c.AwaitState("drained", nodes[:2]...)
		c.Lab("kill", nodes[:2]...)
		c.Healed()
		if _, err := c.Try("maintenance", nodes[2], "--for", "1h"); err == nil {
			c.Lab("kill", nodes[2])
			t.Fatalf("the node may be stopped, and then a write gives: %v", c.Clients[0].Put(t.Context(), c.Fresh(1, smallFiles)[0]))
		}
	})
}
