package restore_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The map is restored while a site's nodes are off, and nothing says which of them has which slot. They return with every byte.
func TestASiteThatWasOffDuringARestoreIsNotRebuilt(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(8e6, load.Sizes{Large: 1e6})
		c.Lab("kill", c.Nodes("d")...)
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Lab("start", c.Nodes("d")...)
		time.Sleep(time.Minute)
		c.Verify(c.Clients)
		if r := c.Status().Repair; r.CrossSiteBytes > 0 {
			t.Errorf("no fragment was lost, yet repair sent %d bytes between sites", r.CrossSiteBytes)
		}
	})
}

// They return one by one, and the healers change meanwhile. Their fragments then count again.
func TestASiteThatReturnsSlowlyAfterARestoreGetsItsSlotsBack(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(4e6, load.Sizes{Large: 1e6})
		c.Fill(40e3, load.Sizes{Large: 4e3})
		c.Lab("kill", c.Nodes("d")...)
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c, "--no-backup")
		for i, node := range c.Nodes("d") {
			c.Lab("start", node)
			time.Sleep(3 * time.Second)
			if healers := labtest.Names(c.Processes("healer", "d")); i == 2 {
				c.Lab("kill", healers...)
				c.Lab("start", healers...)
			}
		}
		s := c.Healed()
		if s.Repair.CrossSiteBytes > 0 {
			t.Errorf("no fragment was lost, yet repair sent %d bytes between sites", s.Repair.CrossSiteBytes)
		}
		c.VerifyAtTolerance("b")
	})
}
