package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// rebuildSite holds a site's rebuild to promise 5, and calls meanwhile once it is well under way. By then its batches have
// fetched more than a gateway keeps for a second try.
func rebuildSite(t *testing.T, meanwhile func(*labtest.Cluster)) {
	labtest.Simulate(t, smallSites+" --sites 3 --gateways-per-site 1 --gateway-memory 2GiB", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(128e6, load.Sizes{Large: 8e6})
		fixture.SetBudget(c, 15e6)
		keepsPromise5(t, c, 0, func() {
			fixture.SwapDisks(t, c, c.Nodes("a")...)
			c.Await("repair under way", func(s *report.Status) bool { return s.Repair.CrossSiteBytes > 300e3 })
			time.Sleep(1500 * time.Millisecond)
			meanwhile(c)
		})
	})
}

func TestASitesRebuildKeepsToItsPlanUnderANewLeader(t *testing.T) {
	rebuildSite(t, func(c *labtest.Cluster) { fixture.ReplaceLeader(c, "a") })
}

func TestASitesRebuildKeepsToItsPlanUnderOneLeader(t *testing.T) {
	rebuildSite(t, func(*labtest.Cluster) {})
}
