package security_test

import (
	"fmt"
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

func TestAForgedDeleteOfAVersionThatWasLockedLaterIsNamed(t *testing.T) {
	labtest.Simulate(t, shortGrace, func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		v := fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6}, time.Time{})
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			_, err := cat.SetLegalHold(t.Context(), catalog.Name{Bucket: labtest.Bucket, Key: v.Key}, catalog.HoldOn)
			return err
		})
		c.Stored = []load.Object{v.Object}
		thief := fixture.DialAs(c, "a-gateway1", 1)
		defer thief.Close()
		if gone, err := thief.Delete(t.Context(), "K", clientv3.WithPrefix()); err == nil {
			t.Errorf("the thief deletes %d locks", gone.Deleted)
		}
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
	labtest.Simulate(t, shortGrace, func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		c.Must(fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6}, time.Time{}).Erase(t.Context(), c.Clients[0]))
		awaitQuietly(t, c, "its reprieve", reprieves(1))
		time.Sleep(10 * time.Second) // for the leader to save its place in the log
		c.Lab("kill", labtest.Site(c.Status(), c.Sites[1]).Healer)
		awaitQuietly(t, c, "it is erased", func(s *report.Status) bool { return reprieves(0)(s) && s.StripesByMissing[0] == 0 })
	})
}

func TestVersionsThatWereLockedLaterArePackedAndExpireWithNoWarningUnderNewLeaders(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 100s --pack-after 5s", func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		until := time.Now().Add(time.Minute)
		var all []fixture.Version
		for i := range stripe.Crowd {
			v := fixture.PutRetained(t, c, load.Object{Key: fmt.Sprint("k", i/4), Size: 20e3, Seed: uint64(i)}, time.Time{})
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
				longer := catalog.Retention{Mode: catalog.Compliance, Until: until.UnixMilli()}
				_, err := cat.SetRetention(t.Context(), catalog.Name{Bucket: labtest.Bucket, Key: v.Key}, longer, false)
				return err
			})
			all = append(all, v)
		}
		awaitQuietly(t, c, "the copies are reprieved", reprieves(len(all)))
		time.Sleep(time.Until(until))
		for _, v := range all {
			c.Must(v.Erase(t.Context(), c.Clients[2]))
		}
		awaitQuietly(t, c, "the pack is reprieved", reprieves(len(all)+1))
		time.Sleep(75 * time.Second) // longer than a new leader goes back in the log
		for _, site := range c.Sites {
			c.Lab("kill", labtest.Site(c.Status(), site).Healer)
		}
		changed := time.Now()
		awaitQuietly(t, c, "they are erased", func(s *report.Status) bool {
			return reprieves(0)(s) && s.StoredBytes == 0 && time.Since(changed) > time.Minute
		})
		if took := time.Since(changed); took < 100*time.Second {
			t.Errorf("the new leaders erased them after %v", took)
		}
	})
}
