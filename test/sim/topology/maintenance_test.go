package topology_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One cluster goes through a rack's maintenance, a site's, one that runs out and one that gives way. dead_after is 5 s.
func TestMaintenanceRebuildsNothingUntilItEndsOrDataIsInDanger(t *testing.T) {
	labtest.Simulate(t, "--profile local", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, labtest.Mixed)
		site, other := c.Sites[1], c.Sites[2]
		rack, nodes := fixture.RackName(c, site), c.Rack(site, 0)
		refused := func(name, why string) {
			t.Helper()
			if out, err := c.Try("maintenance", name, "--for", "1h"); err == nil || !strings.Contains(string(out)+err.Error(), why) {
				t.Fatalf("maintenance of %s is not refused for its %s: %s %v", name, why, out, err)
			}
		}

		traffic := c.Load(c.Clients)
		c.Run("maintenance", rack, "--for", "1h")
		c.Lab("kill", nodes...)
		fixture.ReplaceLeader(c, site)
		time.Sleep(20 * time.Second) // a new leader gives a node 10 s more
		if s := c.Status(); s.Healthy || !fixture.WarnsOf(s, "maintenance", rack) || len(s.Maintenance) != 1 || labtest.Site(s, site).States["silent"] != len(nodes) {
			t.Errorf("with a rack stopped, healthy is %t, its site is %v, and the problems are %+v", s.Healthy, labtest.Site(s, site).States, s.Problems)
		}
		refused(other, "margin")
		c.Lab("start", nodes...)
		c.AwaitState("maintenance", nodes...)
		c.Run("maintenance", rack, "--end")
		traffic.StopClean()
		onlyMoved(t, c.Healed())

		// With two of its five members down elsewhere, the map cannot spare the one in this site.
		var members []string
		for _, p := range c.Processes("meta", "") {
			if p.Site != site && strings.HasPrefix(p.Name, "map") && len(members) < 2 {
				members = append(members, p.Name)
			}
		}
		c.Lab("kill", members...)
		c.Await("two members down", func(s *report.Status) bool { return s.Healthy && len(s.Metadata[0].Down) == 2 })
		refused(site, "quorum")
		c.Lab("start", members...)
		c.Await("all members up", func(s *report.Status) bool { return s.Healthy && len(s.Problems) == 0 })

		traffic = c.Load(c.At(slices.Delete(slices.Clone(c.Sites), 1, 2)...))
		c.Run("maintenance", site, "--for", "1h")
		c.Lab("kill", c.Nodes(site)...)
		time.Sleep(10 * time.Second)
		traffic.StopClean()
		if r := c.Status().Repair; r.RebuiltBytes+r.RemainingBytes > 0 {
			t.Errorf("with a site stopped, repair is %+v", r)
		}
		// A danger that has passed leaves nothing behind: no node has died of it, to be rebuilt on the first that return.
		overruled := func(s *report.Status) bool { return fixture.WarnsOf(s, "maintenance-overruled", site) }
		far := c.Nodes(other)[:5] // more than the site has spare, so their repair cannot end the danger
		c.Lab("kill", far...)
		c.Await("maintenance giving way", overruled)
		time.Sleep(15 * time.Second)
		c.Lab("start", far...)
		c.Await("the danger over", func(s *report.Status) bool { return !overruled(s) && s.Repair.RemainingBytes == 0 })
		time.Sleep(5 * time.Second)
		rebuilt := c.Status().Repair.RebuiltBytes // in the other site
		c.Lab("start", c.Nodes(site)[2:]...)
		time.Sleep(10 * time.Second)
		c.Lab("start", c.Nodes(site)[:2]...)
		c.Healed()
		c.Run("maintenance", site, "--end")
		if r := c.Healed().Repair; r.RebuiltBytes > rebuilt {
			t.Errorf("a site's maintenance rebuilt %d bytes", r.RebuiltBytes-rebuilt)
		}

		c.Run("maintenance", nodes[0], "--for", "15s")
		c.Lab("kill", nodes[0])
		if s := c.AwaitState("dead", nodes[0]); len(s.Maintenance) > 0 {
			t.Errorf("a node is dead during %+v", s.Maintenance)
		}
		c.Healed()

		c.Run("maintenance", nodes[1], "--for", "1h")
		c.Lab("kill", nodes[1])
		held := labtest.Node(c.Status(), nodes[1]).Slots
		c.Lab("cut", c.Sites[3])
		c.Await("its slots rebuilt, although it is not dead", func(s *report.Status) bool {
			n := labtest.Node(s, nodes[1])
			return n.State == "silent" && n.Slots < held
		})
		c.Lab("join", c.Sites[3])
		c.Lab("start", nodes[1])
		c.Healed()

		c.Run("drain", fixture.RackName(c, other))
		c.AwaitState("drained", c.Rack(other, 0)...)
		c.Verify(c.Clients)
	})
}

// A site in maintenance leaves a margin of just 2, so any death elsewhere puts some volumes in danger.
func TestADeathDuringASitesMaintenanceDoesNotRebuildTheSite(t *testing.T) {
	labtest.Simulate(t, "--profile local --nodes-per-site 24", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, labtest.Mixed)
		site, victim := c.Sites[1], c.Nodes(c.Sites[2])[0]
		nodes, whole := c.Nodes(site), c.Healed()
		c.Run("maintenance", site, "--for", "1h")
		c.Lab("kill", nodes...)
		c.Lab("destroy", victim)
		c.AwaitState("dead", victim)
		c.Await("the victim rebuilt", func(s *report.Status) bool { return labtest.Node(s, victim).Slots == 0 })
		time.Sleep(10 * time.Second) // for the totals to settle
		rebuilt := c.Status().Repair.RebuiltBytes
		c.Lab("start", nodes[:12]...) // these could be targets for the rest
		time.Sleep(20 * time.Second)
		s := c.Status()
		if states := labtest.Site(s, site).States; states["dead"] > 0 || s.Repair.RebuiltBytes > rebuilt {
			t.Errorf("the site is %v, and %d bytes of it were rebuilt", states, s.Repair.RebuiltBytes-rebuilt)
		}
		c.Lab("start", nodes[12:]...)
		c.Healed()

		// With two nodes left running as targets, only what the next death endangers goes to them.
		victim = c.Nodes(c.Sites[3])[0]
		c.Lab("kill", nodes[2:]...)
		c.Lab("destroy", victim)
		c.AwaitState("dead", victim)
		c.Await("the victim rebuilt, and no more to do", func(s *report.Status) bool {
			return labtest.Node(s, victim).Slots == 0 && s.Repair.RemainingBytes == 0 && !fixture.WarnsOf(s, "maintenance-overruled", site)
		})
		c.Lab("start", nodes[2:]...)
		share := float64(c.Healed().Repair.RebuiltBytes-rebuilt) / float64(labtest.Site(whole, site).Used)
		fixture.AtMost(t, "bytes rebuilt, as a share of what the site holds", share, 0.2)
		c.Verify(c.Clients)
	})
}
