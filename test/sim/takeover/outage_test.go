package takeover_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Only one site loses its disks. The draining one is just away.
func TestADrainingSiteThatIsAwayForAWhileLosesNoObject(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(15e6, load.Sizes{Large: 1.5e6})
		c.Healed()
		c.Run("repair", "pause")
		drain(c, "e")
		time.Sleep(3 * time.Second)
		c.Lab("kill", "e")
		c.Lab("destroy", c.Nodes("b")...)
		c.Lab("start", c.Nodes("b")...)
		c.Run("repair", "resume")
		time.Sleep(time.Minute)
		c.Lab("start", "e")
		time.Sleep(time.Minute)
		c.Verify(c.At("a"))
	})
}

func TestADonorsRepairThatATakeoverEndsLeavesNoSlot(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(40e6, load.Sizes{Large: 300e3})
		c.Healed()
		c.Run("repair", "limit", "200kB")
		c.Run("repair", "limit", "20kB", "--site", "e")
		c.Lab("destroy", c.Nodes("e")[0])
		c.Await("its repair has begun", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
		drain(c, "e")
		for _, site := range c.Sites[:4] {
			c.Run("repair", "limit", "0", "--site", site)
		}
		awaitVacated(c, "e")
		time.Sleep(20 * time.Second)
		if n := c.Logged("quarantining a slot"); n > 0 {
			t.Errorf("%d slots are in quarantine", n)
		}
	})
}

func TestASiteThatStaysAfterAllKeepsNoneOfItsFormerShares(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(30e6, load.Sizes{Large: 1.5e6})
		c.Healed()
		away := c.Nodes("e")[0]
		c.Lab("kill", away)
		drain(c, "e")
		awaitVacated(c, "e")
		before := c.Status().Repair.TakenBytes
		c.Must(c.Sim.SetSiteState("e", topology.Active))
		c.Await("the site is filled again", func(s *report.Status) bool { return s.Repair.TakenBytes > before+3e6 && moved(s) })
		c.Lab("start", away)
		time.Sleep(30 * time.Second)
		if n := c.Logged("the record may be forged"); n > 0 {
			t.Fatalf("%d slots are kept", n)
		}
		held(c, "e")
	})
}
