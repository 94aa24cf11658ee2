package takeover_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func loseSiteWithWindow(c *labtest.Cluster, part string) (shares int) {
	c.Fill(10e6, labtest.Mixed)
	c.Healed()
	shares = volume.CountIn(c.Map().Volumes, id(c, "e"))
	c.Run("maintenance", part, "--for", "24h")
	c.Lab("destroy", "e")
	return shares
}

func TestOneNodesMaintenanceDoesNotExcuseItsLostSite(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites+" --dead-after 1s", func(t *testing.T, c *labtest.Cluster) {
		loseSiteWithWindow(c, c.Nodes("e")[0])
		awaitVacated(c, "e")
		c.Verify(c.At("a", "b"))
	})
}

func TestASiteInMaintenanceIsNotRebuilt(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites+" --dead-after 1s", func(t *testing.T, c *labtest.Cluster) {
		c.Run("repair", "pause") // or a share may leave while the site is still up, only to even the sites out
		shares := loseSiteWithWindow(c, "e")
		c.Run("repair", "resume")
		time.Sleep(80 * time.Second)
		if n := volume.CountIn(c.Map().Volumes, id(c, "e")); n != shares {
			t.Errorf("%d of %d shares are left", n, shares)
		}
	})
}

func TestADrainingSiteInMaintenanceIsNotRebuilt(t *testing.T) {
	t.Parallel()
	for name, underWay := range map[string]bool{"before its moves": false, "during its moves": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(12e6, load.Sizes{Large: 1.5e6})
				if underWay {
					fixture.SetBudget(c, 20e3)
				} else {
					c.Run("repair", "pause")
				}
				drain(c, "e")
				time.Sleep(3 * time.Second)
				c.Run("maintenance", "e", "--for", "24h")
				c.Lab("kill", "e")
				fixture.SetBudget(c, 0)
				c.Run("repair", "resume")
				time.Sleep(6 * fixture.DeadAfter)
				s := c.Status()
				if left := volume.CountIn(c.Map().Volumes, id(c, "e")); left == 0 || s.Repair.RebuiltBytes > s.Repair.RebuiltLogBytes {
					t.Errorf("%d shares are left, after this repair: %+v", left, s.Repair.Totals)
				}
				c.Lab("start", "e")
				awaitVacated(c, "e")
				c.Verify(c.At("a", "b"))
			})
		})
	}
}
