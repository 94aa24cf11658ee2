package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// No record names the objects, and the verdicts that do lie in volumes that are forged too.
func TestAForgedVolumeHidesNothingFromARestoreOfAnErasedCatalog(t *testing.T) {
	bug.Known(t, "forged_volume_hides_lost_time")
	labtest.Simulate(t, smallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		putSmall(t, c, "scene", 5)
		volumes := c.Map().Volumes
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		eraseMembers(c, "catalog1")
		for _, v := range volumes {
			forgeRotation(t, c, v)
		}
		if _, err := c.Try("restore", "--no-backup"); err != nil {
			return // it has stopped, and given nothing up
		}
		for _, v := range volumes {
			v.Epoch += 2
			forgeVolume(t, c, v)
		}
		c.Must(settledRead(t, c, c.Clients[0], c.Stored[0]))
	})
}
