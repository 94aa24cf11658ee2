package code

import (
	"bytes"
	"testing"
)

// viaRelay runs both of a relay's plans on real bytes, and gives the fragments that crossed between sites.
func (s *stripe) viaRelay(t *testing.T, r Relay, lost Set, site int) float64 {
	t.Helper()
	first := s.check(t, r.Plan, Situation{Site: r.Site, Unusable: lost.Union(s.SiteSet(site))}, s.fragmentsOf(r.Carried))
	if made, _ := s.execute(r.Rest, []*Source{s.Copies(r.Carried)}); !bytes.Equal(made, s.fragmentsOf(lost)) || r.Rest.Cost.CrossSite > 0 {
		t.Fatalf("site %d does not make %v by itself from %v", site, lost, r.Carried)
	}
	return first.CrossSite + float64(r.Carried.Len())
}

func TestARelaySendsNoMoreAndGivesTheSameFragments(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, random := smallStripe(c), seeded()
		for site := range c.shape.Sites {
			for n := 1; n <= c.Width(); n++ {
				lost := sample(random, c.SiteSet(site), n)
				at := Situation{Site: site, Unusable: lost}
				direct, relays := must(c.PlanRepair(lost, at)), c.Relays(lost, at)
				for _, r := range relays {
					if sent := s.viaRelay(t, r, lost, site); sent > direct.Cost.CrossSite+1e-9 {
						t.Errorf("losing %v sends %v by site %d, and %v directly", lost, sent, r.Site, direct.Cost.CrossSite)
					}
				}
				if c.shape.Profile == "local" && direct.Cost.CrossSite > 0 && len(relays) != c.shape.Sites-1 {
					t.Errorf("losing %v has %d relays", lost, len(relays))
				}
			}
		}
	})
}

func TestARelayIsListedOnlyIfItCostsNoMore(t *testing.T) {
	c := mustNew(t, Shape{Profile: "local", Sites: 4, PerSite: 10})
	prices := NewPrices(4, func(from, to int) float64 { return map[[2]int]float64{{1, 2}: 3, {1, 3}: 1}[[2]int{from, to}] + 1 })
	relays := c.Relays(c.SiteSet(0), Situation{Unusable: c.SiteSet(0), Prices: prices})
	if len(relays) != 1 || relays[0].Site != 1 || relays[0].Carried.Len() != 10 {
		t.Errorf("site 1's links to the other survivors are dear, and the relays are %+v", relays)
	}
}
