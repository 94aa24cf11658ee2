package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/meta/metatest"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// withJob is a status in which no site's job has failed.
func withJob(sites ...string) report.Status {
	job := report.BackgroundJob{Name: JobName}
	for _, site := range sites {
		job.Shards = append(job.Shards, report.Shard{Name: site})
	}
	return report.Status{Jobs: []report.BackgroundJob{job}}
}

// An attempt that never ends, as on a hung mount, or that takes its gateway down, records no failure. The status must
// warn of the backups that were missed all the same, whoever else has taken one since.
func TestASiteWhoseBackupsHaveStoppedIsWarnedOf(t *testing.T) {
	const day = 24 * time.Hour
	for name, ages := range map[string]map[string]time.Duration{
		"all have stopped": {"a": 30 * day, "b": 30 * day, "c": 30 * day},
		"one has stopped":  {"a": time.Hour, "b": 30 * day, "c": time.Hour},
		"all have stopped, and an operator has taken one": {"a": 30 * day, "b": 30 * day, "c": 30 * day, "": time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			file := &topology.Cluster{Sites: []*topology.Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Backups: topology.Backups{Every: day, Keep: 7}}
			c := Source{File: file, Map: metatest.Start(t)}
			for site, age := range ages {
				err := note(t.Context(), clustermap.SharedRecords(c.Map), site, func(last *taken) { last.Began = time.Now().Add(-age) })
				if err != nil {
					t.Fatal(err)
				}
			}
			status := withJob("a", "b", "c")
			if err := (Schedule{Cluster: func() Source { return c }, Now: time.Now}).Report(t.Context(), &status); err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(status.Problems, func(p report.Problem) bool { return p.Kind == report.NoRecentBackup }) {
				t.Error("site b has missed 29 backups in a row, and the status has no warning")
			}
		})
	}
}

func TestASiteThatNeverTakesABackupIsWarnedOfInTime(t *testing.T) {
	const day = 24 * time.Hour
	c := Source{File: &topology.Cluster{Sites: []*topology.Site{{Name: "a"}}, Backups: topology.Backups{Every: day}}, Map: metatest.Start(t)}
	for age, want := range map[time.Duration]int{time.Hour: 0, 4 * day: 1} {
		must(0, note(t.Context(), clustermap.SharedRecords(c.Map), "a", func(last *taken) { last.Due = time.Now().Add(-age) }))
		status := withJob("a")
		must(0, Schedule{Cluster: func() Source { return c }, Now: time.Now}.Report(t.Context(), &status))
		if len(status.Problems) != want {
			t.Errorf("after %v: %+v", age, status.Problems)
		}
	}
}

func TestOnlyOldScheduledBackupsAreDeleted(t *testing.T) {
	dir := t.TempDir()
	day := func(n int) string { return epoch.AddDate(0, 0, n).Format(backupName) }
	for _, name := range []string{day(1), day(2), day(3), day(9), "." + day(4) + ".123", "mine.backup"} {
		must(0, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	must(0, prune(dir, topology.Backups{Every: 24 * time.Hour, Keep: 2}, day(2)))
	if left := must(filepath.Glob(filepath.Join(dir, "*"))); len(left) != 3 || filepath.Base(left[1]) != day(2) || filepath.Base(left[2]) != day(9) {
		t.Errorf("%v are left", left)
	}
}

func TestExtraBackupsDoNotPushOutEarlierDays(t *testing.T) {
	dir := t.TempDir()
	hour := func(n time.Duration) string { return filepath.Join(dir, epoch.Add(n*time.Hour).Format(backupName)) }
	for _, n := range []time.Duration{1, 25, 49, 50, 51} {
		must(0, os.WriteFile(hour(n), nil, 0o600))
	}
	must(0, prune(dir, topology.Backups{Every: 24 * time.Hour, Keep: 3}, filepath.Base(hour(51))))
	if left := must(filepath.Glob(filepath.Join(dir, "*"))); !slices.Equal(left, []string{hour(1), hour(25), hour(51)}) {
		t.Errorf("%v are left", left)
	}
}

func TestAGatewayHandsOutNothingButFinishedBackups(t *testing.T) {
	s := Schedule{Cluster: func() Source { return Source{File: new(topology.Cluster)} }, Dir: t.TempDir()}
	must(0, os.Mkdir(s.folder(), 0o700))
	own := epoch.Format(backupName)
	for _, name := range []string{own, "." + own + ".123", "../" + own, "other"} {
		must(0, os.WriteFile(filepath.Join(s.folder(), name), []byte("text"), 0o600))
		if _, err := s.read(t.Context(), &protocol.ReadBackupRequest{Name: name}); (err == nil) != (name == own) {
			t.Errorf("%s gives %v", name, err)
		}
	}
	if names := *must(s.list(t.Context(), nil)); !slices.Equal(names, []string{own}) {
		t.Errorf("it lists %v", names)
	}
}
