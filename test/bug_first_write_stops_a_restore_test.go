package test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The map is sound, and knows that every node which answers is on the disk that it had. So a stripe that those nodes lack was
// never acknowledged, also if it was its volume's first.
func TestAVolumesFirstWriteThatWasCutShortStopsNoRestore(t *testing.T) {
	bug.Known(t, "first_write_stops_a_restore")
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 --reclaim-after 1h --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1, load.Sizes{SmallShare: 1}) // as copies, so that the coded volumes hold nothing yet
		rollBack := c.CopyGroup("catalog1")
		c.Eventually("", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 1}) })
		time.Sleep(5 * time.Second)

		// The write reaches sites a and b. Then its gateway dies, and site d is lost.
		c.Lab("pause", slices.Concat(c.Nodes("c"), c.Nodes("d"))...)
		ctx, giveUp := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer giveUp()
		if c.Clients[0].Put(ctx, load.Object{Key: "cut short", Size: 1e6}) == nil {
			t.Fatal("the write was acknowledged")
		}
		gateway := labtest.Names(c.Processes("gateway", "a"))
		c.Lab("kill", slices.Concat(gateway, c.Nodes("c"), c.Nodes("d"))...)
		rollBack()
		c.Lab("start", slices.Concat(gateway, c.Nodes("c"))...)
		c.AwaitFence("catalog1")
		if _, err := c.Try("restore", "--no-backup"); err != nil {
			t.Fatalf("one site is out, no data is lost, and the archive stays closed: %v", err)
		}
		time.Sleep(10 * time.Second)
		c.Verify(c.At("a", "b", "c"))
	})
}
