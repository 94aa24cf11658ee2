package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheCachesStatusCountsWhatWasJustFetched(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --disk-cache 8MB", func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.At("b")[0].Put(t.Context(), load.Object{Key: "job", Size: 4e6}))
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		used := func() (bytes int64) {
			caches, err := operator.Caches(t.Context())
			c.Must(err)
			for _, g := range caches.Gateways {
				bytes += g.Disk.UsedBytes
			}
			return bytes
		}
		p := admin.Prefetch{Bucket: labtest.Bucket, Sites: operator.Cluster().Sites[:1], Hold: time.Hour}
		fetched, err := operator.Prefetch(t.Context(), p, func(admin.Prefetched) {})
		c.Must(err)
		if atOnce := used(); atOnce < fetched.HeldBytes/2 {
			time.Sleep(10 * time.Second)
			t.Errorf("%d bytes are held; the status says %d, and 10 s later %d", fetched.HeldBytes, atOnce, used())
		}
	})
}
