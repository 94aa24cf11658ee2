package outage_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestLosingAGatewayDoesNotCutItsSiteOff(t *testing.T) {
	labtest.Simulate(t, "--profile mbr --gateways-per-site 2", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, labtest.Mixed)
		var victims []string
		var survivors load.Clients
		for i, site := range c.Sites {
			victims = append(victims, c.Processes("gateway", site)[i%2].Name)
			survivors = append(survivors, c.At(site)[1-i%2])
		}
		traffic := c.Load(survivors)
		time.Sleep(time.Second)
		c.Lab("kill", victims...)
		c.FillAt(survivors, 50e6, labtest.Mixed)
		c.Lab("destroy", c.Nodes(c.Sites[1])[0]) // its repair needs all three other sites
		s := c.Healed()
		traffic.StopClean()
		c.Verify(survivors)
		if s.ThreeSiteBytes > 0 {
			t.Errorf("%d bytes were stored as if a site were out", s.ThreeSiteBytes)
		}
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(s.Repair.Totals, s.Repair.CrossSiteBytes), 1.05+0.02)
	})
}
