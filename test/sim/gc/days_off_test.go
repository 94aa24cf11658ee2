package gc_test

import (
	"slices"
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

// What is written while a site is out lies on the other three. Only one of those may be among the two quickest, and its word frees nothing.
func TestDeletesThatTwoSitesHaveNotReadRaiseNoAlarmTwoDaysLater(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 30s --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		usedAt := func(s *report.Status, site string) int64 { return fixture.UsedBy(s, c.Nodes(site)...) }
		operator, err := c.Admin()
		c.Must(err)
		c.Must(operator.PauseJob(t.Context(), "recode", true))
		operator.Close()
		c.Lab("cut", "b")
		objects := c.FillAt(c.At("a"), 12e6, load.Sizes{Large: 2e6})
		c.Lab("join", "b")
		c.Await("site b is back", func(s *report.Status) bool { return usedAt(s, "b") > 0 })
		full := c.Status()
		late := labtest.Names(slices.Concat(c.Processes("healer", "c"), c.Processes("healer", "d")))
		c.Lab("kill", late...)
		for _, o := range objects {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		freed := func(s *report.Status, sites ...string) bool {
			return !slices.ContainsFunc(sites, func(site string) bool { return usedAt(s, site) > usedAt(full, site)/4 })
		}
		c.Await("site a has freed them", func(s *report.Status) bool { return freed(s, "a") })
		time.Sleep(30 * time.Second) // in which the healers save their places in the log
		c.Must(c.Sim.Skew(48*time.Hour, c.Sites...))
		c.Lab("restart", labtest.Names(c.Processes("gateway", ""))...) // which then prune at once
		time.Sleep(30 * time.Second)
		c.Lab("start", late...)
		c.Await("the room is back", func(s *report.Status) bool {
			if fixture.Warns(s, report.UnreferencedObjects) {
				t.Fatalf("deleted objects are called lost: %q", s.Check.Unreferenced)
			}
			return s.Healthy && freed(s, "c", "d")
		})
	})
}
