package restore_test

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Most of a volume's holders were replaced. All that it held is deleted after the backup, and they come back for the restore.
func TestFormerHoldersOfAnEmptiedVolumeMisleadNoRestore(t *testing.T) {
	bug.Known(t, "old_nodes_outlast_deletes")
	t.Parallel()
	for name, groups := range map[string]string{"the catalog is lost": "catalog1", "the map is lost too": ""} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.FreesVerdictsSoon+" --grace-period 10s --nodes-per-site 8 --racks-per-site 8", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, deleted, backup := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 300e3}, filepath.Join(t.TempDir(), "backup")
				c.Must(client.Put(ctx, deleted))
				c.Run("backup", backup)
				var former []string
				for site := range slices.Chunk(holdersOfCopies(t, c, deleted.Key), 4) {
					for _, node := range site[:3] {
						c.Lab("kill", node)
						c.AwaitState("dead", node)
						c.Healed()
					}
					former = append(former, site[:3]...)
				}
				c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })
				now := time.Now()
				c.Await("none of its verdicts", func(*report.Status) bool { return !fixture.KeepsVerdictsBefore(t, c, now, 4) })

				fixture.EraseMembers(c, groups)
				c.Lab("start", former...)
				time.Sleep(5 * time.Second)
				fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object gives %v", err)
				}
			})
		})
	}
}
