package traffic_test

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// An object or a part of exactly 64 MiB fills a stripe. With its checksums, that must still pass from its cache owner to
// the site's other gateways.
func TestAFullStripeIsSharedThroughTheCacheLikeAnyOther(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --cache 256MiB --link 0", func(t *testing.T, c *labtest.Cluster) {
		for _, size := range []int64{stripe.MaxRun - 1<<20, stripe.MaxRun} {
			o := load.Object{Key: fmt.Sprint("image-", size), Size: size}
			c.Must(c.At("b")[0].Put(t.Context(), o))
			readEverywhere := func() {
				for _, gateway := range c.At("a") { // one of the two is the cache owner
					c.Must(gateway.Get(t.Context(), o))
				}
			}
			readEverywhere()
			before := c.Meter().Total
			readEverywhere()
			if crossed := c.Meter().Total - before; crossed > size/10 {
				t.Errorf("an object of %d bytes was in the site's cache, and to read it again %d bytes crossed the links", size, crossed)
			}
		}
		if n := c.Logged("reading round a gateway"); n > 0 {
			t.Errorf("a sound cache owner was passed over %d times", n)
		}
	})
}
