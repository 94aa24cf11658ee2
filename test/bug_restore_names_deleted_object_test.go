package test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two sites have freed a deleted multipart object when the catalog goes back. Its parts cannot be decoded any more,
// so the restore rightly leaves it out. But the other two sites still have whole copies of its trace.
func TestAfterARestoreNoDeletedObjectIsCalledLost(t *testing.T) {
	bug.Known(t, "restore_names_deleted_object")
	labtest.Simulate(t, idlesCheaply+" --reclaim-after 5s --abandon-after 10s --audit-every 10s --grace-period 1h --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, load.Sizes{Large: 200e3})
		deleted := load.Object{Key: "deleted", Size: 6e6, Parts: 1}
		c.Must(c.Clients[0].Put(t.Context(), deleted))
		backup := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		rollBack := c.CopyGroup("catalog1")

		before := c.Healed()
		c.Eventually("deleted", func() error { return c.Clients[0].Delete(t.Context(), deleted.Key) })
		late := labtest.Names(slices.Concat(c.Processes("healer", "c"), c.Processes("healer", "d")))
		c.Lab("kill", late...)
		c.Await("two sites have freed it", func(s *report.Status) bool {
			return labtest.Site(s, "a").Used < labtest.Site(before, "a").Used-1e6 && labtest.Site(s, "b").Used < labtest.Site(before, "b").Used-1e6
		})
		rollBack()
		c.Lab("start", late...)
		c.AwaitFence("catalog1")
		c.Run("restore", backup)

		for range 12 {
			time.Sleep(10 * time.Second)
			for _, p := range c.Status().Problems {
				if p.Kind == "unreferenced-objects" {
					t.Fatalf("nothing is missing, and the status says: %s %s", p.Text, p.Action)
				}
			}
		}
		c.Verify(c.Clients)
	})
}
