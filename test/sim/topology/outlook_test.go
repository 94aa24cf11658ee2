package topology_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A disk dies while it is being drained, and is replaced. Its slots are missing, so no site can be spared.
func TestMaintenanceCountsAnEmptyDiskThatIsBeingDrained(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, fixture.SmallFiles)
		node := c.Nodes("b")[0]
		c.Run("repair", "pause") // stands for the hours that a real disk takes
		c.Run("drain", node)
		fixture.SwapDisks(t, c, node)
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
	labtest.Simulate(t, fixture.IdlesCheaply+" --sites 3", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, fixture.SmallFiles)
		nodes := c.Nodes("b")
		c.Run("drain", nodes[0], nodes[1])
		c.AwaitState("drained", nodes[:2]...)
		c.Lab("kill", nodes[:2]...)
		c.Healed()
		if _, err := c.Try("maintenance", nodes[2], "--for", "1h"); err == nil {
			c.Lab("kill", nodes[2])
			t.Fatalf("the node may be stopped, and then a write gives: %v", c.Clients[0].Put(t.Context(), c.Fresh(1, fixture.SmallFiles)[0]))
		}
	})
}

// A node has come back on an empty disk, and repair has yet to fill it. Without a whole site too, its volumes would have
// a margin under 2. That is so whether or not it is also being drained.
func TestMaintenanceCountsADrainingNodeThatLacksItsFragments(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		c.Run("repair", "pause")
		emptied := c.Nodes("b")[:2]
		c.Lab("destroy", emptied...)
		c.Lab("start", emptied...)
		c.AwaitState("catching-up", emptied...)
		if _, err := c.Try("maintenance", "a", "--dry-run"); err == nil {
			t.Fatal("a site may go beside two empty disks")
		}
		c.Run("drain", emptied[0], emptied[1])
		time.Sleep(5 * time.Second)
		if _, err := c.Try("maintenance", "a", "--dry-run"); err == nil {
			t.Errorf("once the empty disks are draining, a site may go, with stripes by missing fragments at %v", c.Status().StripesByMissing)
		}
	})
}

// A stripe needs four of the site's six nodes. Two can be drained, and a third can never be.
func TestADrainThatCannotEndIsRefused(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		nodes := c.Nodes("a")
		c.Run("drain", nodes[0], nodes[1])
		c.AwaitState("drained", nodes[:2]...)
		if _, err := c.Try("drain", nodes[2]); err == nil {
			time.Sleep(2 * time.Minute)
			t.Errorf("the drain was accepted, and two minutes later the node is %q", labtest.Node(c.Status(), nodes[2]).State)
		}
	})
}

// A stripe here needs six nodes in each site, which has eight.
func TestADrainThatCouldNeverEndIsRefused(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, load.Sizes{Large: 300e3})
		nodes := c.Nodes("a")
		if _, err := c.Try("drain", nodes[0], nodes[1], nodes[2]); err == nil {
			t.Fatal("a drain was accepted that leaves five nodes")
		}
		c.Run("drain", nodes[0])
		c.AwaitState("drained", nodes[0])
		if _, err := c.Try("drain", nodes[1], nodes[2]); err == nil {
			t.Fatal("a drain was accepted that leaves five nodes, with the one that is drained already")
		}
	})
}

// Without seven of its 16 nodes a site cannot hold a stripe. Such a drain must be refused, or else end.
func TestADrainIsRefusedOrEnds(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		nodes := c.Nodes("b")[:7]
		if _, err := c.Try(append([]string{"drain"}, nodes...)...); err != nil {
			return
		}
		time.Sleep(time.Minute)
		s := c.Status()
		left := slices.DeleteFunc(nodes, func(name string) bool { return labtest.Node(s, name).Slots == 0 })
		if len(left) > 0 {
			t.Fatalf("the drain was accepted, but %v still have slots; healthy: %t, problems: %v", left, s.Healthy, s.Problems)
		}
	})
}
