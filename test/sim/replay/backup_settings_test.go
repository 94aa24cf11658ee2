package replay_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestABackupLeavesASoundMapsSettingsAlone(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		kept, backup := load.Object{Key: "kept", Seed: 1, Size: 10}, filepath.Join(t.TempDir(), "backup")
		c.Must(c.Clients[0].Put(t.Context(), kept))
		c.Run("repair", "pause")
		time.Sleep(10 * time.Second)
		c.Run("backup", backup)
		c.Run("repair", "resume")
		fixture.RestoreMetadata(c, "--group", "map")
		time.Sleep(10 * time.Second)

		c.Lab("destroy", ledgers(c)...)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
		c.Lab("start", ledgers(c)...)
		time.Sleep(20 * time.Second)
		_, err := fixture.LoadBackup(t, c, backup)
		c.Must(err)
		c.Must(fixture.SettledRead(t, c, c.Clients[0], kept))
		time.Sleep(20 * time.Second)
		if c.Map().PausedIn(0) {
			t.Error("the backup's pause of repair has come back")
		}
	})
}
