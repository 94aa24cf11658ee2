package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// staysGone is content with a closed catalog.
func staysGone(t *testing.T, c *labtest.Cluster, doomed load.Object) {
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
		if keys, _ := c.Clients[0].List(t.Context(), doomed.Key); len(keys) > 0 {
			t.Fatal("an object that reads had shown deleted is back")
		}
	}
}

func TestADepositIsNotUndoneWhileAllItsHoldersAreOff(t *testing.T) {
	bug.Known(t, "deposit_is_undone")
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := depositDelete(t, c)
		loseLedgers(c, holdersOfLatest(t, c))
		staysGone(t, c, doomed)
	})
}

// The other sites' disks take no writes when the ledgers restart, so they can make no deposit.
func TestAChangeThatRestartedLedgersCannotDepositOutlastsTenNodes(t *testing.T) {
	bug.Known(t, "deposit_is_undone")
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := deleteInTwoSites(t, c)
		holders := holdersOfLatest(t, c)
		for _, node := range slices.Concat(c.Nodes("a"), c.Nodes("b")) {
			c.Sim.Disk(node).SetReadOnly(true)
		}
		c.Lab("start", ledgersOf(c, "a", "b")...)
		c.Eventually("the delete", isGone(t, c.Clients[0], doomed))
		loseLedgers(c, holders[:min(10, len(holders))])
		staysGone(t, c, doomed)
	})
}

// The holders that run are all in one site. They list the deposit, and then cannot give it.
func TestADepositIsNotUndoneWhileItsLastHoldersCannotGiveIt(t *testing.T) {
	bug.Known(t, "deposit_is_undone")
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := depositDelete(t, c)
		for _, node := range c.Nodes("b") {
			c.Sim.Disk(node).SetFailed(true)
		}
		loseLedgers(c, c.Nodes("a"))
		staysGone(t, c, doomed)
	})
}
