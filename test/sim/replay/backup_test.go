package replay_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestABackupReplacesALogWhoseStartIsLost(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		kept, later := load.Object{Key: "kept", Seed: 1, Size: 2e6}, load.Object{Key: "later", Seed: 2, Size: 10}
		c.Must(client.Put(ctx, kept))
		c.Run("backup", backup)
		start := make(map[stripe.ID]bool)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool {
			start[id] = id.Ledger()
			return false
		})
		c.Must(client.Delete(ctx, "absent"))
		if r, err := fixture.LoadBackup(t, c, backup); err != nil || !r.Done {
			t.Fatalf("beside a whole log it gives %+v, %v", r, err)
		}
		c.Lab("destroy", ledgers(c)...)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return start[id] })
		if r, err := fixture.LoadBackup(t, c, backup); !strings.Contains(fmt.Sprint(err), "nothing was given up") {
			t.Fatalf("while the ledgers are only down it gives %+v, %v", r, err)
		}
		c.Lab("start", ledgers(c)...)
		time.Sleep(20 * time.Second)
		if r, err := fixture.LoadBackup(t, c, backup); err != nil || r.Objects != 1 {
			t.Fatalf("it gives %+v, %v", r, err)
		}
		c.Eventually("a new object is stored", func() error { return client.Put(ctx, later) })
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		c.Must(fixture.SettledRead(t, c, client, kept))
		c.Must(fixture.SettledRead(t, c, client, later))
	})
}
