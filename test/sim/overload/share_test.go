package overload_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The writes alone would be no load at all.
func TestAFloodOfReadsDoesNotStarveWrites(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --sites 3 --disk hdd --link 0", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(200e6, load.Sizes{Large: 4e6})
		for _, node := range c.Nodes("") {
			c.Sim.Disk(node).SetFactor(4)
		}
		began := time.Now()
		record := c.Clients.SendFor(t.Context(), 14*time.Second, load.Mix{
			Seed: 1, Prefix: "few", ReadRate: 1200, Objects: objects, Range: load.Span{Min: 4 << 10, Max: 16 << 10},
			WriteRate: 30, Sizes: load.Sizes{SmallShare: 1},
		}).Between(began.Add(4*time.Second), time.Now())
		served := func(op load.Op) float64 {
			all := record.Only(op)
			admitted := all.Where(func(s load.Sample) bool { return !load.Shed(s.Err) })
			c.Must(admitted.Err())
			t.Logf("%d of %d %ss were served, with a p99 of %.0f ms", len(admitted), len(all), op, admitted.Summary().P99)
			return float64(len(admitted)) / float64(len(all))
		}
		if reads, writes := served(load.Read), served(load.Write); reads > 0.8 || reads < 0.2 || writes < reads {
			t.Errorf("%.2f of the reads were served, and %.2f of the writes", reads, writes)
		}
	})
}
