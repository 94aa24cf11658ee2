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

// The deletes are acknowledged in the time that the group loses, and their space has not been freed yet.
func TestARestoreKeepsDeletedWhatWasDeletedInTheLostTime(t *testing.T) {
	bug.Known(t, "deletes_return")
	t.Parallel()
	// Each marks the start of the lost time, and gives what loses it and restores the group.
	for name, mark := range map[string]func(*testing.T, *labtest.Cluster) (loseAndRestore func()){
		"a group that has gone back": func(_ *testing.T, c *labtest.Cluster) func() {
			rollBack := c.CopyGroup("catalog1")
			return func() {
				rollBack()
				c.AwaitFence("catalog1")
				restoreMetadata(c, "--no-backup")
			}
		},
		"an erased group": func(t *testing.T, c *labtest.Cluster) func() {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("backup", backup)
			return func() {
				eraseMembers(c, "catalog1")
				c.AwaitFence("catalog1")
				restoreMetadata(c, backup)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				ctx, client := t.Context(), c.Clients[0]
				earlier, later := load.Object{Key: "written-earlier", Size: 1e6}, load.Object{Key: "written-in-the-lost-time", Size: 3000}
				putSmall(t, c, "kept", 5)
				c.Must(client.Put(ctx, earlier))

				loseAndRestore := mark(t, c)
				c.Must(client.Put(ctx, later))
				c.Must(client.Delete(ctx, earlier.Key))
				c.Must(client.Delete(ctx, later.Key))
				time.Sleep(10 * time.Second)
				loseAndRestore()

				for _, o := range []load.Object{earlier, later} {
					if err := settledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
						t.Errorf("%s was deleted, and is back: a read gives %v", o.Key, err)
					}
				}
				c.Verify(c.Clients)
			})
		})
	}
}
