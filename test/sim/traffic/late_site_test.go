package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Every sum needs the late site, so there is no way round it. But its delay need not be paid for each step.
func TestASiteIsRebuiltBesideALateOneInThriceTheTime(t *testing.T) {
	rebuild := func(lateBy string) (took time.Duration) {
		t.Run(lateBy, func(t *testing.T) {
			labtest.Simulate(t, "--scrub-rate 0 --audit-every 1000h", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(216e6, load.Sizes{Large: 9e6})
				fixture.SetBudget(c, 2e6)
				c.Lab("slow", "c", "--by", lateBy)
				time.Sleep(10 * time.Second)
				began := time.Now()
				c.Lab("destroy", c.Nodes("a")...)
				c.Lab("start", c.Nodes("a")...)
				c.Await("rebuilt", func(s *report.Status) bool { return float64(s.Repair.RebuiltBytes) > 0.99*0.4*216e6 })
				took = time.Since(began)
				c.Lab("slow", "c", "--by", "0")
				repair := c.Healed().Repair.Totals
				fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(repair, repair.CrossSiteBytes), 2.5*1.02)
				c.VerifyAtTolerance("a")
			})
		})
		return took
	}
	usual, late := rebuild("0"), rebuild("1200ms")
	fixture.AtMost(t, "the time, over that with no late site", late.Seconds()/usual.Seconds(), 3)
}
