package replay_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// loseChanges takes a backup before them, loses the ledgers, their log and some other disks after them, and loads it.
func loseChanges(t *testing.T, c *labtest.Cluster, changes func(), others ...string) {
	backup, lost := filepath.Join(t.TempDir(), "backup"), append(ledgers(c), others...)
	c.Run("backup", backup)
	changes()
	c.Lab("destroy", ledgers(c)...)
	fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
	c.Lab("destroy", lost...)
	c.Lab("start", lost...)
	time.Sleep(20 * time.Second)
	_, err := fixture.LoadBackup(t, c, backup)
	c.Must(err)
}

func surveyOf(t *testing.T, c *labtest.Cluster) (survey *archive.Survey) {
	withMetadata(t, c, func(cluster recovery.Cluster) (err error) {
		survey, err = cluster.Survey(t.Context())
		return err
	})
	return survey
}

func sentUpload(t *testing.T, c *labtest.Cluster, key string) *load.Upload {
	u, err := c.Clients[0].StartUpload(t.Context(), load.Object{Key: key, Seed: 1, Size: 100e3})
	c.Must(err)
	c.Must(u.SendParts(t.Context(), 100e3))
	return u
}

func TestABackupThatFollowsNoLogDropsErasedPartsAndPassesTheOldHistory(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --reclaim-after 2s", func(t *testing.T, c *labtest.Cluster) {
		u := sentUpload(t, c, "aborted")
		var old *archive.Survey
		loseChanges(t, c, func() {
			c.Must(u.Abort(t.Context()))
			time.Sleep(30 * time.Second)
			old = surveyOf(t, c)
		})
		fixture.RestoreMetadata(c)
		if root := surveyOf(t, c).Of.Root; root < old.Claimed+1<<32 {
			t.Errorf("the log begins in epoch %d, which a ledger on its old disk may have passed from %d", root, old.Claimed)
		}
		time.Sleep(20 * time.Second)
		if err := u.Complete(t.Context()); load.StatusOf(err) != 400 {
			t.Errorf("an upload whose part was erased gets %v", err)
		}
	})
}

func TestASearchFindsAnObjectWhoseUploadIsOpenAgain(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --reclaim-after 2s --abandon-after 20s --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		u := sentUpload(t, c, "completed")
		loseChanges(t, c, func() { c.Must(u.Complete(t.Context())) })
		time.Sleep(20 * time.Second)
		for _, want := range []int{1, 0} {
			if r := fixture.RestoreMetadata(c, "--lost-objects"); r.SetAside != want {
				t.Fatalf("the search gives %+v, want %d set aside", r, want)
			}
		}
		c.Must(u.Abort(t.Context()))
		time.Sleep(30 * time.Second) // for the healers, who must leave its part alone
		fixture.WantSetAside(t, c, load.Object{Key: "completed", Seed: 1, Size: 100e3})
	})
}

func TestABackupFollowsPacksThatASiteOnNewDisksLacks(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 20s --reclaim-after 2s --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		objects := fixture.PutEach(t, c, "tile", 64)
		loseChanges(t, c, func() { time.Sleep(time.Minute) }, c.Nodes(c.Sites[3])...)
		time.Sleep(30 * time.Second)
		for _, o := range objects {
			c.Must(c.Clients[0].Get(t.Context(), o))
		}
	})
}

func TestABackupKeepsAnObjectApartFromItsCopyThatWasSetAside(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --reclaim-after 2s --abandon-after 20s --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		u := sentUpload(t, c, "twice")
		loseChanges(t, c, func() { c.Must(u.Complete(t.Context())) })
		time.Sleep(20 * time.Second)
		fixture.RestoreMetadata(c, "--lost-objects")
		c.Must(u.Complete(t.Context()))
		loseChanges(t, c, func() {})
		time.Sleep(20 * time.Second)

		aside := fixture.ClientOf(c, catalog.AsideBucket, load.Credentials{})
		defer aside.Close()
		keys, err := aside.List(t.Context(), "")
		if err != nil || len(keys) != 1 {
			t.Fatalf("set aside are %v: %v", keys, err)
		}
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.ConfirmBucket(t.Context(), catalog.AsideBucket) })
		c.Must(aside.Delete(t.Context(), keys[0]))
		time.Sleep(30 * time.Second) // for the healers
		c.Must(c.Clients[0].Get(t.Context(), load.Object{Key: "twice", Seed: 1, Size: 100e3}))
	})
}
