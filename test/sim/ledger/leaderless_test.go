package ledger_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestReadsGoOnWhileTheLogsGroupHasNoLeader(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, labtest.Mixed)
		members, o := []string{"catalog1-1", "catalog1-2", "catalog1-3"}, load.Object{Key: "new", Size: 10}
		c.Lab("kill", members...)
		for range 3 {
			time.Sleep(30 * time.Second)
			c.Verify(c.Clients)
		}
		if c.Clients[0].Put(t.Context(), o) == nil || c.Status().Healthy {
			t.Error("the log is still put in order")
		}
		c.Lab("start", members...)
		c.Eventually("writes go on", func() error { return c.Clients[0].Put(t.Context(), o) })
	})
}
