package outage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestADiskThatHangsIsReplaced(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --disk hdd --dead-after 15s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, fixture.SmallFiles)
		site := c.Sites[1]
		hung, lost := c.Nodes(site)[0], c.Nodes(site)[2]
		c.Healed()
		c.Sim.Disk(hung).SetHung(true)
		time.Sleep(5 * time.Second) // with no clients, so the node has to find out by itself
		if s := c.Status(); s.Healthy || labtest.Node(s, hung).State != "hung" {
			t.Fatalf("after 5 s healthy is %t, and the node is %q", s.Healthy, labtest.Node(s, hung).State)
		}
		start := time.Now()
		c.Fill(2e6, fixture.SmallFiles)
		c.Verify(c.Clients)
		fixture.AtMost(t, "seconds to write some objects and read them all", time.Since(start).Seconds(), 5)

		c.Lab("destroy", lost) // whose repair would use it as a helper
		c.Await("both replaced", func(s *report.Status) bool { return fixture.Replaced(s, hung) && fixture.Replaced(s, lost) })
		c.Sim.Disk(hung).SetHung(false)
		c.AwaitState("up", hung)
		c.Verify(c.Clients)
	})
}

// Just after all disks have stalled, repair waits longer for one that does. The status does not.
func TestADiskThatHangsJustAfterAStallOfAllIsNotCalledHealthy(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --disk hdd --dead-after 1m", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, fixture.SmallFiles)
		nodes := c.Nodes("b")
		for _, on := range []bool{true, false} {
			for _, node := range nodes {
				c.Sim.Disk(node).SetHung(on)
			}
			if on {
				time.Sleep(8 * time.Second)
			}
		}
		c.Healed()
		c.Sim.Disk(nodes[0]).SetHung(true)
		time.Sleep(5 * time.Second) // a node tries its disk once a second
		if s := c.Status(); s.Healthy || labtest.Node(s, nodes[0]).State != "hung" {
			t.Errorf("healthy is %t, and the node is %s", s.Healthy, labtest.Node(s, nodes[0]).State)
		}
		c.Sim.Disk(nodes[0]).SetHung(false)
		c.Healed()
	})
}

// Disks that share a controller, or a host, can stall together.
func TestAShortStallOfEveryDiskRefusesNoWrite(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --disk hdd --dead-after 1m", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, fixture.SmallFiles)
		stall := func(on bool) {
			for _, node := range c.Nodes("") {
				c.Sim.Disk(node).SetHung(on)
			}
		}
		stall(true)
		time.AfterFunc(8*time.Second, func() { stall(false) })
		c.AwaitState("hung", c.Nodes("")...)
		c.Fill(1e6, fixture.SmallFiles)
		c.Verify(c.Clients)
	})
}

func TestANodeThatCrashesInALoopIsReplaced(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --dead-after 15s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, fixture.SmallFiles)
		node := c.Nodes(c.Sites[1])[0]
		for crashes := 0; !fixture.Replaced(c.Status(), node); crashes++ {
			if crashes == 6 {
				t.Fatal("it still has its slots, after being absent for four times dead_after")
			}
			c.Lab("kill", node)
			time.Sleep(11 * time.Second)
			c.Lab("start", node)
			time.Sleep(time.Second)
		}
		c.VerifyAtTolerance(c.Sites[1])
	})
}

func TestADeadNodeIsReplacedWhileItsSitesLinkBlinks(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --dead-after 20s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, fixture.SmallFiles)
		site := c.Sites[3]
		node := c.Nodes(site)[0]
		c.Lab("destroy", node)
		for blinks := 0; !fixture.Replaced(c.Status(), node); blinks++ {
			if blinks == 6 {
				t.Fatal("it still has its slots")
			}
			c.Lab("cut", site)
			time.Sleep(6 * time.Second) // so that the healer's lease runs out
			c.Lab("join", site)
			time.Sleep(12 * time.Second)
		}
		c.VerifyAtTolerance(site)
	})
}

