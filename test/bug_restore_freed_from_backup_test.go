package test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A small object is deleted and freed while one of its twelve nodes is off. That node is started for the restore, as the
// guide says. Its one copy may be set aside, but the key stays deleted, also if the backup still has it.
func TestARestoreLeavesAFreedSmallObjectDeleted(t *testing.T) {
	bug.Known(t, "restore_freed_from_backup")
	t.Parallel()
	for name, inBackup := range map[string]bool{"written after the backup": false, "written before the backup": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallAndEager, func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				putSmall(t, c, "kept", 5)
				c.Run("backup", backup)
				deleted := load.Object{Key: "deleted", Seed: 1, Size: 3000}
				if c.Must(client.Put(ctx, deleted)); inBackup {
					c.Run("backup", backup)
				}
				holder := holdersOfCopies(t, c, deleted.Key)[0]
				c.Lab("kill", holder)
				c.AwaitState("dead", holder)
				c.Healed()
				c.Must(client.Delete(ctx, deleted.Key))
				time.Sleep(time.Minute) // in which it is freed

				eraseMembers(c, "catalog")
				c.AwaitFence("catalog1")
				c.Lab("start", holder)
				time.Sleep(5 * time.Second)
				r := restoreMetadata(c, backup)
				if err := settledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted and freed object is back: a read gives %v, and %d versions were set aside", err, r.SetAside)
				}
			})
		})
	}
}
