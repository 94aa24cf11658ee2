package takeover_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestOnlyMaintenanceOfAllOfALostSiteHoldsItsRebuildBack(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites+" --dead-after 1s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		c.Healed()
		shares := volume.CountIn(c.Map().Volumes, id(c, "e"))
		c.Run("maintenance", c.Nodes("e")[0], "--for", "7d")
		c.Run("maintenance", "e", "--for", "1h")
		c.Lab("destroy", "e")
		time.Sleep(80 * time.Second)
		if n := volume.CountIn(c.Map().Volumes, id(c, "e")); n != shares {
			t.Errorf("%d of %d shares are left in a site that is in maintenance", n, shares)
		}
		c.Run("maintenance", "e", "--end")
		awaitVacated(c, "e")
		c.Verify(c.At("a", "b"))
	})
}
