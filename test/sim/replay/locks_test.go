package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestNoRestoreShortensALock(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		ctx := t.Context()
		fixture.EnableLocking(t, c, catalog.Term{})
		first, extended := time.Now().Add(10*time.Second), time.Now().Add(40*time.Second)
		v := fixture.PutRetained(t, c, load.Object{Key: "k", Size: 2e6}, first)
		extend := func(until time.Time) {
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
				longer := catalog.Retention{Mode: catalog.Compliance, Until: until.UnixMilli()}
				_, err := cat.SetRetention(ctx, catalog.Name{Bucket: labtest.Bucket, Key: v.Key}, longer, false)
				return err
			})
		}
		extend(extended)
		time.Sleep(10 * time.Second) // for the roll

		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c)
		v.WantLocked(t, c, c.Clients[1], extended, "")

		loseChanges(t, c, func() { extend(time.Now().Add(time.Hour)) })
		time.Sleep(time.Until(extended))
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			c.Eventually("", func() error { return cat.ConfirmBucket(ctx, labtest.Bucket) })
			return nil
		})
		v.WantLocked(t, c, c.Clients[1], extended, catalog.HoldOn)
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.ReleaseHolds(ctx, labtest.Bucket) })
		c.Must(v.Erase(ctx, c.Clients[1]))
	})
}
