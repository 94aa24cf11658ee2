package security_test

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A healer of site a sees on its own nodes the stripes of a write that is under way in site b, and buries them.
func TestAHealerStopsNoOtherSitesClients(t *testing.T) {
	bug.Known(t, "healer_stops_writes")
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], load.Object{Key: "slow", Size: 80e6}, nil)
		time.Sleep(5 * time.Second)
		var seen []stripe.ID
		fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) bool {
			if site == 0 && !id.Reserved() {
				seen = append(seen, id)
			}
			return false
		})
		ledgers := fixture.DialAs(c, "a-healer1", 1)
		defer ledgers.Close()
		dead, err := catalog.New([]*clientv3.Client{ledgers}).Settle(t.Context(), seen, time.Time{})
		c.Note("of %d fragments under way, the healer buries %d stripes (%v)", len(seen), len(dead), err)
		c.Must(finish())
	})
}
