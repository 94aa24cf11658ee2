package replay_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// loseAllOfTheLog leaves ledgers that run on empty disks, and nodes that have none of their files.
func loseAllOfTheLog(t *testing.T, c *labtest.Cluster) {
	c.Lab("destroy", ledgers(c)...)
	fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
	c.Lab("start", ledgers(c)...)
}

// fallBackOnABackup takes one, loses the ledgers and their log, and loads it.
func fallBackOnABackup(t *testing.T, c *labtest.Cluster, meanwhile func()) {
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	loseAllOfTheLog(t, c)
	meanwhile()
	time.Sleep(20 * time.Second)
	_, err := fixture.LoadBackup(t, c, backup)
	c.Must(err)
}

func TestABackupsSmallObjectsArePacked(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 20s", func(t *testing.T, c *labtest.Cluster) {
		objects := fixture.PutEach(t, c, "tile", 64)
		copied := c.Healed().CopiedBytes
		fallBackOnABackup(t, c, func() {})
		time.Sleep(2 * time.Minute)
		if left := c.Status().CopiedBytes; 2*left >= copied {
			t.Errorf("%d of %d bytes are still whole copies", left, copied)
		}
		for _, o := range objects {
			c.Must(c.Clients[0].Get(t.Context(), o))
		}
	})
}

func TestObjectsFromAfterALoadedBackupAreErasedOnlyOnAnOperatorsWord(t *testing.T) {
	labtest.Simulate(t, tiny+" --reclaim-after 1s --abandon-after 5s --audit-every 10s --grace-period 10s", func(t *testing.T, c *labtest.Cluster) {
		backup := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		c.Stored = fixture.PutEach(t, c, "later", 1)
		ref := fixture.StoredStripes(t, c)[0]
		fragments := func() int { return fixture.FragmentsOf(t, c, ref, c.Map().Volumes[ref.Volume]) }
		stored := fragments()
		loseAllOfTheLog(t, c)
		time.Sleep(20 * time.Second)
		_, err := fixture.LoadBackup(t, c, backup)
		c.Must(err)
		time.Sleep(time.Minute)
		if left, s := fragments(), c.Status(); left != stored || !fixture.Warns(s, report.UnreferencedObjects) {
			t.Fatalf("%d of %d fragments are left, and the status says %v", left, stored, s.Problems)
		}
		c.Run("reclaim", "resume")
		c.Await("it is erased", func(*report.Status) bool { return fragments() == 0 })
	})
}

func TestALimitOutlivesTheMapAndTheLogInABackup(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		fixture.PutEach(t, c, "tile", 1)
		c.Run("repair", "limit", "50MB")
		fallBackOnABackup(t, c, func() { fixture.EraseMembers(c, "") })
		time.Sleep(time.Minute)
		if site := c.Status().Sites[0]; site.RepairLimit != 50e6 {
			t.Errorf("site a reports: %t, with a limit of %d", site.Reachable, site.RepairLimit)
		}
	})
}

// The operator tries a restore first, which rebuilds the map and then finds no log.
func TestRepairWaitsForTheSettingsAndThenHasTheBackupsPause(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		fixture.PutEach(t, c, "tile", 1)
		c.Run("repair", "pause", "--site", "b")
		fallBackOnABackup(t, c, func() {
			fixture.EraseMembers(c, "")
			time.Sleep(20 * time.Second)
			if _, err := c.Try("restore"); err == nil {
				t.Fatal("a restore needed no log")
			}
			c.Await("site b is paused without the ledgers", func(s *report.Status) bool { return s.Sites[1].RepairPaused })
		})
		c.Await("site b alone is paused", fixture.EverySite(func(s report.Site) bool { return s.RepairPaused == (s.Name == "b") }))
	})
}

func TestABackupLeavesTheSettingsOfAMapThatSurvived(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		fixture.PutEach(t, c, "tile", 1)
		c.Run("repair", "limit", "50MB")
		fallBackOnABackup(t, c, func() { c.Run("repair", "limit", "70MB") })
		time.Sleep(time.Minute)
		if limit := c.Status().Sites[0].RepairLimit; limit != 70e6 {
			t.Errorf("the limit is %d", limit)
		}
	})
}
