package traffic_test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Profile local heals a rack with no link, so nothing but the site's own limit can hold it back.
func TestRepairInsideASiteIsPausedAndLimited(t *testing.T) {
	const limit = 500e3
	labtest.Simulate(t, "--profile local", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(960e6, labtest.Images)
		site := c.Sites[1]
		c.Run("repair", "pause")
		if s := c.Await("a warning", func(s *report.Status) bool { return fixture.WarnsOf(s, "repair-paused", site) }); !s.Healthy {
			t.Error("a pause alone makes the cluster unhealthy")
		}
		c.Lab("destroy", c.Rack(site, 0)...)
		c.AwaitState("dead", c.Rack(site, 0)...)
		fixture.ReplaceLeader(c, site)
		time.Sleep(10 * time.Second)
		if r := c.Status().Repair; r.RebuiltBytes > 0 || r.RemainingBytes == 0 || r.LimitedBy != "paused" || r.SecondsLeft > 0 {
			t.Fatalf("while paused, repair is %+v", r)
		}

		c.Run("repair", "limit", "500kB", "--site", site)
		c.Run("repair", "resume")
		c.Await("repair under the limit", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 2*limit })
		before, began := c.Status(), time.Now()
		time.Sleep(48 * time.Second) // one fragment takes 4 s of the limit, and shows all at once
		after := c.Status()
		share := float64(after.Repair.RebuiltBytes-before.Repair.RebuiltBytes) / time.Since(began).Seconds() / limit
		fixture.AtMost(t, "repair's share of its limit", share, 1.2)
		fixture.AtMost(t, "the share that it left unused", 1-share, 0.2)
		least := float64(after.Repair.RemainingBytes) / limit
		fixture.AtMost(t, "the time left, over what the limit needs", after.Repair.SecondsLeft/least, 1.5)
		if after.Repair.SecondsLeft < 0.99*least || !strings.Contains(after.Repair.LimitedBy, "limit set") ||
			!fixture.WarnsOf(after, "repair-limited", site) || fixture.WarnsOf(after, "repair-limited", c.Sites[0]) || fixture.WarnsOf(after, "repair-paused", site) {
			t.Errorf("under a limit, repair is %+v, and the problems are %+v", after.Repair, after.Problems)
		}

		// With another site out, what the rack held has too little margin to wait.
		c.Run("repair", "pause")
		c.Lab("cut", c.Sites[3])
		c.Await("the rack rebuilt although repair is paused", func(s *report.Status) bool {
			// A few bytes of the log may lie on that rack too. Their whole copies have margin enough, and rightly wait.
			onlyThatSite := s.StripesByMissing[12] == int64(len(c.Stored))
			return labtest.Site(s, site).Reachable && onlyThatSite && s.Repair.RemainingBytes < 4096
		})
		c.Lab("join", c.Sites[3])
		c.Await("every object whole although repair is paused", func(s *report.Status) bool { return s.StripesByMissing[0] == int64(len(c.Stored)) })
		c.Run("repair", "resume") // for those bytes of the log
		c.Healed()
		c.Verify(c.Clients)
	})
}

// A disk that was erased counts as lost until the cluster has healed, in whichever site it is. One site has only empty
// disks and another has two, which is all that a stripe survives. So a pause may not hold repair back.
func TestAPauseGivesWayToEmptyDisksInTwoSites(t *testing.T) {
	labtest.Simulate(t, "--gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, labtest.Mixed)
		c.Healed()
		c.Run("repair", "pause")
		c.Await("the pause", func(s *report.Status) bool {
			return fixture.WarnsOf(s, "repair-paused", "a") && fixture.WarnsOf(s, "repair-paused", "b")
		})
		fixture.SwapDisks(t, c, c.Nodes("b")...)
		fixture.SwapDisks(t, c, c.Rack("a", 0)...)

		s, safe := fixture.StatusWithin(c, 2*time.Minute, func(s *report.Status) bool {
			margin, _ := monitor.LowestMargin(s)
			return margin >= 2
		})
		if !safe {
			t.Fatalf("after two minutes the stripes' margins are %v, %d bytes were rebuilt, the jobs are %v, and the least margin of any is %d",
				s.StripesByMargin, s.Repair.RebuiltBytes, fixture.WaitingJobs(s), s.Repair.Queue[0].Margin)
		}
	})
}
