package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// This is TestOverloadIsRefusedAndShownAndEndsWithItsCause as it was first written: with no warm-up, and judged by the 99th percentile.
func TestReadsThatAreLetInDuringASurgeOnFewHotDisksAreQuick(t *testing.T) {
	bug.Known(t, "overload_tail")
	labtest.Simulate(t, idlesCheaply+" --sites 3 --disk hdd --link 0", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(200e6, load.Sizes{Large: 20e6})
		for _, site := range c.Sites {
			for _, node := range c.Nodes(site) {
				c.Sim.Disk(node).SetFactor(3)
			}
		}
		surge := c.Clients.Start(t.Context(), load.Mix{
			Seed: 1, Prefix: "surge", ReadRate: 150 * 16, Objects: objects, Range: load.Span{Min: 4 << 10, Max: 16 << 10},
			WriteRate: 5 * 16, Sizes: load.Sizes{SmallShare: 1},
		})
		time.Sleep(8 * time.Second)
		admitted := surge.Stop().Where(func(s load.Sample) bool { return !load.Shed(s.Err) })
		c.Must(admitted.Err())
		if reads := admitted.Only(load.Read).Summary(); reads.PerSecond < 300 || reads.P99 > 1000 {
			t.Errorf("%.0f reads a second were served, with a p99 of %.0f ms; want 300, within a second", reads.PerSecond, reads.P99)
		}
	})
}
