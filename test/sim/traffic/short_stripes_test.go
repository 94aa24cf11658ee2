package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// quarters put the bytes of labtest.Images into four times as many stripes, and so into more batches and volumes.
var quarters = load.Sizes{Large: 15e6}

// The tests of images, with the same limits.
func TestRepairOfShortStripes(t *testing.T) {
	t.Parallel()
	run := func(name, flags string, body func(*testing.T, *labtest.Cluster)) {
		t.Run(name, func(t *testing.T) { labtest.Simulate(t, flags, body) })
	}
	run("budget", "--profile mbr", func(t *testing.T, c *labtest.Cluster) { fixture.ChangeBudget(t, c, quarters) })
	run("stall", "--profile rs", func(t *testing.T, c *labtest.Cluster) { fixture.StallGateway(t, c, quarters) })
	for profile := range optimums {
		run("node/"+profile, "--profile "+profile, func(t *testing.T, c *labtest.Cluster) { meterProfile(t, c, profile, quarters) })
	}
	for _, profile := range []string{"mbr", "local"} {
		for _, scenario := range []string{"rack", "random"} {
			run(scenario+"/"+profile, "--profile "+profile+" --nodes-per-site 24", func(t *testing.T, c *labtest.Cluster) {
				fixture.LoseSeveral(t, c, profile, scenario, quarters)
			})
		}
	}
}

// A fragment of these takes 1 s of the limit, so 20 s are enough to judge the rate, and a burst at the start would show.
func TestRepairKeepsToItsLimitFromTheMomentItResumes(t *testing.T) {
	const limit = 500e3
	labtest.Simulate(t, "--profile local", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(960e6, quarters)
		site := c.Sites[1]
		c.Run("repair", "pause")
		c.Run("repair", "limit", "500kB", "--site", site)
		c.Await("both in force", func(s *report.Status) bool {
			return fixture.WarnsOf(s, "repair-paused", site) && fixture.WarnsOf(s, "repair-limited", site)
		})
		c.Lab("destroy", c.Rack(site, 0)...)
		c.AwaitState("dead", c.Rack(site, 0)...)
		time.Sleep(10 * time.Second) // in which it must not save the limit up

		rebuilt, began := c.Status().Repair.RebuiltBytes, time.Now()
		c.Run("repair", "resume")
		for range 2 {
			time.Sleep(20 * time.Second)
			now := c.Status().Repair.RebuiltBytes
			share := float64(now-rebuilt) / time.Since(began).Seconds() / limit
			fixture.AtMost(t, "repair's share of its limit", share, 1.2)
			fixture.AtMost(t, "the share that it left unused", 1-share, 0.2)
			rebuilt, began = now, time.Now()
		}
	})
}
