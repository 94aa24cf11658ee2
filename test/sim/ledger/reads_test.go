package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAReadOfAnOldObjectDoesNotWaitForOthersWrites(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		c.Must(put(t.Context(), c.Clients[0], "old", "text", nil))
		writes := c.Clients.Start(t.Context(), load.Mix{Seed: 1, WriteRate: 60, Prefix: "live", Sizes: load.Sizes{Large: 100}})
		time.Sleep(3 * time.Second)
		var took []time.Duration
		for i := range 20 {
			began := time.Now()
			_, err := get(t.Context(), c.Clients[i%len(c.Clients)], "old")
			c.Must(err)
			took = append(took, time.Since(began))
		}
		c.Must(writes.Stop().Err())
		t.Log(took)
		if slices.Max(took) > 3*roundTrip {
			t.Errorf("a read took %v", slices.Max(took))
		}
	})
}
