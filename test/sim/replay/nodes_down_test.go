package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A ledger whose own segment has failed must take writes again once the nodes do, and so must an idle cluster.
func TestWritesResumeAfterSegmentsHaveFailed(t *testing.T) {
	labtest.Simulate(t, onLedgers+" --nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4 --profile mbr --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		churn := fixture.StartChurn(t, c.Clients, 1, 50*time.Millisecond)
		churn.AwaitMore(c, 30)
		down := append(c.Nodes("c"), c.Nodes("d")...)
		down = append(down, c.Nodes("b")...)
		c.Lab("kill", down...)
		time.Sleep(40 * time.Second)
		churn.Stop()
		c.Lab("start", down...)
		time.Sleep(20 * time.Second)
		for _, client := range c.Clients {
			c.Must(client.Put(t.Context(), load.Object{Key: "after", Size: 10}))
		}
		churn.Verify(c.Clients)
	})
}

// Two sites' nodes are down, which whole copies outlast. Then the ledgers restart one after another, with their own disks.
func TestReadsGoOnWhenLedgersRestartWhileNodesAreDown(t *testing.T) {
	labtest.Simulate(t, onLedgers+" --nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4 --profile mbr --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "small", Size: 10}
		c.Must(c.Clients[0].Put(t.Context(), o))
		c.Lab("kill", inSite(c, "d")...)
		time.Sleep(20 * time.Second)
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "other", Size: 10}))
		c.Lab("start", inSite(c, "d")...)
		c.Healed()
		c.Lab("kill", append(c.Nodes("b"), c.Nodes("c")...)...)
		time.Sleep(10 * time.Second)
		c.Must(c.Clients[0].Get(t.Context(), o))
		for _, l := range ledgers(c) {
			c.Lab("restart", l)
			time.Sleep(20 * time.Second)
			if err := c.Clients[0].Get(t.Context(), o); err != nil {
				t.Fatalf("after %s has restarted: %v", l, err)
			}
		}
	})
}
