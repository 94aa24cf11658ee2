package takeover_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The donor and the taker are both sound, and the share has only to be copied.
func TestAShareMovesWhileAnotherSiteIsOut(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "coded", Size: 1.5e6}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		v := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
		donor, out := c.Sites[v.Sites[0]], c.Sites[v.Sites[1]]
		c.Run("repair", "pause")
		drain(c, donor)
		time.Sleep(3 * time.Second)
		c.Lab("kill", out)
		time.Sleep(10 * time.Second)
		c.Run("repair", "resume")
		time.Sleep(time.Minute)
		if c.Map().Volumes[v.ID].Touches(id(c, donor)) {
			t.Errorf("site %s still has its share a minute later", donor)
		}

		c.Lab("start", out)
		awaitVacated(c, donor)
		c.Healed()
		c.Lab("destroy", c.Nodes(donor)...)
		c.VerifyAtTolerance(out)
	})
}

func TestNewLeadersDoNotBeginTheWaitForALostSiteAgain(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites+" --dead-after 1s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(6e6, load.Sizes{Large: 1.5e6})
		c.Healed()
		c.Lab("destroy", "e")
		for range 2 {
			time.Sleep(25 * time.Second)
			for _, site := range c.Sites[:4] {
				c.Lab("restart", labtest.Names(c.Processes("healer", site))...)
			}
		}
		time.Sleep(25 * time.Second)
		if n := volume.CountIn(c.Map().Volumes, id(c, "e")); n > 0 {
			t.Errorf("the site has %d shares after 75 times dead_after", n)
		}
	})
}
