package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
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
					c.Run("drain", fixture.RackName(c, "b"))
				}
				dead := c.Rack("b", 1)[0]
				c.Lab("destroy", dead)
				c.AwaitState("dead", dead)
				c.Lab("cut", "d")
				c.Run("repair", "resume")

				s, rebuilt := fixture.StatusWithin(c, 2*time.Minute, func(s *report.Status) bool {
					n := labtest.Node(s, dead)
					return n.Name == dead && n.Slots == 0
				})
				if !rebuilt {
					t.Fatalf("after two minutes the dead node still has %d slots, the stripes' margins are %v, and the jobs are %v",
						labtest.Node(s, dead).Slots, s.StripesByMargin, fixture.WaitingJobs(s))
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
		fixture.SwapDisks(t, c, fresh...)

		s, filled := fixture.StatusWithin(c, 2*time.Minute, func(s *report.Status) bool { return labtest.Site(s, "b").States["up"] == len(nodes)-1 })
		if !filled {
			t.Fatalf("after two minutes the nodes are %v, a new disk holds %d bytes and an old one %d, the stripes lack %v, and the jobs are %v",
				labtest.Site(s, "b").States, labtest.Node(s, fresh[0]).Used, labtest.Node(s, nodes[5]).Used, s.StripesByMissing, fixture.WaitingJobs(s))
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
		if s, healthy := fixture.StatusWithin(c, 2*time.Minute, func(s *report.Status) bool { return s.Healthy }); !healthy {
			t.Fatalf("after two minutes the stripes lack %v, and the jobs are %v", s.StripesByMissing, fixture.WaitingJobs(s))
		}
	})
}

// A site's storage racks lose power for longer than dead_after. As it comes back it fails twice more. A second is enough
// for each of those to count as a death, since the nodes' accounts are still full. One disk does not survive.
// The site is nearly empty, and all its other nodes are back for good.
func TestASiteHealsAfterItsRacksLostPowerThreeTimes(t *testing.T) {
	const deadAfter = 20 * time.Second
	labtest.Simulate(t, fixture.IdlesCheaply+" --dead-after "+deadAfter.String(), func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, fixture.SmallFiles)
		nodes := c.Nodes("b")
		for outage := range 3 {
			c.Healed()
			c.Lab("kill", nodes...)
			c.AwaitState("dead", nodes...)
			if outage == 2 {
				c.Lab("destroy", nodes[0])
				nodes = nodes[1:]
			}
			c.Lab("start", nodes...)
		}
		// With the default dead_after, this is two and a half hours.
		if s, healthy := fixture.StatusWithin(c, 10*deadAfter, func(s *report.Status) bool { return s.Healthy }); !healthy {
			site := labtest.Site(s, "b")
			t.Fatalf("ten times dead_after later the nodes are %v and use %d of %d bytes, the stripes' margins are %v, and the jobs are %v",
				site.States, site.Used, site.Capacity, s.StripesByMargin, fixture.WaitingJobs(s))
		}
	})
}

// A site burns down, and its new nodes arrive in two deliveries. The first is too small for the data, and fills up.
// Once the second is there, the site has twice the room that it needs.
func TestALostSiteHealsOnNodesThatArriveInTwoDeliveries(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 12 --fragments-per-site 4 --gateways-per-site 1 --node-capacity 30MB",
		func(t *testing.T, c *labtest.Cluster) {
			c.Fill(360e6, load.Sizes{Large: 2e6})
			need := labtest.Site(c.Healed(), "d").Used
			old := c.Nodes("d")
			others := slices.DeleteFunc(labtest.Names(c.Processes("", "d")), func(name string) bool { return slices.Contains(old, name) })
			c.Lab("destroy", "d")
			c.Lab("start", others...)
			c.AwaitState("dead", old...)

			c.Lab("add-node", "d", "--count", "6")
			time.Sleep(time.Minute)
			c.Lab("add-node", "d", "--count", "10")
			if s, healthy := fixture.StatusWithin(c, 3*time.Minute, func(s *report.Status) bool { return s.Healthy }); !healthy {
				site := labtest.Site(s, "d")
				t.Fatalf("after three minutes the site needs %d bytes and has %d, its nodes are %v, the stripes lack %v, and the jobs are %v",
					need, site.Capacity, site.States, s.StripesByMissing, fixture.WaitingJobs(s))
			}
			c.Verify(c.Clients)
		})
}
