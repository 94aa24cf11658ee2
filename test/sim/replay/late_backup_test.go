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

// An event's sequencer is its change's revision.
func TestRevisionsRiseWhenOneBackupIsLoadedTwice(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		backup, client := filepath.Join(t.TempDir(), "backup"), c.Clients[0]
		c.Run("backup", backup)
		var last int64
		for _, keys := range [][]string{{"a", "b", "c", "d", "e", "f", "g", "h", "k"}, {"k"}} {
			eraseLedgersAndLog(t, c)
			_, err := fixture.LoadBackup(t, c, backup)
			c.Must(err)
			for _, key := range keys {
				c.Eventually("an object is stored", func() error { return client.Put(t.Context(), load.Object{Key: key, Size: 10}) })
			}
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
				o, err := cat.Lookup(t.Context(), labtest.Bucket, "k")
				c.Must(err)
				if o.Revision <= last {
					t.Errorf("revision %x follows %x", o.Revision, last)
				}
				last = o.Revision
				return nil
			})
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
