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

// Sites free a deleted object one after another, and a large cluster always has some nodes that do not answer. Neither puts
// any data in doubt, so neither may leave the operator with no way on but to accept its loss.
func TestThreeSilentNodesAndAHalfFreedObjectStopNoRestore(t *testing.T) {
	bug.Known(t, "dead_nodes_stop_a_restore")
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --dead-after 1h --reclaim-after 5s", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(30e6, load.Sizes{Large: 300e3}) // so that every volume holds some
		deleted := objects[0]
		c.Stored = slices.DeleteFunc(c.Stored, func(o load.Object) bool { return o.Key == deleted.Key })
		backup := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		rollBack := c.CopyGroup("catalog1")

		// Freeing takes the word of two sites, so the others lose their healers only once the delete is confirmed.
		used := labtest.Site(c.Healed(), "a").Used
		c.Eventually("deleted", func() error { return c.Clients[0].Delete(t.Context(), deleted.Key) })
		late := labtest.Names(slices.Concat(c.Processes("healer", "b"), c.Processes("healer", "c"), c.Processes("healer", "d")))
		c.Lab("kill", late...)
		c.Await("site a has freed it", func(s *report.Status) bool { return labtest.Site(s, "a").Used < used })

		c.Lab("kill", c.Nodes("b")[:3]...)
		rollBack()
		c.Lab("start", late...)
		c.AwaitFence("catalog1")
		if _, err := c.Try("restore", backup); err != nil {
			t.Fatalf("three nodes are down, of the ten that may be, and the archive stays closed: %v", err)
		}
		time.Sleep(10 * time.Second)
		c.Verify(c.Clients)
	})
}
