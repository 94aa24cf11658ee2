package overload_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Nothing is deleted, so all that the archive takes after it has said "full" had room before.
func TestABurstIsToldFullOnlyWhenTheArchiveIs(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --node-capacity 8MiB --reclaim-after 2s", func(t *testing.T, c *labtest.Cluster) {
		put := func(size int64, workers int) int64 {
			objects := c.Fresh(size, load.Sizes{Large: 2e6})
			return load.TotalSize(c.Clients.PutAll(t.Context(), objects, load.Batch{Workers: workers}).Acknowledged())
		}
		burst := put(160e6, 32)
		time.Sleep(time.Minute)
		later := put(20e6, 1)
		t.Logf("the burst stored %d bytes, and %d more fitted later", burst, later)
		if later > burst/50 {
			t.Errorf("the archive said that it was full at %d bytes, and a minute later it took %d more", burst, later)
		}
	})
}
