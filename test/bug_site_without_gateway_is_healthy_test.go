package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site that has no gateway counts as out: nothing can read its fragments, or repair from them.
func TestASiteWithoutAGatewayCountsAsOutInTheStatus(t *testing.T) {
	bug.Known(t, "site_without_gateway_is_healthy")
	labtest.Simulate(t, idlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(20e6, smallFiles)
		c.Healed()

		c.Lab("kill", labtest.Names(c.Processes("gateway", "d"))...)
		time.Sleep(30 * time.Second)
		s := c.Status()
		if margin, _ := monitor.LowestMargin(s); s.Healthy || margin > 2 {
			t.Errorf("with one site out the status says %q: healthy is %t, the margins are %v, and the problems %v",
				monitor.Judge(s).Headline, s.Healthy, s.StripesByMargin, s.Problems)
		}

		c.Lab("kill", labtest.Names(c.Processes("gateway", "c"))...)
		time.Sleep(30 * time.Second)
		read := c.At("a").GetAll(t.Context(), objects, labtest.Batch).Summary()
		if s = c.Status(); s.Healthy {
			t.Errorf("with two sites out %d of %d reads fail, and yet healthy is true, the margins are %v, and the problems %v",
				read.Failed, read.Requests, s.StripesByMargin, s.Problems)
		}
	})
}
