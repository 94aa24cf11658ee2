package gc_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

type dayLater struct{}

func (dayLater) Now() time.Time              { return time.Now().Add(25 * time.Hour) }
func (c dayLater) Median() time.Time         { return c.Now() }
func (dayLater) Await(context.Context) error { return nil }

func TestASiteThatMissedADayOfDeletesCallsNothingLost(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 10s --abandon-after 20s --grace-period 24h", func(t *testing.T, c *labtest.Cluster) {
		deleted := fixture.PutEach(t, c, "deleted", 8)
		c.Lab("cut", "d")
		c.Eventually("they are deleted", func() error { return c.Clients[:1].DeleteAll(t.Context(), deleted, labtest.Batch).Err() })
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
