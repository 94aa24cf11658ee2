package security_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const shortGrace = fixture.Eager + " --grace-period 30s"

// awaitQuietly fails at any warning about protected data.
func awaitQuietly(t *testing.T, c *labtest.Cluster, what string, met func(*report.Status) bool) {
	t.Helper()
	c.Await(what, func(s *report.Status) bool {
		for _, kind := range []report.Kind{report.ErasingWriteOnce, report.ConflictingWriteOnce, report.UnreferencedWriteOnce, report.UnreferencedObjects} {
			if fixture.Warns(s, kind) {
				t.Fatalf("before %s: %+v", what, s.Problems)
			}
		}
		return met(s)
	})
}

func TestLockedVersionsArePackedAndExpireWithNoWarning(t *testing.T) {
	labtest.Simulate(t, shortGrace+" --pack-after 2s", func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		until := time.Now().Add(100 * time.Second)
		var all []fixture.Version
		for i := range stripe.Crowd { // four of each key, with other bytes of one size
			all = append(all, fixture.PutRetained(t, c, load.Object{Key: fmt.Sprint("k", i/4), Size: 20e3, Seed: uint64(i)}, until))
		}
		awaitQuietly(t, c, "the copies are reprieved", reprieves(len(all)))
		awaitQuietly(t, c, "only the pack is left", fixture.Has(1))
		all[0].WantLocked(t, c, c.Clients[1], until, "")

		time.Sleep(time.Until(until))
		all = append(all, fixture.PutRetained(t, c, load.Object{Key: "k0", Size: 2e6}, time.Time{}))
		for _, v := range all {
			c.Must(v.Erase(t.Context(), c.Clients[2]))
		}
		deleted := time.Now()
		awaitQuietly(t, c, "they are erased", func(s *report.Status) bool { return s.StoredBytes == 0 })
		if took := time.Since(deleted); took < 30*time.Second {
			t.Errorf("they were erased after %v", took)
		}
	})
}

func TestAForgedDeleteOfALockedVersionIsNamedAndUndone(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		until := time.Now().Add(time.Hour)
		old := fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6, Seed: 1}, until)
		c.Stored = []load.Object{old.Object}
		refs := fixture.StoredStripes(t, c) // of the current versions
		newer := fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6, Seed: 2}, until)
		forgeDeaths(t, c, "a-gateway1", append(refs, fixture.StoredStripes(t, c)...), "r", "o", "v", "i", "b", "B")
		awaitNamed(c)
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.FromFragments != 1 || r.SetAside != 1 {
			t.Fatalf("restored %+v", r)
		}
		c.Await("nothing is to be erased", reprieves(0))
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.ConfirmBucket(t.Context(), labtest.Bucket) })
		newer.ID = catalog.NullVersion
		newer.WantLocked(t, c, c.Clients[1], until, catalog.HoldOn)
		c.Must(c.Clients[1].Put(t.Context(), load.Object{Key: "k", Size: 1})) // the bucket keeps versions again
		newer.WantLocked(t, c, c.Clients[1], until, catalog.HoldOn)

		aside := fixture.ClientOf(c, catalog.AsideBucket, load.Credentials{})
		defer aside.Close()
		fixture.WantSetAside(t, c, old.Object)
		keys, err := aside.List(t.Context(), "")
		c.Must(err)
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			n := catalog.Name{Bucket: catalog.AsideBucket, Key: keys[0]}
			if o, err := cat.LookupLock(t.Context(), n); err != nil || o.Lock.Hold != catalog.HoldOn {
				t.Errorf("what was set aside is %+v: %v", o, err)
			}
			_, err := cat.SetLegalHold(t.Context(), n, catalog.HoldOff)
			return err
		})
		if err := aside.Delete(t.Context(), keys[0]); load.StatusOf(err) != 403 {
			t.Errorf("its delete gives %v", err)
		}
	})
}

// Its label shows no lock, but it may have been given one later.
func TestALostVersionOfALockedBucketIsNotErased(t *testing.T) {
	labtest.Simulate(t, shortGrace, func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		v := fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6}, time.Time{})
		forgeDeaths(t, c, "a-gateway1", nil, "r", "o", "v", "i")
		c.Await("an operator is asked", func(s *report.Status) bool { return fixture.Warns(s, report.UnreferencedWriteOnce) })
		time.Sleep(time.Minute)
		fixture.RestoreMetadata(c, "--lost-objects")
		v.ID = catalog.NullVersion
		v.WantLocked(t, c, c.Clients[1], time.Time{}, catalog.HoldOn)
	})
}

func TestAWriteOnceBucketCannotBePassedOffAsALockedOne(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		refs := writeOnceOf(t, c, 2)
		forgeDeaths(t, c, "a-gateway1", nil, "o", "b", "B")
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			return cat.CreateBucketWith(t.Context(), labtest.Bucket, catalog.NewBucket{Locked: true})
		})
		forgeDeaths(t, c, "a-gateway1", refs, "r")
		awaitNamed(c)
	})
}

func TestNoWrongClockEndsARetention(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		fixture.EnableLocking(t, c, catalog.Term{})
		for _, ahead := range []time.Duration{4 * time.Second, 10 * time.Minute} { // the first counts as right
			until := time.Now().Add(30 * time.Second).Truncate(time.Second)
			v := fixture.PutRetained(t, c, load.Object{Key: "k", Size: 100}, until)
			c.Must(c.Sim.Skew(ahead, c.Sites[0]))
			time.Sleep(time.Until(until) - 2*time.Second)
			v.WantLocked(t, c, c.At(c.Sites[0])[0], until, "")
			time.Sleep(3 * time.Second)
			c.Must(v.Erase(t.Context(), c.At(c.Sites[0])[0]))
		}
	})
}
