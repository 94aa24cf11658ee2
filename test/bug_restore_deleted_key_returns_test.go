package test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A gateway dies between storing an object and committing it. The client writes the object again, and later deletes it.
// The group knows of both, and loses only what came minutes afterwards.
func TestARestoreKeepsAKeyDeletedThatItsGroupKnowsAsDeleted(t *testing.T) {
	bug.Known(t, "restore_deleted_key_returns")
	t.Parallel()
	for name, restore := range map[string]func(*testing.T, *labtest.Cluster){
		"a sound group": func(_ *testing.T, c *labtest.Cluster) { restoreMetadata(c, "--no-backup", "--group", "catalog1") },
		"a group that has gone back": func(t *testing.T, c *labtest.Cluster) {
			rollBack := c.CopyGroup("catalog1")
			putSmall(t, c, "lost", 5)
			rollBack()
			c.AwaitFence("catalog1")
			restoreMetadata(c, "--no-backup")
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallAndSlowToFree+" --grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, o := t.Context(), c.At("b")[0], load.Object{Key: "withdrawn", Seed: 1, Size: 100e3}
				finish := putHeldAtItsEnd(t, c.At("a")[0], o, nil)
				members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog1") })
				c.Lab("kill", members...)
				answer := make(chan error, 1)
				go func() { answer <- finish() }()
				time.Sleep(time.Second) // it is stored, and waits to commit
				c.Lab("kill", "a-gateway1")
				<-answer
				c.Lab("start", append(members, "a-gateway1")...)
				c.Eventually("the second attempt", func() error { return client.Put(ctx, o) })
				c.Must(client.Delete(ctx, o.Key))
				time.Sleep(2 * time.Minute) // twice abandon_after

				restore(t, c)
				if err := settledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object is back: a read gives %v", err)
				}
			})
		})
	}
}
