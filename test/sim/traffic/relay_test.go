package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With four fragments and two parities in a site, three sites send four each to rebuild six.
const (
	smallSites  = "--nodes-per-site 8 --fragments-per-site 4 --scrub-rate 0 --audit-every 1000h"
	perByte     = 3 * 4 / 6.0
	relayBudget = 400e3
)

// eraseSiteA fills the cluster, and returns once site a is being rebuilt on empty disks.
func eraseSiteA(c *labtest.Cluster, bytes int64) {
	c.Fill(bytes, load.Sizes{Large: 1e6})
	fixture.SetBudget(c, relayBudget)
	c.Lab("destroy", c.Nodes("a")...)
	c.Lab("start", c.Nodes("a")...)
	c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
}

func healedSoon(t *testing.T, c *labtest.Cluster, mostPerByte float64) {
	repair := c.Healed().Repair.Totals
	fixture.AtMost(t, "cross-site bytes per byte rebuilt", fixture.PerRebuilt(repair, repair.CrossSiteBytes), mostPerByte)
	c.VerifyAtTolerance("a")
}

// repairOn gives what the gateways have counted as repair, by sender and receiver, as in "ba".
func repairOn(c *labtest.Cluster) map[string]float64 {
	links := make(map[string]float64)
	for _, l := range c.Status().Links {
		links[l.From+l.To] = float64(l.RepairBytes)
	}
	return links
}

func TestASiteIsRebuiltOverNineLinks(t *testing.T) {
	const budget = 1e6
	labtest.Simulate(t, "--scrub-rate 0 --audit-every 1000h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(400e6, load.Sizes{Large: 2e6})
		fixture.SetBudget(c, budget)
		gauge := c.Gauge()
		before, began := c.Meter(), time.Now()
		var readings []labtest.Reading
		var s *report.Status
		metered := gauge.Measure(func() {
			c.Lab("destroy", c.Nodes("a")...)
			c.Lab("start", c.Nodes("a")...)
			s = c.Await("healthy", func(s *report.Status) bool {
				readings = append(readings, c.Meter())
				return s.Healthy && s.Repair.RebuiltBytes > 0
			})
		})
		rebuilt, took := float64(s.Repair.RebuiltBytes), time.Since(began).Seconds()
		fixture.AtMost(t, "time, beside the least that the three links into the site would take", took/(2.5*rebuilt/(3*budget)), 1/2.5)
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", metered/rebuilt, 2.5*1.02)
		fixture.AtMost(t, "repair's share of its budget in the busiest 5 s", fixture.Busiest(t, readings)/budget, 1.05)
		counted := repairOn(c)
		for i, l := range c.Meter().Links {
			uncounted := float64(l.Bytes-before.Links[i].Bytes) - counted[l.From+l.To]
			if uncounted < 0 || uncounted > 0.1*budget*took {
				t.Errorf("%s to %s carried %.0f bytes more than the %.0f that were counted there", l.From, l.To, uncounted, counted[l.From+l.To])
			}
		}
		c.VerifyAtTolerance("a")
	})
}

func TestARelayIsNotUsedWhereItCostsMore(t *testing.T) {
	labtest.Simulate(t, smallSites+" --link-price b:c=0.03", func(t *testing.T, c *labtest.Cluster) {
		eraseSiteA(c, 60e6)
		repair, links := c.Healed().Repair.Totals, repairOn(c)
		if links["bc"]+links["cb"] > 0 || links["bd"] == 0 || links["cd"] == 0 {
			t.Errorf("only d can relay at no extra cost, and the links carried %v", links)
		}
		fixture.AtMost(t, "dollars a GB", float64(repair.CrossSiteCost)/float64(repair.CrossSiteBytes), 0.02001)
	})
}

