package takeover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// thinStripe stores an object and then many more, and takes some positions from the first while repair is paused.
// Each site has six positions, and a stripe needs twelve fragments, of which at most four count in one site.
func thinStripe(t *testing.T, c *labtest.Cluster, lost func(code.Position) bool) (stripe.Ref, *volume.Volume) {
	c.Stored = []load.Object{{Key: "thin", Size: 1.5e6}}
	c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
	ref := fixture.StoredStripes(t, c)[0]
	for shared := false; !shared; {
		c.FillAt(c.Clients[:1], 6e6, load.Sizes{Large: 1.5e6})
		shared = slices.ContainsFunc(fixture.StoredStripes(t, c), func(r stripe.Ref) bool { return r.Volume == ref.Volume && r.ID != ref.ID })
	}
	c.Healed()
	c.Run("repair", "pause")
	time.Sleep(3 * time.Second)
	fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, p code.Position) bool { return id == ref.ID && lost(p) })
	return ref, c.Map().Volumes[ref.Volume]
}

func drainFirstSite(t *testing.T, c *labtest.Cluster, v *volume.Volume) {
	drain(c, c.Sites[v.Sites[0]])
	c.Run("repair", "resume")
	for began := time.Now(); c.Map().Volumes[v.ID].Touches(v.Sites[0]); time.Sleep(time.Second) {
		if time.Since(began) > 3*time.Minute {
			t.Fatalf("one bad stripe keeps its volume from moving: %+v", c.Map().Volumes[v.ID])
		}
	}
}

func TestAVolumeMovesWithAllThatIsLeftOfABadStripe(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		ref, v := thinStripe(t, c, func(p code.Position) bool { return p >= 3 && p < 12 })
		drainFirstSite(t, c, v)
		time.Sleep(40 * time.Second)
		now := c.Map().Volumes[v.ID]
		if n := fixture.FragmentsOf(t, c, ref, now); n != 15 || now.Lost() != 1 {
			t.Errorf("the holders have %d of the bad stripe's 15 fragments, and the gaps are %+v", n, now.Gaps)
		}
		c.Must(c.Clients[0].Delete(t.Context(), c.Stored[0].Key))
		c.Stored = c.Stored[1:]
		awaitVacated(c, c.Sites[v.Sites[0]])
		c.Healed()
		c.Lab("destroy", c.Nodes(c.Sites[v.Sites[0]])...)
		c.VerifyAtTolerance(c.Sites[v.Sites[1]])
	})
}

func TestAStripeThatALostSiteLeftUnreadableComesBackWithIt(t *testing.T) {
	donorReturns(t, func(*labtest.Cluster) {})
}

// The restored map has no trace of the donor, and at first none of the gap.
func TestSuchAStripeComesBackAfterTheMapIsLost(t *testing.T) {
	donorReturns(t, func(c *labtest.Cluster) {
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c)
	})
}

func donorReturns(t *testing.T, meanwhile func(*labtest.Cluster)) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		ref, v := thinStripe(t, c, func(p code.Position) bool { return p >= 6 && p < 12 })
		donor := c.Sites[v.Sites[0]]
		c.Lab("kill", donor)
		drainFirstSite(t, c, v)
		time.Sleep(20 * time.Second)
		meanwhile(c)
		c.Lab("start", donor)
		c.Healed()
		if n := fixture.FragmentsOf(t, c, ref, c.Map().Volumes[v.ID]); n != len(v.Nodes) {
			t.Errorf("%d of %d fragments are back", n, len(v.Nodes))
		}
		c.Verify(c.Clients)
	})
}
