package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Most of a site's nodes are dead, and stay in the cluster file as docs/operations.md asks. The site has healed on the rest.
func TestSpaceComesBackInASiteThatHasHealedOnFewerThanHalfItsNodes(t *testing.T) {
	bug.Known(t, "dead_majority_stops_freeing")
	labtest.Simulate(t, "--nodes-per-site 14 --racks-per-site 7 --fragments-per-site 4 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(40e6, load.Sizes{Large: 2e6})
		dead := c.Nodes("b")[:8]
		c.Lab("destroy", dead...)
		c.AwaitState("dead", dead...)
		c.Healed()
		replaceLeader(c, "b")
		used := labtest.Site(c.Healed(), "b").Used
		for _, o := range objects {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		s, freed := statusWithin(c, time.Minute, func(s *report.Status) bool { return labtest.Site(s, "b").Used < used/4 })
		if !freed {
			t.Fatalf("a minute after all was deleted, site b uses %d of the %d bytes that it did, and site a %d; healthy is %t, and the problems are %v",
				labtest.Site(s, "b").Used, used, labtest.Site(s, "a").Used, s.Healthy, s.Problems)
		}
	})
}
