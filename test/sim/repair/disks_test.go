package repair_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestNodesThatReturnAreUsedAndTheirRepairIsCancelled(t *testing.T) {
	labtest.Simulate(t, "--profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(300e6, labtest.Mixed)
		site := c.Sites[1]
		rack := c.Rack(site, 0)
		held := fixture.UsedBy(c.Healed(), rack...)
		fixture.SetBudget(c, 20e3) // enough for the writes that the kill tears, and minutes short for the rack
		traffic := c.Load(c.Clients)
		c.Lab("kill", rack...)
		c.AwaitState("dead", rack...)
		c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RemainingBytes > 0 })
		c.Lab("start", rack...)
		c.Healed()
		fixture.SetBudget(c, fixture.Plenty)
		back := fixture.UsedBy(c.AwaitState("up", rack...), rack...)
		c.Fill(100e6, labtest.Mixed)
		traffic.StopClean()

		s := c.Healed()
		fixture.AtMost(t, "share of the rack's bytes that was rebuilt", float64(s.Repair.RebuiltBytes)/float64(held), 0.2)
		if fixture.UsedBy(s, rack...) <= back {
			t.Error("the nodes that came back take no writes")
		}
		c.VerifyAtTolerance(site)
	})
}

func TestAFlappingNodeDoesNotCauseRepairWithoutEnd(t *testing.T) {
	labtest.Simulate(t, "--dead-after 3s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, labtest.Mixed)
		site := c.Sites[1]
		flapper := c.Nodes(site)[0]
		traffic := c.Load(c.Clients)
		var rebuilt []int64
		for range 6 {
			c.Lab("kill", flapper)
			time.Sleep(4 * time.Second)
			rebuilt = append(rebuilt, c.Healed().Repair.RebuiltBytes)
			c.Lab("start", flapper)
			time.Sleep(2 * time.Second)
			c.Fill(50e6, labtest.Mixed) // which a node that is trusted again would take its share of
		}
		traffic.StopClean()
		t.Logf("bytes rebuilt after each death: %v", rebuilt)
		if rebuilt[5] > rebuilt[3] {
			t.Error("the fifth and sixth deaths still cause repair")
		}
		// Few volumes open meanwhile, so a trusted node may still have had no data. Rebalancing would now give it some.
		time.Sleep(25 * time.Second)
		if slots := labtest.Node(c.Healed(), flapper).Slots; slots > 0 {
			t.Errorf("the node is trusted with %d slots", slots)
		}
		c.VerifyAtTolerance(site)
	})
}

func TestAnOldOrEmptyDiskCatchesUpBeforeItCounts(t *testing.T) {
	// The node is never dead for long enough to be replaced, so only its own check can find what it lacks.
	labtest.Simulate(t, "--dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
		site := c.Sites[1]
		node := c.Processes("node", site)[0]
		c.Fill(100e6, labtest.Mixed)
		c.Healed()
		old := c.Held(site)[node.Name]
		copied := filepath.Join(t.TempDir(), "old")
		c.Lab("kill", node.Name)
		c.Must(os.CopyFS(copied, os.DirFS(node.Dir)))
		c.Lab("start", node.Name)
		c.AwaitState("up", node.Name)
		c.Fill(300e6, labtest.Mixed)

		// comeBack restarts the node on a disk that holds only so many of its bytes.
		comeBack := func(holding int64, prepare func()) {
			t.Helper()
			c.Healed()
			lacks := c.Held(site)[node.Name] - holding
			before := c.Healed()
			if lacks < 1e6 {
				t.Fatalf("the node would lack only %d bytes", lacks)
			}
			traffic := c.Load(c.Clients)
			c.Lab("destroy", node.Name)
			prepare()
			c.Lab("start", node.Name)
			rebuilt := c.Healed().Repair.RebuiltBytes - before.Repair.RebuiltBytes
			fixture.AtMost(t, "bytes lacking per byte rebuilt when first called healthy", float64(lacks)/float64(rebuilt), 1.01)
			traffic.StopClean()
		}
		comeBack(old, func() { c.Must(os.CopyFS(node.Dir, os.DirFS(copied))) })
		comeBack(0, func() {})
		c.VerifyAtTolerance(site)
	})
}

func TestTheScrubFindsRot(t *testing.T) {
	labtest.Simulate(t, "--scrub-rate 20MB", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, labtest.Mixed)
		site := c.Sites[1]
		rotten := c.Processes("node", site)[:3]
		for _, p := range rotten {
			fixture.Rot(c, p, 1)
		}
		// No client reads until then, so it was the scrub that found it.
		c.Await("the rotten fragments rebuilt", func(s *report.Status) bool {
			return s.Healthy && s.Repair.RebuiltFragments >= int64(len(rotten))
		})
		c.VerifyAtTolerance(site)
	})
}

// Two sites lose sight of their disks for a moment, and then have them back with every byte on them. Reads fail
// meanwhile, but nothing may be lost, whether the disks gave errors or their folders were not there.
func TestDisksThatAreOnlyAwayLoseNoObject(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"errors", "no folder"} {
		t.Run(way, func(t *testing.T) {
			flags := "--nodes-per-site 6 --fragments-per-site 4 --gateways-per-site 1 --dead-after 10m --scrub-rate 0 --rtt 1ms --link 0"
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(12e6, labtest.Mixed)
				c.Healed()
				away := append(c.Processes("node", "a"), c.Processes("node", "b")...)
				c.Lab("restart", labtest.Names(away)...) // so that their indexes are saved, as after any 2 GiB
				c.Healed()
				c.Verify(c.Clients)

				for _, node := range away {
					if way == "errors" {
						c.Sim.Disk(node.Name).SetFailed(true)
					} else {
						c.Must(os.Rename(node.Dir, node.Dir+".away"))
					}
				}
				c.Clients.GetAll(t.Context(), c.Stored, labtest.Batch) // which may fail
				for _, node := range away {
					if way == "errors" {
						c.Sim.Disk(node.Name).SetFailed(false)
					} else {
						c.Must(os.Rename(node.Dir+".away", node.Dir))
					}
				}
				time.Sleep(time.Minute)
				c.Verify(c.Clients)
			})
		})
	}
}

// A site has too few other nodes for a volume. Had those been killed, writes would go to the other three sites.
func TestReadOnlyDisksInOneSiteStopNoWrites(t *testing.T) {
	t.Parallel()
	for name, disks := range map[string]int{"a few": 3, "all": 8} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(4e6, load.Sizes{Large: 1e6})
				readOnly := c.Nodes("b")[:disks]
				for _, node := range readOnly {
					c.Sim.Disk(node).SetReadOnly(true)
				}
				c.Clients.PutAll(t.Context(), c.Fresh(8e6, load.Sizes{Large: 1e6}), labtest.Batch) // which may fail
				c.AwaitState("draining", readOnly...)
				time.Sleep(5 * time.Second)

				c.Fill(4e6, load.Sizes{Large: 1e6})
				c.Fill(8e3, load.Sizes{Large: 2e3})
				c.Must(c.Clients.DeleteAll(t.Context(), c.Stored[:4], labtest.Batch).Err())
				if s := c.Status(); fixture.Warns(s, "archive-full") || !fixture.Warns(s, "broken-disk") {
					t.Errorf("the problems are %+v", s.Problems)
				}
				for _, node := range readOnly {
					c.Sim.Disk(node).SetReadOnly(false)
				}
				c.Stored = c.Stored[4:]
				c.Healed()
				c.Verify(c.Clients)
			})
		})
	}
}
