package replay_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/migrate"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The gateway dies with the operator's command, when the checkpoint's list has reached only its own site.
func TestAMigrationWhoseLastWriteIsTornCanBeRunAgain(t *testing.T) {
	labtest.Simulate(t, inEtcd, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, labtest.Mixed)
		c.Must(c.Sim.AddLedgers())
		_, err := tryMigrate(t.Context(), c, migrate.Options{})
		c.Must(err)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) bool {
			return id[0] == stripe.FirstLedgerByte+2 && site != 0
		})
		r, err := tryMigrate(t.Context(), c, migrate.Options{AcceptLoss: true}) // for the mark, which a torn run would not have left
		t.Logf("the second run gives %+v, %v", r, err)
		c.Must(err)
		c.Lab("start", ledgers(c)...)
		c.Lab("restart", fixture.GatewaysAndHealers(c)...)
		c.Healed()
		c.Must(c.Clients[0].Get(t.Context(), c.Stored[0]))
	})
}

// The operator lifts a limit while the ledgers are still loading. Their older copy must not put it back.
func TestASettingMadeAfterARestoreOfTheMapStays(t *testing.T) {
	labtest.Simulate(t, tiny, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, labtest.Mixed)
		fixture.SetBudget(c, 1000)
		time.Sleep(15 * time.Second)
		c.Lab("destroy", fixture.Metadata(c)...)
		c.Lab("start", without(fixture.Metadata(c), ledgers(c)...)...)
		c.Try("restore") // which rebuilds the map, and gives up on the ledgers
		fixture.SetBudget(c, 50e6)
		c.Lab("start", ledgers(c)...)
		time.Sleep(30 * time.Second)
		if got := c.Map().Budget(c.Sim.Topology(), clustermap.Link{From: 0, To: 1}); got != 50e6 {
			t.Errorf("the budget is %d", got)
		}
	})
}

func TestAMigrationThatDiedBeforeItMadeTheKeyCanBeRunAgain(t *testing.T) {
	labtest.Simulate(t, inEtcd, func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.Sim.AddLedgers())
		keys := filepath.Join(c.Dir, "pki")
		c.Must(os.Remove(pki.ArchiveKeyFile(pki.Folder(keys))))
		for _, name := range ledgers(c) {
			c.Must(os.RemoveAll(filepath.Join(keys, "identity", name)))
		}
		_, err := tryMigrate(t.Context(), c, migrate.Options{})
		c.Must(err)
		serveFromLedgers(c)
	})
}
