package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestARuleWhoseWithdrawalWasLostRemovesNothingUntilItIsPutAgain(t *testing.T) {
	labtest.Simulate(t, roomy+" --lifecycle-day 20s", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "k", Size: 1000}
		c.Must(c.Clients[0].Put(t.Context(), o))
		fixture.ExpireAfterADay(t, c, "", "Enabled")
		loseChanges(t, c, func() { fixture.ExpireAfterADay(t, c, "", "Disabled") })
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			c.Eventually("the bucket confirmed", func() error { return cat.ConfirmBucket(t.Context(), labtest.Bucket) })
			return nil
		})
		time.Sleep(40 * time.Second)
		c.Must(c.Clients[1].Get(t.Context(), o))
		fixture.ExpireAfterADay(t, c, "", "Enabled")
		if time.Sleep(20 * time.Second); load.StatusOf(c.Clients[1].Get(t.Context(), o)) != 404 {
			t.Error("the rule has not gone on")
		}
	})
}
