package pack_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestWhatWasFetchedStaysInTheSiteWhenItIsPacked(t *testing.T) {
	bug.Known(t, "packing_undoes_cache_fetch")
	labtest.Simulate(t, fixture.SmallSites+" --disk-cache 256MB --pack-after 15s", func(t *testing.T, c *labtest.Cluster) {
		for i := range stripe.Crowd + 8 {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("job/", i), Size: 100e3, Seed: uint64(i)})
		}
		c.Must(c.At("a").PutAll(t.Context(), c.Stored, load.Batch{Workers: 8}).Err())
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		p := admin.Prefetch{Bucket: labtest.Bucket, Sites: operator.Cluster().Sites[:1], Hold: 48 * time.Hour}
		_, err = operator.Prefetch(t.Context(), p, func(admin.Prefetched) {})
		c.Must(err)
		for _, when := range []string{"before", "after"} {
			c.Verify(c.At("a"))
			if crossed := c.Status().Billed[bill.Reads]; crossed > 0 {
				t.Fatalf("%s packing, reads have fetched %d bytes from other sites", when, crossed)
			}
			time.Sleep(30 * time.Second)
		}
	})
}
