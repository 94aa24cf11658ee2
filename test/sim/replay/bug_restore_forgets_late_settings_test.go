package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestABudgetThatWasSetWhileTheLedgersWereDownOutlivesTheMap(t *testing.T) {
	bug.Known(t, "restore_forgets_late_settings")
	labtest.Simulate(t, tiny, func(t *testing.T, c *labtest.Cluster) {
		fixture.AwaitWrites(t, c)
		c.Lab("kill", ledgers(c)...)
		fixture.SetBudget(c, 50e6)
		fixture.EraseMembers(c, "map")
		c.Lab("start", ledgers(c)...)
		fixture.RestoreMetadata(c)
		time.Sleep(15 * time.Second)
		if got := c.Map().Budget(c.Sim.Topology(), clustermap.Link{From: 0, To: 1}); got != 50e6 {
			t.Errorf("the budget is %d", got)
		}
	})
}
