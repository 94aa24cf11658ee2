package restore_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The group goes back just after a backup, and at once takes a PUT from a gateway that dates it before that backup.
func TestABackupOfALostHistoryHidesNoChangeFromAClockThatIsBehind(t *testing.T) {
	bug.Known(t, "slow_clock_behind_a_backup")
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		client, o, backup := c.At("a")[0], load.Object{Key: "later", Size: 3000}, filepath.Join(t.TempDir(), "backup")
		c.Must(c.Sim.Skew(-4*time.Second, "a-gateway1"))
		time.Sleep(20 * time.Second)
		rollBack := c.CopyGroup("catalog1")
		fixture.PutSmall(t, c, "lost", 50)
		c.Run("backup", backup)
		fixture.GoBackUnnoticed(c, rollBack)
		c.Eventually("", func() error { return client.Put(t.Context(), o) })
		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, backup)
		c.Must(fixture.SettledRead(t, c, client, o))
	})
}
