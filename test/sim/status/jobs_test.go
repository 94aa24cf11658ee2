package status_test

import (
	"fmt"
	"path/filepath"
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
		if err := operator.PauseJob(t.Context(), "backups", true); !strings.Contains(fmt.Sprint(err), "backup, certificates") {
			t.Errorf("a wrong name gives %v", err)
		}
		backupsOf := func(gateway int) []string {
			files, _ := filepath.Glob(filepath.Join(c.Processes("gateway", "a")[gateway].Dir, "backups", "regrow-*"))
			return files
		}
		time.Sleep(5 * time.Second)
		c.Must(operator.PauseJob(t.Context(), "backup", true))
		time.Sleep(20 * time.Second)
		if s := c.Status(); s.Backup.AgeSeconds < 18 || !fixture.Warns(s, report.JobPaused) || len(backupsOf(0)) == 0 || len(backupsOf(1)) > 0 {
			t.Fatalf("the latest is %+v, the problems are %+v, and the second gateway has %v", s.Backup, s.Problems, backupsOf(1))
		}

		c.Lab("kill", "a-gateway1")
		c.Must(operator.PauseJob(t.Context(), "backup", false))
		time.Sleep(10 * time.Second)
		if s := c.Status(); s.ShardsOf("backup")[0].Owner != "a-gateway2" || fixture.Warns(s, report.JobPaused) || len(backupsOf(1)) == 0 {
			t.Errorf("the jobs are %+v, and the second gateway has %v", s.Jobs, backupsOf(1))
		}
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
