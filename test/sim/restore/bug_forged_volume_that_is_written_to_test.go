package restore_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Repair is kept from running, and clients write to the forged volumes before the catalog is fenced.
func TestARestoreGivesUpNoObjectOfAForgedVolumeThatWasWrittenTo(t *testing.T) {
	bug.Known(t, "forged_volume_that_is_written_to")
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		kept := fixture.PutSmall(t, c, "kept", 1)[0]
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		volumes := c.Map().Volumes
		for _, v := range volumes {
			fixture.ForgeRotation(t, c, v)
		}
		for range 60 { // each volume has its turn
			_ = c.Clients[0].Put(t.Context(), load.Object{Key: "later", Size: 10})
			time.Sleep(time.Second)
		}
		thief := fixture.DialAs(c, "a-healer1", 1)
		defer thief.Close()
		history, err := catalog.FenceOf(thief).Read(t.Context(), nil)
		c.Must(err)
		c.Must(catalog.FenceOf(thief).Fence(t.Context(), history.Head.Era, "for no reason"))
		if _, err := c.Try("restore", "--no-backup"); err != nil {
			return // it has stopped, and given nothing up
		}
		for _, v := range volumes {
			v.Epoch += 2
			fixture.ForgeVolume(t, c, v)
		}
		c.Must(fixture.SettledRead(t, c, c.Clients[0], kept))
	})
}
