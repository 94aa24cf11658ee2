package security_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Packing leaves the garbage. The four sites' samples together miss a given stripe one time in five.
func TestATheftAmongMuchWriteOnceGarbageIsInEveryStatus(t *testing.T) {
	const garbage = 3 * protocol.MostQuarantinedReported
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --pack-after 1s --grace-period 1h --in-memory", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "stolen", Size: 9 << 20}))
		for i := range garbage {
			c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: fmt.Sprint("small/", i), Seed: uint64(i), Size: 1000}))
		}
		c.Await("the copies wait to be erased", fixture.EverySite(func(s report.Site) bool { return s.Unreferenced.WriteOnce > garbage-stripe.Crowd }))
		forgeDeaths(t, c, "a-gateway1", stripe.RefsOf(recordOf(t, c, "stolen").Extents))
		time.Sleep(2 * time.Minute)
		for minute := range 5 {
			if s := c.Status(); !fixture.Warns(s, report.ErasingWriteOnce) || fixture.Warns(s, report.ConflictingWriteOnce) {
				t.Errorf("in minute %d the problems are %+v", minute, s.Problems)
			}
			time.Sleep(time.Minute)
		}
	})
}