func TestAThrottledLinkHoldsUpNoSitesRebuild(t *testing.T) {
	t.Parallel()
	for _, link := range [][2]string{{"b", "a"}, {"b", "c"}} {
		t.Run(link[0]+" to "+link[1], func(t *testing.T) {
			labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(60e6, load.Sizes{Large: 1e6})
				fixture.SetBudget(c, relayBudget)
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				c.Must(operator.SetBudget(t.Context(), link[0], link[1], relayBudget/20))
				began := time.Now()
				c.Lab("destroy", c.Nodes("a")...)
				c.Lab("start", c.Nodes("a")...)
				s := c.Await("healthy", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltBytes > 0 })
				direct := perByte * float64(s.Repair.RebuiltBytes) / (3 * relayBudget)
				fixture.AtMost(t, "time, beside that of three unthrottled links", time.Since(began).Seconds()/direct, 0.75)
				healedSoon(t, c, 1.05*perByte)
			})
		})
	}
}

// What was on its way to a relay is lost with it, which is at most one step of each batch.
func TestARelayThatDiesStopsNoJob(t *testing.T) {
	labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
		eraseSiteA(c, 120e6)
		for _, site := range c.Sites[1:] {
			time.Sleep(3 * time.Second)
			c.Lab("kill", c.Processes("gateway", site)[0].Name)
			time.Sleep(2 * time.Second)
			c.Lab("start", c.Processes("gateway", site)[0].Name)
		}
		if c.Status().Healthy {
			t.Fatal("repair ended before the faults did")
		}
		healedSoon(t, c, 1.05*perByte)
		if stops := c.Logged("a repair stops"); stops > 0 {
			t.Errorf("%d jobs were stopped", stops)
		}
	})
}

func TestASiteIsRebuiltWhileTwoSurvivorsDoNotReachEachOther(t *testing.T) {
	labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
		eraseSiteA(c, 120e6)
		time.Sleep(3 * time.Second)
		cut := func(on bool) {
			c.Sim.Network.SetCut(1, 2, on)
			c.Sim.Network.SetCut(2, 1, on)
		}
		cut(true)
		c.Await("site a rebuilt", func(s *report.Status) bool { return s.Repair.RebuiltFragments >= int64(6*len(c.Stored)) })
		cut(false)
		healedSoon(t, c, 1.05*perByte)
	})
}

// Reads between the survivors now share their links with repair, whose budget is more than they leave.
func readBesideRelays(t *testing.T, judge func(t *testing.T, quiet, healing load.Summary)) {
	labtest.Simulate(t, smallSites+" --link 40Mbit", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(400e6, load.Sizes{Large: 4e6})
		fixture.SetBudget(c, fixture.Standstill)
		c.Lab("destroy", c.Nodes("a")...)
		c.Lab("start", c.Nodes("a")...)
		reads := func() load.Summary {
			traffic := c.At(c.Sites[1:]...).Start(t.Context(), load.Mix{Seed: 1, ReadRate: 60, Objects: c.Stored, Range: load.Span{Min: 128 << 10, Max: 256 << 10}})
			time.Sleep(8 * time.Second)
			record := traffic.Stop()
			c.Must(record.Err())
			return record.Summary()
		}
		quiet := reads()
		fixture.SetBudget(c, 2.5e6)
		c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
		healing := reads()
		if s := c.Status(); s.Healthy || repairOn(c)["bc"] == 0 {
			t.Fatal("the reads met no relay's traffic")
		}
		t.Logf("p99 went from %.0f ms to %.0f", quiet.P99, healing.P99)
		judge(t, quiet, healing)
	})
}

func TestClientsKeepTheirRateBesideARelaysSums(t *testing.T) {
	readBesideRelays(t, func(t *testing.T, quiet, healing load.Summary) {
		fixture.AtMost(t, "the time until the last read ended, likewise", healing.Seconds/quiet.Seconds, 1.05)
	})
}

func TestClientsGoBeforeARelaysSums(t *testing.T) {
	readBesideRelays(t, func(t *testing.T, quiet, healing load.Summary) {
		fixture.AtMost(t, "the median read, beside that before repair", healing.P50/quiet.P50, 1.5)
	})
}
