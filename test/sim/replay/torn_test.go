package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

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
