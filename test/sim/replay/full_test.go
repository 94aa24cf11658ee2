package replay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Each delete stores a segment in the room that full disks keep, and these free nothing. They use it up before the first merge,
// since the ledger that tidies is kept from the gateways until then.
func TestAFullArchiveGoesOnMergingItsLog(t *testing.T) {
	labtest.Simulate(t, tiny+" --node-capacity 8MiB --rtt 2ms --reclaim-after 1h", func(t *testing.T, c *labtest.Cluster) {
		for _, size := range []int64{2e6, 100e3} {
			c.Clients.PutAll(t.Context(), c.Fresh(60*size, load.Sizes{Large: size}), labtest.Batch)
		}
		c.Await("it is full", func(s *report.Status) bool { return s.WritesRefused != "" })
		first := firstLedger(c.Sim.Topology())
		c.Must(c.Sim.Bar([]string{first.Name}, gateways(c), false))
		deletes, elsewhere := 0, c.At(c.Sim.Topology().Sites[(first.Site+1)%4].Name)[0]
		for ; elsewhere.Delete(t.Context(), fmt.Sprint("absent-", deletes)) == nil; deletes++ {
			if deletes == 5000 {
				t.Fatal("the room is not used up")
			}
		}
		c.Must(c.Sim.Bar([]string{first.Name}, nil, false))
		time.Sleep(65 * time.Second)
		if all, _ := files(t, c); len(all[segment]) > 10 {
			t.Errorf("after %d deletes %d segments are left, and %d merged ones", deletes, len(all[segment]), len(all[merged]))
		}
		for i := range 20 {
			c.Must(c.Clients[0].Delete(t.Context(), fmt.Sprint("absent-", i)))
		}
		if c.Status().WritesRefused == "" {
			t.Error("it is no longer full")
		}
	})
}
