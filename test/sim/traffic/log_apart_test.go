package traffic_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestRepairCountsTheLogApartFromObjectsOnTheLinks(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4", func(t *testing.T, c *labtest.Cluster) {
		rebuildSite := func(site string) report.Totals {
			before := c.Healed().Repair.Totals
			c.Lab("destroy", c.Nodes(site)...)
			c.Lab("start", c.Nodes(site)...)
			c.Await("repair begins", func(s *report.Status) bool { return s.Repair.RebuiltBytes > before.RebuiltBytes })
			return c.Healed().Repair.Totals.Minus(before)
		}
		if r := rebuildSite("a"); r.CrossSiteLogBytes == 0 || r.CrossSiteLogBytes != r.CrossSiteBytes {
			t.Errorf("with no object stored, repair counts %+v", r)
		}
		c.Fill(4e6, load.Sizes{Large: 1e6})
		r := rebuildSite("a")
		if objects := r.RebuiltBytes - r.RebuiltLogBytes; objects == 0 || r.CrossSiteBytes-r.CrossSiteLogBytes < objects {
			t.Errorf("a whole site's objects must cross the links, but repair counts %+v", r)
		}
	})
}
