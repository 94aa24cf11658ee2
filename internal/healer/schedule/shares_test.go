package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// onFourSites has volumes of uneven sizes on the first four of some sites.
func onFourSites(limits ...int64) (s Shares) {
	for _, limit := range limits {
		s.Sites = append(s.Sites, SiteStanding{Limit: limit * 1e6, Nodes: 16, Takes: true})
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for id := range volume.ID(400) {
		v := &volume.Volume{ID: id, Shape: code.Shape{Profile: "local", Sites: 4, PerSite: 10}, Sites: []topology.SiteID{0, 1, 2, 3}}
		s.Volumes = append(s.Volumes, Sized{v, 500 + rng.Int64N(1000), true})
	}
	return s
}

// settleShares has each site take a few shares in turn, under a new leader each time, until none wants any.
func settleShares(t *testing.T, s Shares) (held []int64, moved int64) {
	gave, took := map[topology.SiteID]bool{}, map[topology.SiteID]bool{}
	for before := int64(-1); before != moved; {
		before = moved
		for site := range topology.SiteID(len(s.Sites)) {
			offers := s.For(site, true).Offers
			for _, o := range offers[:min(len(offers), 4)] {
				gave[o.Donor], took[site] = true, true
				if gave[site] || took[o.Donor] || o.Index(site) >= 0 {
					t.Fatalf("site %d needlessly takes volume %d from %d", site, o.ID, o.Donor)
				}
				o.Sites[o.Index(o.Donor)], moved = site, moved+o.Share
			}
		}
	}
	held = make([]int64, len(s.Sites))
	for _, v := range s.Volumes {
		for _, site := range v.Sites {
			held[site] += v.Share
		}
	}
	return held, moved
}

func TestNewSitesFillByTheirSizesAndNoShareMovesTwice(t *testing.T) {
	for _, added := range [][]int64{{2}, {1}, {1, 2}, {2, 2, 1, 3}} {
		s := onFourSites(append([]int64{2, 2, 2, 2}, added...)...)
		var moved int64
		s.held, moved = settleShares(t, s)
		for site := topology.SiteID(4); int(site) < len(s.Sites); site++ {
			moved -= s.held[site]
			if part := s.fill(site, 0) / s.mean(); part < fillTo || part > 1 {
				t.Errorf("of %v, site %d has %.2f of the mean", added, site, part)
			}
		}
		if moved != 0 {
			t.Errorf("of %v, %d bytes moved in vain", added, moved)
		}
	}
}

func TestASiteThatVacatesMovesOnlyItsOwnShares(t *testing.T) {
	s := onFourSites(2, 2, 2, 2, 1, 1)
	s.Sites[0].Takes, s.Sites[0].Vacates = false, true
	if held, moved := settleShares(t, s); held[0] != 0 || moved != held[1] || slices.Max(held[4:])-slices.Min(held[4:]) > 1500 {
		t.Errorf("%d bytes moved, and the sites hold %v", moved, held)
	}
	s = onFourSites(2, 2, 2, 2, 1)
	s.Sites[0].Takes, s.Sites[0].Vacates, s.Sites[4].Limit = false, true, 100e3
	if held, _ := settleShares(t, s); held[4] > 100e3 || held[4] < 99e3 || s.For(1, false).Stranded == 0 {
		t.Errorf("a site with room for 100 kB got %d bytes", held[4])
	}
}

func TestALostSiteGoesBeforeADrainingOne(t *testing.T) {
	for out := range topology.SiteID(2) {
		s := onFourSites(2, 2, 2, 2, 2)
		s.Sites[0].Vacates, s.Sites[1].Vacates, s.Sites[out].Out = true, true, true
		if donor := s.For(4, false).Offers[0].Donor; donor != out {
			t.Errorf("site %d goes before %d", donor, out)
		}
	}
}

func TestASiteThatIsALittleEmptierTakesNothing(t *testing.T) {
	s := onFourSites(10, 10, 10, 10, 10)
	settleShares(t, s)
	for limit, takes := range map[int64]bool{12e6: false, 15e6: true} {
		s.Sites[4].Limit = limit
		if deal := s.For(4, false); len(deal.Offers) > 0 != takes || deal.Filling != takes {
			t.Errorf("grown to %d it takes %d shares", limit, len(deal.Offers))
		}
	}
}
