package restore_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// No gateway runs to tell the backup the time, and its machine's clock is ahead. Only the earlier kind of backup can be taken so.
func TestABackupFromAClockThatIsAheadHidesNoLaterDelete(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --unfinished-upgrade", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		deleted, gateways := load.Object{Key: "deleted", Size: 3000}, labtest.Names(c.Processes("gateway", ""))
		c.Must(client.Put(ctx, deleted))
		c.Lab("kill", gateways...)
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			cluster.Wall = func() time.Time { return time.Now().Add(2 * time.Hour) }
			_, err := recovery.Backup(ctx, cluster, backup, func(string, int, int) {})
			return err
		}))
		c.Lab("start", gateways...)
		c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}
