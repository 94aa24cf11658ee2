package gc_test

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestASiteThatMissedADayOfALockedBucketsDeletesCallsNothingLost(t *testing.T) {
	bug.Known(t, "long_outage_calls_locked_deletes_lost")
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 10s --abandon-after 20s --grace-period 24h", func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		var versions []fixture.Version
		for i := range 8 {
			versions = append(versions, fixture.PutRetained(t, c, load.Object{Key: fmt.Sprint("deleted", i), Seed: 1, Size: 1e6}, time.Time{}))
		}
		c.Lab("cut", "d")
		for _, v := range versions {
			c.Eventually("it is deleted", func() error { return v.Erase(t.Context(), c.Clients[0]) })
		}
		time.Sleep(time.Minute)
		ledgers := fixture.DialAs(c, "admin", 1)
		defer ledgers.Close()
		c.Eventually("the deletes are forgotten", func() error {
			return catalog.New([]*clientv3.Client{ledgers}).WithClock(dayLater{}).Prune(t.Context())
		})
		c.Lab("join", "d")
		if s, warns := fixture.StatusWithin(c, 2*time.Minute, func(s *report.Status) bool { return fixture.Warns(s, report.UnreferencedObjects) }); warns {
			t.Errorf("the status names %v", s.Check.Unreferenced)
		}
	})
}
