package pack_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// throughAnOutage has some objects written and packed on three sites, and then moved to four. It gives one of them.
func throughAnOutage(t *testing.T, c *labtest.Cluster, beforePacking func()) load.Object {
	c.Lab("cut", c.Sites[3])
	c.Await("three sites", func(s *report.Status) bool { return s.WriteSites == 3 })
	time.Sleep(10 * time.Second)
	var o load.Object
	var at stripe.ID
	moved := func() error {
		was := at
		if at = recordOf(t, c, o).Extents[0].Stripe; at == was {
			return fmt.Errorf("it is still in %v", at)
		}
		return nil
	}
	unpacked(c, func() {
		o = put(t, c, "lost", 1, 20e3, alone)[0]
		put(t, c, "other", 80, 20e3, together)
		c.Must(moved())
		beforePacking()
	})
	c.Eventually("packed", moved)
	unpacked(c, func() {
		c.Lab("join", c.Sites[3])
		c.Eventually("recoded", moved)
	})
	return o
}

func recordOf(t *testing.T, c *labtest.Cluster, o load.Object) (record *catalog.Object) {
	fixture.EditCatalog(c, func(all *catalog.Catalog) (err error) {
		record, err = all.Lookup(t.Context(), labtest.Bucket, o.Key)
		return err
	})
	return record
}

// A write-once bucket still has the original and the first pack.
func TestAnObjectThatWasCopiedTwiceComesBackOnce(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" "+racing, func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket)
		o := throughAnOutage(t, c, func() {})
		had := recordOf(t, c, o)
		fixture.LoseRecords(t, c, "lost", true)
		time.Sleep(25 * time.Second) // a search leaves a recent write alone
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.FromFragments != 1 || r.SetAside > 0 {
			t.Errorf("the search gives %+v", r)
		}
		if has := recordOf(t, c, o); has.Extents[0] != had.Extents[0] || !has.Modified.Equal(had.Modified) {
			t.Errorf("it is back as %+v, and was %+v", has, had)
		}
		c.Verify(c.Clients)
	})
}

func TestABackupsRecordsFollowAPackToFourSites(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --pack-after 1s --reclaim-after 2s --grace-period 24h", func(t *testing.T, c *labtest.Cluster) {
		backup, ledgers := filepath.Join(t.TempDir(), "backup"), labtest.Names(c.Processes("ledger", ""))
		throughAnOutage(t, c, func() { c.Run("backup", backup) })
		c.Await("the earlier stripes erased", func(s *report.Status) bool { return s.Healthy && s.ThreeSiteBytes == 0 })
		c.Lab("destroy", ledgers...)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
		c.Lab("start", ledgers...)
		time.Sleep(20 * time.Second)
		_, err := fixture.LoadBackup(t, c, backup)
		c.Must(err)
		time.Sleep(30 * time.Second) // for the healers, who must leave the copies alone
		c.Verify(c.Clients)
	})
}
