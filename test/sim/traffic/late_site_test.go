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
	const stored = 216e6
	labtest.Simulate(t, "--scrub-rate 0 --audit-every 1000h --spares 0", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(stored, load.Sizes{Large: 9e6})
		fixture.SetBudget(c, 2e6)
		rebuild := func(site, lateBy string) time.Duration {
			before := c.Healed().Repair.RebuiltBytes
			c.Lab("slow", "c", "--by", lateBy)
			time.Sleep(10 * time.Second)
			began := time.Now()
			c.Lab("destroy", c.Nodes(site)...)
			c.Lab("start", c.Nodes(site)...)
			c.Await("rebuilt", func(s *report.Status) bool { return float64(s.Repair.RebuiltBytes-before) > 0.99*0.4*stored })
			return time.Since(began)
		}
		usual, late := rebuild("b", "0"), rebuild("a", "1200ms") // not one site twice, whose gateways would still have its pieces
		t.Log(usual, "became", late)
		fixture.AtMost(t, "the time, over that with no late site", late.Seconds()/usual.Seconds(), 3)
		c.Lab("slow", "c", "--by", "0")
		healedSoon(t, c, 2.5*1.02)
	})
}
