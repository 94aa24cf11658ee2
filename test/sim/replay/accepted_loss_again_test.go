package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestALossThatIsAcceptedAgainSparesWhatHasReturnedMeanwhile(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		fixture.SetBudget(c, 50e6)
		deleted, _ := endWithADelete(t, c, disktime.Turn) // so that other volumes take the writes
		holders := holdersOfTheEnd(t, c)
		c.Lab("kill", holders...)
		c.Lab("destroy", fixture.Metadata(c)...)
		c.Lab("start", without(fixture.Metadata(c), ledgers(c)...)...)
		if _, err := c.Try("restore", "--accept-loss"); err == nil || !c.Map().Loss.Log {
			t.Fatalf("a restore with no ledger should rebuild only the map, and gives %v", err)
		}
		c.Lab("start", append(holders, ledgers(c)...)...)
		time.Sleep(5 * time.Second)
		fixture.RestoreMetadata(c, "--accept-loss")
		if err := fixture.SettledRead(t, c, c.Clients[0], deleted); load.StatusOf(err) != 404 {
			t.Errorf("a read of the deleted object gives %v", err)
		}
		c.Healed()
		if got := c.Map().Budget(c.Sim.Topology(), clustermap.Link{From: 0, To: 1}); got != 50e6 {
			t.Errorf("the budget is %d", got)
		}
	})
}
