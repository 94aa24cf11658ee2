package security_test

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Only an etcd of the user's own lets a healer forge these.
func TestARestoreOfTheMapUndoesForgedVolumes(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*testing.T, *labtest.Cluster, *volume.Volume){
		"holders": func(t *testing.T, c *labtest.Cluster, v *volume.Volume) { fixture.ForgeRotation(t, c, v) },
		"shape": func(t *testing.T, c *labtest.Cluster, v *volume.Volume) {
			forged := *v
			forged.Shape.Sites, forged.Sites, forged.Nodes = 3, v.Sites[:3], v.Nodes[:3*v.Width()]
			fixture.ForgeVolume(t, c, &forged)
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = []load.Object{{Key: "kept", Size: 10e6}}
				c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
				was := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
				c.Lab("kill", fixture.GatewaysAndHealers(c)...)
				forge(t, c, was)
				c.Lab("start", labtest.Names(c.Processes("gateway", ""))...)
				fixture.RestoreMetadata(c, "--no-backup", "--group", "map")
				if is := c.Map().Volumes[was.ID]; fmt.Sprint(is.Shape, is.Nodes) != fmt.Sprint(was.Shape, was.Nodes) {
					t.Fatalf("the volume was %+v, and is %+v", was, is)
				}
				c.Eventually("the object", func() error { return c.Clients[1].Get(t.Context(), c.Stored[0]) })
			})
		})
	}
}

func TestAHealerKeepsNoLostObjectFromAnotherSitesRepair(t *testing.T) {
	t.Parallel()
	for name, references := range map[string]bool{"its record is lost": false, "its reference too": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.Eager+" --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "lost/", 1)
				ref := fixture.StoredStripes(t, c)[0]
				fixture.LoseRecords(t, c, "lost/", references)
				thief := fixture.DialAs(c, "a-healer1", 1)
				defer thief.Close()
				_, _, err := catalog.New([]*clientv3.Client{thief}).SettleToErase(t.Context(), []stripe.ID{ref.ID}, time.Time{})
				c.Must(err)
				emptied := c.Holders(ref.Volume, "b")[0]
				c.Lab("destroy", emptied)
				c.Lab("start", emptied)
				time.Sleep(20 * time.Second)
				if v := c.Map().Volumes[ref.Volume]; fixture.FragmentsOf(t, c, ref, v) < len(v.Nodes) {
					t.Errorf("the object has %d of %d fragments", fixture.FragmentsOf(t, c, ref, v), len(v.Nodes))
				}
			})
		})
	}
}
