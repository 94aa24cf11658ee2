package test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site burns down, and its new nodes arrive in two deliveries. The first is too small for the data, and fills up.
// Once the second is there, the site has twice the room that it needs.
func TestALostSiteHealsOnNodesThatArriveInTwoDeliveries(t *testing.T) {
	bug.Known(t, "full_target_is_kept")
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
			if s, healthy := statusWithin(c, 3*time.Minute, func(s *report.Status) bool { return s.Healthy }); !healthy {
				site := labtest.Site(s, "d")
				t.Fatalf("after three minutes the site needs %d bytes and has %d, its nodes are %v, the stripes lack %v, and the jobs are %v",
					need, site.Capacity, site.States, s.StripesByMissing, waitingJobs(s))
			}
			c.Verify(c.Clients)
		})
}
