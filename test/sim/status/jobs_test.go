package status_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestABackgroundJobIsPausedEverywhereAndOutlivesItsGateway(t *testing.T) {
	labtest.Simulate(t, fixture.FreesVerdictsSoon+" --gateways-per-site 2", func(t *testing.T, c *labtest.Cluster) {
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
