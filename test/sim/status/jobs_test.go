package status_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestABackgroundJobIsPausedEverywhereAndOutlivesItsGateway(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --gateways-per-site 2", func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		if err := operator.PauseJob(t.Context(), "checks", true); !strings.Contains(fmt.Sprint(err), "certificates, check") {
			t.Errorf("a wrong name gives %v", err)
		}
		c.Must(operator.PauseJob(t.Context(), "check", true))
		time.Sleep(90 * time.Second) // until its last progress is saved
		paused := c.Status().ShardsOf("check")
		fixture.PutSmall(t, c, "scene", 1)
		time.Sleep(90 * time.Second)
		same := func(a, b report.Shard) bool { return a.Finished == b.Finished }
		if s := c.Status(); !slices.EqualFunc(s.ShardsOf("check"), paused, same) || !fixture.Warns(s, report.JobPaused) {
			t.Fatalf("the job was %+v and is %+v, and the problems are %+v", paused, s.ShardsOf("check"), s.Problems)
		}

		c.Lab("kill", "a-gateway1")
		c.Must(operator.PauseJob(t.Context(), "check", false))
		c.Await("the second gateway goes on", func(s *report.Status) bool {
			now := s.ShardsOf("check")
			return len(now) > 0 && now[0].Owner == "a-gateway2" && now[0].Finished > paused[0].Finished && !fixture.Warns(s, report.JobPaused)
		})
	})
}

// Until a healer has told it otherwise, a gateway takes every node to be up. Restating would tear its stripes.
func TestBackgroundJobsLeaveNothingToRepairAfterAFullStop(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 1m --abandon-after 1h --dead-after 1m", func(t *testing.T, c *labtest.Cluster) {
		of := func(role, site string) []string { return labtest.Names(c.Processes(role, site)) }
		c.Lab("kill", slices.Concat(of("gateway", ""), of("healer", ""), of("node", ""))...)
		time.Sleep(2 * time.Minute)
		c.Lab("start", slices.Concat(of("gateway", ""), of("node", "a"), of("node", "b"), of("node", "c"))...)
		time.Sleep(2 * time.Second)
		c.Lab("start", slices.Concat(of("node", "d"), of("healer", ""))...)
		time.Sleep(30 * time.Second)
		if s := c.Healed(); s.Repair.RebuiltBytes > 0 {
			t.Errorf("repair counts %+v", s.Repair.Totals)
		}
	})
}
