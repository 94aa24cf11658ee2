package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A disk that was erased counts as lost until the cluster has healed, in whichever site it is. One site has only empty
// disks and another has two, which is all that a stripe survives. So a pause may not hold repair back.
func TestAPauseGivesWayToEmptyDisksInTwoSites(t *testing.T) {
	bug.Known(t, "margin_ignores_empty_disks_elsewhere")
	labtest.Simulate(t, "--gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, labtest.Mixed)
		c.Healed()
		c.Run("repair", "pause")
		c.Await("the pause", func(s *report.Status) bool {
			return warnsOf(s, "repair-paused", "a") && warnsOf(s, "repair-paused", "b")
		})
		swapDisks(t, c, c.Nodes("b")...)
		swapDisks(t, c, c.Rack("a", 0)...)

		s, safe := statusWithin(c, 2*time.Minute, func(s *report.Status) bool {
			margin, _ := monitor.LowestMargin(s)
			return margin >= 2
		})
		if !safe {
			t.Fatalf("after two minutes the stripes' margins are %v, %d bytes were rebuilt, the jobs are %v, and the least margin of any is %d",
				s.StripesByMargin, s.Repair.RebuiltBytes, waitingJobs(s), s.Repair.Queue[0].Margin)
		}
	})
}
