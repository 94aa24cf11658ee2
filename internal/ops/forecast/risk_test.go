package forecast

import (
	"math"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Another model, which sampled the volumes' layouts, gave 38% and 0.9% for sites that are 80% full, and a heal of 27 hours.
// See journal/chance-of-loss.md.
func TestSparesMakeARackBesideALostSiteSurvivable(t *testing.T) {
	t.Parallel()
	eighty := func(edit func(*topology.Cluster)) *Forecast {
		return tidewater(func(c *topology.Cluster) {
			c.Workload.StoredBytes, c.Spares, c.Placement = 8.98e15, 2, topology.Spread
			edit(c)
		})
	}
	risk := func(edit func(*topology.Cluster)) *Risk { return eighty(edit).Risk }
	f := eighty(func(*topology.Cluster) {})
	r, slower := f.Risk, f.Profile("local").Rack.HealSeconds/3600/27
	near(t, "the chance without spares", r.WithoutSpares.RackBesideSite, 1-math.Pow(1-0.38, slower), 0.04)
	near(t, "the chance with them", r.RackBesideSite, 0.009, 0.004)
	near(t, "bytes held", r.HeldPerStored, 1.87, 0.01)

	if off := risk(func(c *topology.Cluster) { c.Spares = 0 }); off.Chances != r.WithoutSpares || off.HeldPerStored != 1.6 {
		t.Errorf("with spares off, the risk is %+v, and not %+v", off, r.WithoutSpares)
	}
	bursts := risk(func(c *topology.Cluster) { c.Workload.RandomLossesPerYear = 1 })
	// Forty at random always take five of some volume, so the chance is that of their meeting a lost site.
	near(t, "what a yearly burst adds", bursts.Yearly-r.Yearly, 0.04*atLeastOne(30.0/365*3/4), 1e-4)
}

func TestAHealNeedsAboutAsMuchNetworkAsItsDisksCanMove(t *testing.T) {
	t.Parallel()
	n := asItIs().Needs
	near(t, "MB/s for each disk", n.NetworkPerDisk/1e6, 175, 25)
	near(t, "cores for each disk", n.CoresPerDisk, 0.6, 0.1)
	near(t, "the uplink, in disks", n.RackUplink/n.NetworkPerDisk, 35, 1e-6)
}
