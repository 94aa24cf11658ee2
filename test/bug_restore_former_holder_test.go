package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Nodes went off, one site's at a time, and their slots were rebuilt on others. More has been deleted since than written, so
// their old disks list more stripes than the slots' real holders do. They are started for a restore, as it demands. No
// failure is outstanding, and the cluster map is sound.
func TestARestoreIsNotMisledByFormerHolders(t *testing.T) {
	bug.Known(t, "restore_former_holder")
	t.Parallel()
	for name, wipe := range map[string]bool{"they return empty": true, "they return as they were": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 8 --racks-per-site 8 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
				ctx := t.Context()
				write := func(prefix string, n int) (objects []load.Object) {
					for i := range n {
						objects = append(objects, load.Object{Key: fmt.Sprint(prefix, i), Seed: 1, Size: 200e3})
					}
					c.Must(c.Clients.PutAll(ctx, objects, labtest.Batch).Err())
					return objects
				}
				old := write("old-", 100)
				var former []string
				for _, site := range c.Sites {
					off := c.Nodes(site)[:4]
					c.Lab("kill", off...)
					c.AwaitState("dead", off...)
					c.Healed()
					former = append(former, off...)
				}
				c.Must(c.Clients.DeleteAll(ctx, old, labtest.Batch).Err())
				time.Sleep(30 * time.Second) // in which they are freed
				kept := write("new-", 20)
				c.Healed()

				eraseMembers(c, "catalog")
				c.AwaitFence("catalog1")
				if _, err := c.Try("restore", "--no-backup"); err == nil {
					t.Fatal("the restore did not ask for the silent nodes")
				}
				if wipe {
					c.Lab("destroy", former...)
				}
				c.Lab("start", former...)
				time.Sleep(5 * time.Second)
				r := restoreMetadata(c, "--no-backup")
				var lost int
				var example error
				for _, o := range kept {
					if err := settledRead(t, c, c.Clients[0], o); err != nil {
						lost, example = lost+1, err
					}
				}
				if lost > 0 {
					t.Errorf("%d of %d acknowledged objects are gone (%v), after a restore with doubts %q and %d partial stripes", lost, len(kept), example, r.Doubts, r.Partial)
				}
			})
		})
	}
}
