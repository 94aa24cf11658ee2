package outage_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// outvote stores a small object, and has seven of its holders forget it while the other five are away for longer than dead_after.
func outvote(t *testing.T, c *labtest.Cluster, forget func(holders []string), returned func()) {
	c.Stored = fixture.PutEach(t, c, "kept/", 1)
	c.Healed()
	holders, ref := holdersOf(t, c, c.Stored[0]), fixture.StoredStripes(t, c)[0]
	was := c.Map().Volumes[ref.Volume]
	c.Lab("kill", holders...)
	forget(holders[:7])
	c.AwaitState("dead", holders[7:]...)
	time.Sleep(30 * time.Second)
	c.Note("slots were swapped: %v", c.Map().Volumes[ref.Volume] != nil && c.Map().Volumes[ref.Volume].Moved != was.Moved)
	c.Lab("start", holders[7:]...)
	time.Sleep(30 * time.Second)
	returned()
	c.Healed()
	c.Verify(c.Clients)
	if n := fixture.FragmentsOf(t, c, ref, c.Map().Volumes[ref.Volume]); n < len(was.Nodes) {
		t.Errorf("%d of %d copies are back", n, len(was.Nodes))
	}
}

func TestCopiesComeBackAfterMostHoldersRanOnOldDisks(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		goBack := make(map[string]func())
		for _, node := range c.Processes("node", "") {
			goBack[node.Name] = c.CopyLedgers([]labtest.Process{node})
		}
		time.Sleep(5 * time.Second)
		c.Healed()
		outvote(t, c, func(holders []string) {
			for _, name := range holders {
				goBack[name]()
			}
			c.Lab("start", holders...)
		}, func() {})
	})
}

func TestCopiesComeBackAfterTheMapIsRestoredWithMostHoldersOnNewDisks(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 9 --fragments-per-site 4 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		outvote(t, c, func(holders []string) {
			fixture.SwapDisks(t, c, holders...)
			fixture.EraseMembers(c, "map")
			fixture.RestoreMetadata(c, "--accept-loss")
		}, func() { fixture.RestoreMetadata(c, "--group", "map") })
	})
}
