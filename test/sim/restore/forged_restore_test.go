package restore_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const threeCopiers = fixture.TinySites + " --rtt 0 --node-memory 512MB --reclaim-after 1s"

// firstCopier has the first copy of the first object.
func firstCopier(t *testing.T, c *labtest.Cluster, file *topology.Cluster) *topology.Process {
	v := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
	return file.Node(v.Nodes[v.Index(0)*v.Width()])
}

// One node changes its own copies of small objects. A restore must not take their hashes from those.
func TestOneNodesForgedCopiesBecomeNoObjectsInARestore(t *testing.T) {
	labtest.Simulate(t, threeCopiers, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 30)
		_, file := fixture.Stolen(c, "admin")
		spoilt := fixture.SpoilOwnCopies(t, c, firstCopier(t, c, file))
		fixture.LoseRecords(t, c, "kept/", false)
		fixture.RestoreMetadata(c, "--lost-objects")
		var wrong, failing int
		for _, o := range c.Stored {
			if errors.Is(fixture.SettledRead(t, c, c.Clients[0], o), load.ErrWrong) {
				wrong++
			}
			if fixture.SettledRead(t, c, c.Clients[1], o) != nil {
				failing++
			}
		}
		if wrong+failing > 0 {
			t.Errorf("one node changed %d copies. After the restore, %d whole objects are read with wrong bytes in its site, and %d cannot be read in another",
				spoilt, wrong, failing)
		}
	})
}

// misplacings forge where a volume lies.
var misplacings = map[string]func(*testing.T, *labtest.Cluster, *volume.Volume){
	"nodes": fixture.ForgeRotation,
	"sites": func(t *testing.T, c *labtest.Cluster, v *volume.Volume) {
		forged := *v
		forged.Sites, forged.Nodes = slices.Concat(v.Sites[1:], v.Sites[:1]), slices.Concat(v.Nodes[v.Width():], v.Nodes[:v.Width()])
		forged.Epoch++
		fixture.ForgeVolume(t, c, &forged)
	},
}

// A thief forges where the volumes lie. The operator then restores.
func TestARestoreGivesUpNoObjectOnAForgedVolumesWord(t *testing.T) {
	t.Parallel()
	for name, forge := range misplacings {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(2e6, load.Sizes{Large: 300e3})
				fixture.PutSmall(t, c, "small", 5)
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...) // so that nothing is put right meanwhile
				for _, v := range c.Map().Volumes {
					forge(t, c, v)
				}
				if _, err := c.Try("restore", "--no-backup"); err == nil || !strings.Contains(err.Error(), "--group map") {
					t.Fatalf("the restore gives %v", err)
				}
				fixture.RestoreMetadata(c, "--no-backup", "--group", "map")
				c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
				c.Healed()
				c.Verify(c.Clients)
			})
		})
	}
}

// No record names the objects, and the log that does lies in volumes that are forged too.
func TestAForgedVolumeHidesNothingFromARestoreOfAnErasedCatalog(t *testing.T) {
	t.Parallel()
	for name, forge := range misplacings {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				fixture.PutSmall(t, c, "scene", 5)
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
				c.Lab("kill", labtest.Names(c.Processes("ledger", ""))...)
				for _, v := range c.Map().Volumes {
					forge(t, c, v)
				}
				fixture.EraseMembers(c, "catalog")
				if _, err := c.Try("restore", "--no-backup"); err == nil || !strings.Contains(err.Error(), "--group map") {
					t.Fatalf("the restore gives %v", err)
				}
				fixture.RestoreMetadata(c, "--no-backup", "--group", "map")
				c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
				c.Healed()
				c.Verify(c.Clients)
			})
		})
	}
}

// Repair is kept from running, and clients write to the forged volumes.
func TestARestoreGivesUpNoObjectOfAForgedVolumeThatWasWrittenTo(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		kept := fixture.PutSmall(t, c, "kept", 1)[0]
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		volumes := c.Map().Volumes
		for _, v := range volumes {
			fixture.ForgeRotation(t, c, v)
		}
		for range 60 { // each volume has its turn
			_ = c.Clients[0].Put(t.Context(), load.Object{Key: "later", Size: 10})
			time.Sleep(time.Second)
		}
		if _, err := c.Try("restore", "--no-backup"); err != nil {
			return // it has stopped, and given nothing up
		}
		for _, v := range volumes {
			v.Epoch += 2
			fixture.ForgeVolume(t, c, v)
		}
		c.Must(fixture.SettledRead(t, c, c.Clients[0], kept))
	})
}

// The same, but nobody puts the map right: the healers must find the objects.
func TestObjectsThatOnlyFormerHoldersHaveOutlastARestore(t *testing.T) {
	t.Parallel()
	for name, erased := range map[string]bool{"the catalog is sound": false, "it is erased": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, deleted := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
				fixture.PutSmall(t, c, "kept", 2)
				c.Must(errors.Join(client.Put(ctx, deleted), client.Delete(ctx, deleted.Key)))
				healers := labtest.Names(c.Processes("healer", ""))
				c.Lab("kill", healers...)
				for _, v := range c.Map().Volumes {
					fixture.ForgeRotation(t, c, v)
				}
				for range 60 { // each volume has its turn
					_ = client.Put(ctx, load.Object{Key: "later", Size: 10})
					time.Sleep(time.Second)
				}
				if erased {
					fixture.EraseMembers(c, "catalog")
				}
				fixture.RestoreMetadata(c, "--no-backup")
				c.Lab("start", healers...)
				for _, o := range c.Stored {
					c.Must(fixture.SettledRead(t, c, client, o))
				}
				if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object gives %v", err)
				}
			})
		})
	}
}
