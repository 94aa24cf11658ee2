package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Fewer disks are lost than the ten that data survives, along with the map, and are replaced by empty ones. With nine, a
// volume of copies is left in one site. The catalog is sound and names it, so a restore must keep it, or else stop.
func TestARestoreOfTheMapKeepsAVolumeThatOneSiteHas(t *testing.T) {
	bug.Known(t, "restore_one_site_volume")
	t.Parallel()
	for _, disks := range []int{8, 9} {
		t.Run(fmt.Sprint(disks, " disks"), func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "small", Seed: 1, Size: 3000}
				c.Must(client.Put(ctx, o))
				lost := holdersOfCopies(t, c, o.Key)[:disks]
				c.Lab("destroy", lost...)
				time.Sleep(5 * time.Second)
				c.Must(client.Get(ctx, o)) // it has survived the disks

				eraseMembers(c, "map")
				c.Lab("start", lost...)
				if _, err := c.Try("restore", "--no-backup"); err != nil {
					t.Logf("the restore stopped: %v", err)
					return
				}
				time.Sleep(30 * time.Second)
				if err := client.Get(ctx, o); err != nil {
					t.Errorf("after a restore that succeeded, the acknowledged object gives %v", err)
				}
			})
		})
	}
}
