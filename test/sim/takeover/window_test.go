package takeover_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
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
		shares := loseSiteWithWindow(c, "e")
		time.Sleep(80 * time.Second)
		if n := volume.CountIn(c.Map().Volumes, id(c, "e")); n != shares {
			t.Errorf("%d of %d shares are left", n, shares)
		}
	})
}
