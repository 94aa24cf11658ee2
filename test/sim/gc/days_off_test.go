package gc_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestDeletesThatNoHealerHasReadOutlastTwoDaysSwitchedOff(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 30s", func(t *testing.T, c *labtest.Cluster) {
		used := func(s *report.Status) int64 { return fixture.UsedBy(s, c.Nodes("a")...) }
		objects := c.Fill(12e6, load.Sizes{Large: 2e6})
		full := used(c.Status())
		for _, o := range objects {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		gateways, healers := labtest.Names(c.Processes("gateway", "")), labtest.Names(c.Processes("healer", ""))
		c.Lab("kill", append(gateways, healers...)...)
		c.Must(c.Sim.Skew(48*time.Hour, append(gateways, healers...)...))
		c.Lab("start", gateways...)
		time.Sleep(30 * time.Second)
		c.Lab("start", healers...)
		started := time.Now()
		c.Await("the room is back", func(s *report.Status) bool { return s.Healthy && used(s) < full/4 })
		fixture.AtMost(t, "seconds until then, where quarantine would take minutes", time.Since(started).Seconds(), 30)
	})
}
