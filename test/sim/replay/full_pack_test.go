package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestPackingGivesAFullArchiveRoom(t *testing.T) {
	labtest.Simulate(t, tiny+" --node-capacity 8MiB --rtt 2ms --reclaim-after 1s --pack-after 1s", func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.PauseJob(t.Context(), "pack", true))
		time.Sleep(2 * time.Second)
		c.Must(c.Clients.PutAll(t.Context(), c.Fresh(64*20e3, load.Sizes{Large: 20e3}), labtest.Batch).Err())
		for _, size := range []int64{2e6, 100e3} {
			c.Clients.PutAll(t.Context(), c.Fresh(60*size, load.Sizes{Large: size}), labtest.Batch)
		}
		copied := c.Await("it is full", func(s *report.Status) bool { return s.WritesRefused != "" }).CopiedBytes
		c.Must(operator.PauseJob(t.Context(), "pack", false))
		time.Sleep(time.Minute)
		if left := c.Status().CopiedBytes; 2*left > copied {
			t.Errorf("%d of %d bytes are still whole copies", left, copied)
		}
	})
}
