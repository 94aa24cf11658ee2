package security_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Packing leaves the garbage, which is more than a status has time for.
func TestATheftAmongMuchWriteOnceGarbageRaisesAWarning(t *testing.T) {
	const garbage = 2 * protocol.MostQuarantinedReported
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --pack-after 1s --grace-period 5m --in-memory", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "stolen", Size: 9 << 20}))
		var writers errgroup.Group
		for first, client := range c.Clients { // one at each gateway, so that no two objects share a stripe
			writers.Go(func() (err error) {
				for i := first; i < garbage && err == nil; i += len(c.Clients) {
					err = client.Put(t.Context(), load.Object{Key: fmt.Sprint("small/", i), Seed: uint64(i), Size: 1000})
				}
				return err
			})
		}
		c.Must(writers.Wait())
		c.Await("the copies wait to be erased", fixture.EverySite(func(s report.Site) bool { return s.Unreferenced.WriteOnce > garbage-stripe.Crowd }))
		time.Sleep(time.Minute) // for the gateways to examine them
		refs := stripe.RefsOf(recordOf(t, c, "stolen").Extents)
		fixture.LoseRecords(t, c, "stolen", false)
		forgeDeaths(t, c, "a-gateway1", refs)
		time.Sleep(20 * time.Second)
		if s := c.Status(); !fixture.Warns(s, report.ErasingWriteOnce) || fixture.Warns(s, report.ConflictingWriteOnce) {
			t.Errorf("the problems are %+v", s.Problems)
		}
	})
}
