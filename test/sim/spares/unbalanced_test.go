package spares_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The pause stands for the days that rebalancing takes on real disks.
func TestASiteThatIsNotRebalancedRefusesWritesOnlyWithNoRoomShown(t *testing.T) {
	labtest.Simulate(t, sites+" --sites 3 --node-capacity 8MiB --dead-after 2s --spares 0", func(t *testing.T, c *labtest.Cluster) {
		fill := func() {
			for refused := false; !refused; time.Sleep(time.Second) {
				refused = c.Clients.PutAll(t.Context(), c.Fresh(10e6, load.Sizes{Large: 500e3}), labtest.Batch).Err() != nil
			}
		}
		rack := c.Rack("b", 0)
		c.Lab("destroy", rack...)
		c.AwaitState("dead", rack...)
		fill()
		c.Run("repair", "pause")
		c.Lab("start", rack...)
		c.AwaitState("up", rack...)
		fill()
		if s := c.Status(); s.Room.Bytes > 0 {
			t.Errorf("writes are refused with room for %d bytes", s.Room.Bytes)
		}
	})
}
