package replay_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/migrate"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func eraseLedgersAndLog(t *testing.T, c *labtest.Cluster) {
	c.Lab("destroy", ledgers(c)...)
	time.Sleep(time.Second) // for any segment that is under way
	fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
	c.Lab("start", ledgers(c)...)
	time.Sleep(20 * time.Second)
}

// loadAndWrite loses the catalog, loads a backup, stores some keys, and gives the revision of the last. An event's sequencer is
// its change's revision.
func loadAndWrite(t *testing.T, c *labtest.Cluster, backup string, keys ...string) (revision int64) {
	eraseLedgersAndLog(t, c)
	_, err := fixture.LoadBackup(t, c, backup)
	c.Must(err)
	for _, key := range keys {
		c.Eventually("an object is stored", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: key, Size: 10}) })
	}
	fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
		o, err := cat.Lookup(t.Context(), labtest.Bucket, keys[len(keys)-1])
		c.Must(err)
		revision = o.Revision
		return nil
	})
	return revision
}

func TestRevisionsRiseWhenOneBackupIsLoadedTwice(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		backup := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		first := loadAndWrite(t, c, backup, "a", "b", "c", "d", "e", "f", "g", "h", "k")
		if second := loadAndWrite(t, c, backup, "k"); second <= first {
			t.Errorf("revision %x follows %x", second, first)
		}
	})
}

func TestRevisionsRiseWhenAnOlderBackupFollowsANewer(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		older, newer := filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
		c.Run("backup", older)
		first := loadAndWrite(t, c, older, "a")
		c.Run("backup", newer)
		second := loadAndWrite(t, c, newer, "k")
		if third := loadAndWrite(t, c, older, "k"); second <= first || third <= second {
			t.Errorf("the revisions are %x, %x and %x", first, second, third)
		}
	})
}

func TestALoadThatStalledUndoesNothingThatFollowedAnother(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		later := load.Object{Key: "later", Seed: 1, Size: 10}
		c.Run("backup", backup)
		eraseLedgersAndLog(t, c)

		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		stall := func(step string, _, _ int) {
			if step == "storing the first checkpoint" {
				_, err := fixture.LoadBackup(t, c, backup)
				c.Must(err)
				c.Eventually("an object is stored", func() error { return client.Put(ctx, later) })
			}
		}
		_, err = migrate.Run(ctx, operator, migrate.Options{Backup: backup, AcceptLoss: true, Dir: filepath.Join(t.TempDir(), "late"), Progress: stall})
		if !strings.Contains(fmt.Sprint(err), "nothing was given up") {
			t.Errorf("the late run gives %v", err)
		}
		fixture.EraseMembers(c, "catalog")
		c.Must(fixture.SettledRead(t, c, client, later))
	})
}

func TestABackupIsLoadedAlthoughTheMapIsLostWithTheHoldersOfTheLog(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int64{"nodes hold its object": 2 << 20, "no node holds anything": 0} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, roomy+" --fragments-per-site 4", func(t *testing.T, c *labtest.Cluster) {
				backup, kept := filepath.Join(t.TempDir(), "backup"), load.Object{Key: "kept", Seed: 1, Size: size}
				c.Must(c.Clients[0].Put(t.Context(), kept))
				c.Healed()
				c.Run("backup", backup)
				c.Lab("destroy", ledgers(c)...)
				time.Sleep(time.Second) // for any segment that is under way
				holders := holdersOfTheEnd(t, c)
				fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
				c.Lab("destroy", holders...)
				fixture.EraseMembers(c, "map")
				c.Lab("start", append(holders, ledgers(c)...)...)
				time.Sleep(10 * time.Second)
				_, err := fixture.LoadBackup(t, c, backup)
				c.Must(err)
				c.Eventually("it is listed", func() error {
					keys, err := c.Clients[0].List(t.Context(), kept.Key)
					if err == nil && len(keys) != 1 {
						err = fmt.Errorf("the bucket lists %v", keys)
					}
					return err
				})
			})
		})
	}
}
