package gc_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// missLockedDeletes has site d return after the log has forgotten some lawful deletes.
func missLockedDeletes(t *testing.T, c *labtest.Cluster) (missed []stripe.Ref) {
	fixture.EnableLocking(t, c, catalog.Term{})
	var versions []fixture.Version
	for i := range 8 {
		versions = append(versions, fixture.PutRetained(t, c, load.Object{Key: fmt.Sprint("deleted", i), Seed: 1, Size: 1e6}, time.Time{}))
	}
	for _, v := range versions {
		c.Stored = append(c.Stored, v.Object)
	}
	missed, c.Stored = fixture.StoredStripes(t, c), nil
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
	return missed
}

func TestASiteThatMissedADayOfALockedBucketsDeletesCallsNothingLost(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 10s --abandon-after 20s --grace-period 24h", func(t *testing.T, c *labtest.Cluster) {
		missLockedDeletes(t, c)
		if s, warns := fixture.StatusWithin(c, 2*time.Minute, func(s *report.Status) bool { return fixture.Warns(s, report.UnreferencedObjects) }); warns {
			t.Errorf("the status names %v", s.Check.Unreferenced)
		}
	})
}

func TestASiteErasesTheLockedDeletesThatItMissedWithoutAWarning(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 10s --abandon-after 20s --grace-period 30s", func(t *testing.T, c *labtest.Cluster) {
		missed := missLockedDeletes(t, c)
		left := func() (fragments int) {
			for _, ref := range missed {
				fragments += fixture.FragmentsOf(t, c, ref, c.Map().Volumes[ref.Volume])
			}
			return fragments
		}
		alarms := []report.Kind{report.UnreferencedObjects, report.ErasingWriteOnce, report.ConflictingWriteOnce}
		if left() == 0 {
			t.Fatal("the site has missed nothing")
		}
		s, _ := fixture.StatusWithin(c, 4*time.Minute, func(s *report.Status) bool {
			return left() == 0 || slices.ContainsFunc(alarms, func(kind report.Kind) bool { return fixture.Warns(s, kind) })
		})
		if n := left(); n > 0 {
			t.Errorf("%d fragments are left, and the status says %v", n, s.Problems)
		}
	})
}
