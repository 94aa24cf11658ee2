package restore_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The twelve holders of a volume start on empty folders, as if their disks were not mounted, and all the metadata is lost.
// No node is silent. Or one is, and the other eleven have taken other data by then.
func TestARestoreStopsForAVolumeWhoseDisksAreAllAway(t *testing.T) {
	t.Parallel()
	for name, refilled := range map[string]bool{"on empty disks": false, "on disks with other data": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 14 --racks-per-site 7 --gateways-per-site 1 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
				o := load.Object{Key: "small", Seed: 1, Size: 3000}
				c.Must(c.Clients[0].Put(t.Context(), o))
				time.Sleep(5 * time.Second)
				holders := holdersOfCopies(t, c, o.Key)
				away := slices.DeleteFunc(c.Processes("node", ""), func(n labtest.Process) bool { return !slices.Contains(holders, n.Name) })
				swap := func(aside, back string) {
					c.Lab("kill", holders...)
					for _, n := range away {
						c.Must(os.Rename(n.Dir, n.Dir+aside))
						if back != "" {
							c.Must(os.Rename(n.Dir+back, n.Dir))
						}
					}
				}
				swap(".own", "")
				if refilled {
					c.Lab("start", holders[1:]...)
					time.Sleep(10 * time.Second)
					for i := range 30 {
						_ = c.Clients[0].Put(t.Context(), load.Object{Key: "later", Seed: uint64(i), Size: 2e6}) // the log may be among what is away
					}
					fixture.EraseMembers(c, "")
				} else {
					fixture.EraseMembers(c, "")
					c.Lab("start", holders...)
				}
				time.Sleep(5 * time.Second)
				if out, err := c.Try("restore"); err == nil || !strings.Contains(err.Error(), holders[1]) {
					t.Fatalf("with %v away, the restore gives %s, %v", holders, out, err)
				}
				if refilled {
					return
				}
				swap(".empty", ".own")
				c.Lab("start", holders...)
				time.Sleep(5 * time.Second)
				fixture.RestoreMetadata(c)
				c.Must(fixture.SettledRead(t, c, c.Clients[0], o))
			})
		})
	}
}

// Three nodes in every site died, one after the other, and were rebuilt elsewhere. They hide nothing.
func TestNodesThatWereRebuiltElsewhereStopNoRestore(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 16 --racks-per-site 8 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, labtest.Mixed)
		for _, site := range []string{"a", "b", "c", "d"} {
			dead := c.Nodes(site)[:3]
			c.Lab("destroy", dead...)
			c.AwaitState("dead", dead...)
			c.Healed()
		}
		time.Sleep(10 * time.Second)
		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c)
		time.Sleep(10 * time.Second)
		c.Verify(c.Clients)
	})
}

// Nine disks are lost with all the metadata, so that only one site shows a volume of copies.
func TestAVolumeThatOneSiteShowsStopsNoRestore(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "small", Seed: 1, Size: 3000}
		c.Must(c.Clients[0].Put(t.Context(), o))
		time.Sleep(5 * time.Second)
		lost := holdersOfCopies(t, c, o.Key)[:9]
		c.Lab("destroy", lost...)
		fixture.EraseMembers(c, "")
		c.Lab("start", lost[1:]...)
		time.Sleep(5 * time.Second)
		fixture.RestoreMetadata(c)
		c.Must(fixture.SettledRead(t, c, c.Clients[0], o))
	})
}

// A volume holds only a dead stripe, which waits to be erased, so a site on new disks heals without it. Then another site is lost.
func TestADeadStripeThatRepairSkippedStopsNoRestore(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 14 --racks-per-site 7 --gateways-per-site 1 --reclaim-after 2s --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		fixture.PutEach(t, c, "kept", 1)
		o := load.Object{Key: "scene", Size: 9e6}
		upload, err := client.StartUpload(ctx, o)
		c.Must(err)
		c.Must(upload.SendParts(ctx, o.Size))
		c.Must(upload.Abort(ctx))
		time.Sleep(12 * time.Second)
		c.Lab("destroy", c.Nodes("b")...)
		c.Lab("start", c.Nodes("b")...)
		time.Sleep(6 * time.Second)
		c.Healed()
		time.Sleep(time.Second)
		c.Lab("kill", c.Nodes("a")...)
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c)
		time.Sleep(10 * time.Second)
		c.Verify(c.At("b", "c", "d"))
	})
}
