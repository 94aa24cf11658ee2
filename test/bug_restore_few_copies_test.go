package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Fewer disks are lost than the ten that data survives, along with the catalog, and are replaced by empty ones. An empty
// disk has not freed anything, so it is no evidence that a small object, or a multipart object's trace, was deleted.
func TestARestoreBringsBackSmallObjectsFromTheCopiesThatAreLeft(t *testing.T) {
	bug.Known(t, "restore_few_copies")
	t.Parallel()
	small := load.Object{Key: "small", Seed: 1, Size: 3000}
	for name, k := range map[string]struct {
		object load.Object
		disks  int
	}{
		"a small object, 6 disks":     {small, 6},
		"a small object, 7 disks":     {small, 7},
		"a multipart object, 7 disks": {load.Object{Key: "multipart", Seed: 1, Size: 9e6, Parts: load.Together}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				c.Run("backup", backup)
				c.Must(client.Put(ctx, k.object))
				lost := holdersOfCopies(t, c, k.object.Key)[:k.disks]
				c.Lab("destroy", lost...)
				time.Sleep(5 * time.Second)
				c.Must(client.Get(ctx, k.object)) // it has survived the disks

				eraseMembers(c, "catalog")
				c.Lab("start", lost...)
				r := restoreMetadata(c, backup)
				if err := settledRead(t, c, client, k.object); err != nil {
					t.Errorf("the acknowledged object gives %v, after a restore with doubts %q, %d set aside and %d open uploads", err, r.Doubts, r.SetAside, r.Uploads)
				}
			})
		})
	}
}
