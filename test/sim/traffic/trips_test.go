package traffic_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With disks that take no time and links without a cap, a request's time is its round trips between sites.
const (
	onlyTrips = "--link 0 --rtt 30ms --scrub-rate 1B --audit-every 1000h"
	tripMs    = 30
)

func TestAnUploadOfOnePartTakesFewRoundTrips(t *testing.T) {
	labtest.Simulate(t, onlyTrips, func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fresh(4e5, fixture.SmallObjects)
		for i := range objects {
			objects[i].Parts = load.Serial
		}
		record := c.Clients.PutAll(t.Context(), objects, load.Batch{Workers: 1})
		c.Must(record.Err())
		fixture.AtMost(t, "the median upload, in round trips", record.Summary().P50/tripMs, 13.5)
		c.Must(c.Clients.GetAll(t.Context(), objects, labtest.Batch).Err())
	})
}

func TestWritersOfOneKeyTakeTwoTriesAtMost(t *testing.T) {
	labtest.Simulate(t, onlyTrips, func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fresh(5e6, fixture.SmallObjects)
		apart := c.Clients.PutAll(t.Context(), objects, load.Batch{Workers: 16})
		c.Must(apart.Err())
		for i := range objects {
			objects[i].Key = "hot"
		}
		together := c.Clients.PutAll(t.Context(), objects, load.Batch{Workers: 16})
		c.Must(together.Err())
		fixture.AtMost(t, "the median PUT of its own key, in round trips", apart.Summary().P50/tripMs, 5.5)
		fixture.AtMost(t, "the median PUT of the hot key, in round trips", together.Summary().P50/tripMs, 9.5)

		var lastBegan time.Time
		for _, s := range together {
			if s.Due.After(lastBegan) {
				lastBegan = s.Due
			}
		}
		for _, s := range together { // the key holds a write that no other began after
			atEachGateway := slices.Repeat([]load.Object{s.Object}, len(c.Clients))
			if s.Due.Add(s.Latency).After(lastBegan) && c.Clients.GetAll(t.Context(), atEachGateway, labtest.Batch).Err() == nil {
				return
			}
		}
		t.Error("the key holds none of the last writes")
	})
}
