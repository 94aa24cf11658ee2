package replay_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/ops/migrate"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const inEtcd = small + " --catalog etcd --catalog-groups 2"

func tryMigrate(ctx context.Context, c *labtest.Cluster, o migrate.Options) (*migrate.Report, error) {
	client, err := c.Admin()
	c.Must(err)
	defer client.Close()
	o.Dir, o.Progress = filepath.Join(c.Dir, "migrating"), func(string, int, int) {}
	return migrate.Run(ctx, client, o)
}

func serveFromLedgers(c *labtest.Cluster) {
	c.Lab("start", ledgers(c)...)
	c.Lab("restart", fixture.GatewaysAndHealers(c)...)
	c.Healed()
}

func TestAMigrationUnderLoadMayBeBrokenOffAtAnyMoment(t *testing.T) {
	labtest.Simulate(t, inEtcd, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(3e6, labtest.Mixed)
		open := load.Object{Key: "open", Seed: 1, Size: 6 << 20}
		upload, err := c.Clients[0].StartUpload(t.Context(), open)
		c.Must(err)
		c.Must(upload.SendParts(t.Context(), 5<<20))
		_, keyed := newKey(t, c)
		churn := fixture.StartChurn(t, c.Clients, 2, 20*time.Millisecond)
		churn.AwaitMore(c, 100)
		c.Must(c.Sim.AddLedgers())
		c.Lab("start", ledgers(c)...)
		runs := 0
		for limit := 20 * time.Millisecond; ; limit, runs = limit+30*time.Millisecond, runs+1 {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			_, err := tryMigrate(ctx, c, migrate.Options{})
			if cancel(); err == nil {
				break
			} else if limit > 5*time.Second {
				t.Fatal(err)
			}
		}
		t.Logf("it was broken off %d times", runs)
		serveFromLedgers(c)
		churn.AwaitMore(c, 30)
		c.Must(errors.Join(upload.Complete(t.Context()), keyed.Get(t.Context(), open)))
		if r, err := tryMigrate(t.Context(), c, migrate.Options{}); err != nil || !r.Done {
			t.Errorf("another run gives %+v, %v", r, err)
		}
		churn.Verify(c.Clients)
		loseMetadata(c)
		fixture.RestoreMetadata(c)
		c.Healed()
		churn.Verify(c.Clients)
		c.Verify(c.Clients)
	})
}

func TestAMigrationTakesNoCatalogThatHasGoneBack(t *testing.T) {
	labtest.Simulate(t, inEtcd, func(t *testing.T, c *labtest.Cluster) {
		rollBack := c.CopyGroup("catalog2")
		c.Healed()
		c.Fill(1e5, fixture.SmallObjects)
		time.Sleep(10 * time.Second)
		c.Must(c.Sim.AddLedgers())
		rollBack()
		if _, err := tryMigrate(t.Context(), c, migrate.Options{}); !strings.Contains(fmt.Sprint(err), "catalog2: it may have gone back") {
			t.Error(err)
		}
	})
}

func TestAMigrationFromABackupWidensNoAccess(t *testing.T) {
	labtest.Simulate(t, inEtcd, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(3e6, labtest.Mixed)
		key, keyed := newKey(t, c)
		file := filepath.Join(c.Dir, "backup")
		c.Run("backup", file)
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.RevokeAccessKey(t.Context(), key.ID) })
		time.Sleep(20 * time.Second)
		c.Must(c.Sim.AddLedgers())
		if _, err := tryMigrate(t.Context(), c, migrate.Options{Backup: file, AcceptLoss: true}); !strings.Contains(fmt.Sprint(err), "still has its catalog") {
			t.Errorf("beside the groups a backup gets %v", err)
		}
		fixture.EraseMembers(c, "")
		if _, err := tryMigrate(t.Context(), c, migrate.Options{Backup: file}); !strings.Contains(fmt.Sprint(err), "--accept-loss") {
			t.Errorf("a backup is taken unasked, or gets %v", err)
		}
		whole, err := os.ReadFile(file)
		c.Must(err)
		whole[len(whole)/4] ^= 1
		c.Must(os.WriteFile(file+"-damaged", whole, 0o600))
		for _, refused := range []struct{ file, why string }{{file + "-damaged", "damaged"}, {"", "it is empty"}} {
			if _, err := tryMigrate(t.Context(), c, migrate.Options{Backup: refused.file, AcceptLoss: true}); !strings.Contains(fmt.Sprint(err), refused.why) {
				t.Errorf("%q gets %v", refused.file, err)
			}
		}
		r, err := tryMigrate(t.Context(), c, migrate.Options{Backup: file, AcceptLoss: true})
		if err != nil || int(r.Objects) != len(c.Stored) {
			t.Fatalf("%+v, %v", r, err)
		}
		serveFromLedgers(c)
		c.Verify(c.Clients)
		if err := keyed.Get(t.Context(), c.Stored[0]); load.StatusOf(err) != 403 {
			t.Errorf("a key that was revoked after the backup gets %v", err)
		}
		c.Must(c.Clients[0].Delete(t.Context(), c.Stored[0].Key))
	})
}
