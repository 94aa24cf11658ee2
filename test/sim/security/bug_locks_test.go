package security_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAForgedDeleteOfAVersionThatWasLockedLaterIsNamed(t *testing.T) {
	bug.Known(t, "later_lock_is_not_in_the_label")
	labtest.Simulate(t, shortGrace, func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		v := fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6}, time.Time{})
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			_, err := cat.SetLegalHold(t.Context(), catalog.Name{Bucket: labtest.Bucket, Key: v.Key}, catalog.HoldOn)
			return err
		})
		c.Stored = []load.Object{v.Object}
		forgeDeaths(t, c, "a-gateway1", fixture.StoredStripes(t, c), "r", "o", "v", "i")
		s := c.Await("a warning, or nothing left", func(s *report.Status) bool {
			return fixture.Warns(s, report.ErasingWriteOnce) || fixture.Has(0)(s)
		})
		if !fixture.Warns(s, report.ErasingWriteOnce) {
			t.Error("it was erased with no warning")
		}
	})
}

func TestALawfulDeleteRaisesNoWarningUnderANewLeader(t *testing.T) {
	bug.Known(t, "new_leader_doubts_expired_locks")
	labtest.Simulate(t, shortGrace, func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		c.Must(fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6}, time.Time{}).Erase(t.Context(), c.Clients[0]))
		awaitQuietly(t, c, "its reprieve", reprieves(1))
		time.Sleep(10 * time.Second) // for the leader to save its place in the log
		c.Lab("kill", labtest.Site(c.Status(), c.Sites[1]).Healer)
		awaitQuietly(t, c, "it is erased", func(s *report.Status) bool { return reprieves(0)(s) && s.StripesByMissing[0] == 0 })
	})
}
