package pack_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The rate is one gateway's share of 2,000 writes a second, if there are twelve.
func TestTheChunksOfABusyBucketSendAtMostThreeTimesTheirSizeUntilTheyArePacked(t *testing.T) {
	labtest.Simulate(t, "--pack-after 2s --disk hdd --scrub-rate 1kB --audit-every 24h --in-memory", func(t *testing.T, c *labtest.Cluster) {
		gauge, churn := c.Gauge(), &load.Churn{Seed: 1, Size: 256 << 10, WriteRate: 2000 / 12}
		var writes load.Record
		var written float64
		unpacked(c, func() {
			written = gauge.Measure(func() {
				traffic := c.Clients[:1].StartChurn(t.Context(), churn)
				time.Sleep(4 * time.Second)
				writes = traffic.Stop()
			})
		})
		c.Must(writes.Err())
		c.Stored = churn.Members()
		size, began := float64(load.TotalSize(c.Stored)), time.Now()
		packed := gauge.Measure(func() {
			c.Await("few stripes", func(s *report.Status) bool { return s.StripesByMissing[0] <= 10 })
		})
		s := writes.Summary()
		t.Logf("%d PUTs took %.0f ms, and %.0f at the 99th percentile. They sent %.2f times their size, and packing %.2f in %v",
			s.Requests, s.P50, s.P99, written/size, packed/size, time.Since(began))
		fixture.AtMost(t, "between sites for each byte, until it is packed", (written+packed)/size, 3)
		c.Verify(c.Clients)
	})
}