// Promise 5, while helpers are slow, pause and restart. Each absence is shorter than dead_after.
func TestNoByteCrossesALinkForImpatience(t *testing.T) {
	t.Parallel()
	for _, profile := range []string{"local", "mbr"} {
		t.Run(profile, func(t *testing.T) {
			flags := "--node-rate 100kB --dead-after 20s --profile " + profile
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(60e6, load.Sizes{Large: 2e6})
				site := c.Sites[1]
				lost, here, there := c.Nodes(site)[0], c.Nodes(site)[1:], c.Nodes(c.Sites[2])
				c.Lab("slow", here[0], "--by", "500ms")
				c.Lab("destroy", lost)
				c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RemainingBytes > 0 })
				away := func(stop, start string, length time.Duration, nodes ...string) {
					t.Helper()
					if c.Status().Repair.RemainingBytes == 0 {
						t.Fatalf("the repair was over before %v could %s", nodes, stop)
					}
					c.Lab(stop, nodes...)
					time.Sleep(length)
					for _, n := range nodes {
						c.Lab(start, n)
						time.Sleep(300 * time.Millisecond)
					}
					time.Sleep(time.Second)
				}
				away("kill", "start", 2*time.Second, here...)
				away("pause", "resume", 12*time.Second, here[2], here[4], here[6], there[0])
				away("kill", "start", 4*time.Second, there[1], there[3], here[1], here[3])

				repair := c.Healed().Repair.Totals
				optimum := fixture.PerRebuilt(repair, repair.OptimumCrossSiteBytes)
				fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(repair, repair.CrossSiteBytes), 1.05*optimum+0.02)
				c.Must(c.Clients.GetAll(t.Context(), c.Stored, load.Batch{Workers: 2}).Err()) // these disks are too slow for more at once
			})
		})
	}
}

// Clients saturate such a disk, and would starve any repair that it is the target of.
func TestClientsLeaveADiskThatHasSlowedDown(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --disk hdd", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, fixture.SmallFiles)
		nodes := c.Nodes(c.Sites[1])
		c.Sim.Disk(nodes[0]).SetFactor(20)
		traffic := c.Load(c.Clients)
		c.AwaitState("slow", nodes[0])
		c.Lab("destroy", nodes[2])
		c.Healed()
		c.Sim.Disk(nodes[0]).SetFactor(1)
		c.AwaitState("up", nodes[0])
		traffic.StopClean()
		c.Verify(c.Clients)
	})
}

// Nobody reads, writes or scrubs, so each node has to find out by itself.
func TestDisksThatFailAreRebuilt(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --fragments-per-site 4 --gateways-per-site 1 --dead-after 15s --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, fixture.SmallFiles)
		c.Healed()
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		var failed []string
		for i := range 5 { // twenty in all, which without repair is more than any stripe survives
			var wave []string
			for _, site := range c.Sites {
				wave = append(wave, c.Nodes(site)[i])
			}
			c.SparesReady() // a node that fails a write before a read counts as read-only, and is emptied at once
			c.Lab("fail", wave...)
			time.Sleep(4 * time.Second)
			if s := c.Status(); s.Healthy || labtest.Node(s, wave[0]).State != "failed" {
				t.Fatalf("after 4 s healthy is %t, and the node is %q", s.Healthy, labtest.Node(s, wave[0]).State)
			}
			found, err := operator.Check(t.Context(), "", "", protocol.InIndex, func(int64) {})
			if err != nil || len(found.Degraded) == 0 || len(found.Unreadable) > 0 {
				t.Fatalf("the check finds %+v: %v", found, err)
			}
			failed = append(failed, wave...)
			c.Await("replaced", func(s *report.Status) bool {
				return !slices.ContainsFunc(wave, func(node string) bool { return !fixture.Replaced(s, node) })
			})
		}
		c.AwaitState("failed", failed...)
		c.Verify(c.Clients)
		c.Lab("resume", failed...)
		c.AwaitState("up", failed...)
		c.Fill(2e6, fixture.SmallFiles)
		c.Verify(c.Clients)
	})
}

// Nobody knows of the rot until repair meets it, while another helper is paused. Only a stripe that has lost
// three fragments in the site needs the links.
func TestRepairThatMeetsRotSendsNoMoreThanItMust(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{1, 2} { // so many nodes are destroyed, and as many rot
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			labtest.Simulate(t, "--gateways-per-site 1 --dead-after 20s --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(100e6, load.Sizes{Large: 2e6})
				c.Healed()
				nodes := c.Processes("node", c.Sites[1])
				for i := range lost {
					fixture.Rot(c, nodes[4+i], 20)
					c.Lab("destroy", nodes[2*i].Name)
				}
				time.Sleep(15 * time.Second)
				c.Lab("pause", nodes[8].Name)
				time.Sleep(15 * time.Second)
				c.Lab("resume", nodes[8].Name)
				repair := c.Healed().Repair.Totals
				sent, optimum := fixture.PerRebuilt(repair, repair.CrossSiteBytes), fixture.PerRebuilt(repair, repair.OptimumCrossSiteBytes)
				if (optimum > 0) != (lost == 2) {
					t.Errorf("the optimum is %.3f", optimum)
				}
				fixture.AtMost(t, "cross-site bytes per byte rebuilt, beside the plans", sent, 1.05*fixture.PerRebuilt(repair, repair.PlannedCrossSiteBytes)+0.02)
				fixture.AtMost(t, "and beside the optimum, which the plans double", sent, 2*1.05*optimum+0.02)
				c.Verify(c.Clients)
			})
		})
	}
}
