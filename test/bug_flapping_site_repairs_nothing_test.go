package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site's storage racks lose power for longer than dead_after. As it comes back it fails twice more. A second is enough
// for each of those to count as a death, since the nodes' accounts are still full. One disk does not survive.
// The site is nearly empty, and all its other nodes are back for good.
func TestASiteHealsAfterItsRacksLostPowerThreeTimes(t *testing.T) {
	bug.Known(t, "flapping_site_repairs_nothing")
	const deadAfter = 20 * time.Second
	labtest.Simulate(t, idlesCheaply+" --dead-after "+deadAfter.String(), func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, smallFiles)
		nodes := c.Nodes("b")
		for outage := range 3 {
			c.Healed()
			c.Lab("kill", nodes...)
			c.AwaitState("dead", nodes...)
			if outage == 2 {
				c.Lab("destroy", nodes[0])
				nodes = nodes[1:]
			}
			c.Lab("start", nodes...)
		}
		// With the default dead_after, this is two and a half hours.
		if s, healthy := statusWithin(c, 10*deadAfter, func(s *report.Status) bool { return s.Healthy }); !healthy {
			site := labtest.Site(s, "b")
			t.Fatalf("ten times dead_after later the nodes are %v and use %d of %d bytes, the stripes' margins are %v, and the jobs are %v",
				site.States, site.Used, site.Capacity, s.StripesByMargin, waitingJobs(s))
		}
	})
}
