package topology_test

import (
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestANodeAndARackAreAdded(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(300e6, labtest.Mixed)
		site, gauge := c.Sites[1], c.Gauge()
		old := c.Processes("node", site)
		// Rebalancing stops once no node is much emptier than another.
		filled := func(s *report.Status) bool {
			nodes := labtest.Site(s, site).Nodes
			mean := labtest.Site(s, site).Used / int64(max(len(nodes), 1))
			return s.Healthy && len(nodes) == len(c.Nodes(site)) && s.Repair.RemainingBytes == 0 &&
				!slices.ContainsFunc(nodes, func(n report.Node) bool { return n.Used < mean/2 })
		}

		// Spreading the new topology costs the same whatever is stored, and is over before the first move.
		fixture.AtMost(t, "bytes on the links to add a node", gauge.Measure(func() {
			c.Lab("add-node", site, "--rack", old[0].Rack)
			time.Sleep(2 * time.Second)
		}), 500e3)
		s := c.Status()
		if s.Repair.MovedBytes+s.Repair.RemainingBytes > 0 {
			t.Fatalf("slots move already: %+v", s.Repair)
		}

		// With no clients, the meter shows all that a move sends between sites.
		crossed := gauge.Measure(func() { s = c.Await("slots on the new node", filled) })
		fixture.AtMost(t, "bytes on the links per byte moved", crossed/float64(s.Repair.MovedBytes), 0.075)

		traffic := c.Load(c.Clients)
		c.Lab("add-node", site, "--count", "2")
		moved := s.Repair.MovedBytes
		s = c.Await("slots on the new rack", filled)
		traffic.StopClean()
		if s.Repair.MovedBytes == moved {
			t.Error("nothing moved to the new rack")
		}
		onlyMoved(t, s)
		c.VerifyAtTolerance(site)
	})
}

// onlyMoved requires that nothing was rebuilt, and that no piece left its site.
func onlyMoved(t *testing.T, s *report.Status) {
	t.Helper()
	if r := s.Repair; r.RebuiltBytes+r.CrossSiteBytes+fixture.RepairSent(s) > 0 {
		t.Errorf("no fragment was lost, yet repair counts %+v, and sent %d bytes over links", r.Totals, fixture.RepairSent(s))
	}
}

func TestANodeIsDrainedAndRemoved(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(300e6, labtest.Mixed)
		site := c.Sites[2]
		node := c.Processes("node", site)[0]
		held := labtest.Node(c.Healed(), node.Name).Used
		fixture.AtMost(t, "bytes held per byte on its disk", float64(held)/float64(folderBytes(node.Dir)), 1.1)
		traffic := c.Load(c.Clients)

		c.Run("drain", node.Name)
		c.AwaitState("drained", node.Name)
		c.Await("its space returned", func(s *report.Status) bool {
			return labtest.Node(s, node.Name).Used < held/10 && folderBytes(node.Dir) < held/10
		})
		c.Lab("destroy", node.Name)
		if s := c.Status(); !s.Healthy {
			t.Errorf("without the drained node, stripes by missing are %v", s.StripesByMissing)
		}
		c.Lab("remove-node", node.Name)
		s := c.Await("the node forgotten", func(s *report.Status) bool {
			return s.Healthy && len(labtest.Site(s, site).Nodes) == len(c.Nodes(site))
		})
		c.Fill(20e6, labtest.Mixed)
		traffic.StopClean()
		fixture.AtMost(t, "bytes held per byte moved", float64(held)/float64(s.Repair.MovedBytes), 1.1)
		onlyMoved(t, s)
		c.VerifyAtTolerance(site)
	})
}

// folderBytes is the disk space under dir. Files may have holes, and come and go.
func folderBytes(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return bytes
}

func TestNodesThatRestartOneAfterAnotherAreNotDeadAndCostTheLinksNothing(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(60e6, labtest.Mixed)
		traffic := c.Load(c.Clients)
		for _, name := range slices.Concat(labtest.Names(c.Processes("healer", "")), c.Nodes("")) {
			c.Run("lab", "restart", name)
		}
		s := c.Healed()
		traffic.StopClean()
		fixture.AtMost(t, "deaths", float64(c.Logged("a node is dead")), 0)
		fixture.AtMost(t, "bytes of repair between sites", float64(s.Repair.CrossSiteBytes), 0)
		c.Verify(c.Clients)
	})
}
