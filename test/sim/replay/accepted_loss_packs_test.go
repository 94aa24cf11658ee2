package replay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The log is cut between the objects' writes and their packing, and the originals have been erased.
func TestASearchGivesObjectsTheCopiesWhoseCommitsWereLost(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 10s --reclaim-after 2s --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		objects := fixture.PutEach(t, c, "tile", 64)
		ledgerFiles := func() []stripe.ID {
			var ids []stripe.ID
			all, _ := files(t, c)
			for _, f := range all[segment] {
				ids = append(ids, f.Ref.ID)
			}
			return ids
		}
		before := ledgerFiles()
		time.Sleep(40 * time.Second)
		c.Lab("destroy", ledgers(c)...)
		later := slices.DeleteFunc(ledgerFiles(), func(id stripe.ID) bool { return slices.Contains(before, id) })
		slices.SortFunc(later, stripe.ID.Compare)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool {
			return slices.Contains(later[:len(later)-1], id)
		})
		c.Lab("start", ledgers(c)...)
		fixture.RestoreMetadata(c, "--accept-loss")
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.Mended == 0 || r.SetAside > 0 {
			t.Errorf("the search gives %+v", r)
		}
		time.Sleep(time.Minute) // for the healers, who must leave the copies alone
		for _, o := range objects {
			c.Must(c.Clients[0].Get(t.Context(), o))
		}
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.Mended+r.SetAside+r.FromFragments > 0 {
			t.Errorf("a second search gives %+v", r)
		}
	})
}
