package forecast

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// plannedSites gives the active sites. Repairs are planned for a stripe in the first of them, so if
// there are more than a stripe has, the smallest come first: they heal slowest.
func plannedSites(c *topology.Cluster) []*topology.Site {
	sites := c.ActiveSites()
	if len(sites) > c.Width() {
		slices.SortStableFunc(sites, func(a, b *topology.Site) int { return cmp.Compare(placement.Limit(a, 0), placement.Limit(b, 0)) })
	}
	return sites
}

// fillable is how much of the sites' room stripes can use. No site gets more than one share of each, so
// whichever k sites are the largest, the others must hold the remaining width-k shares.
func (m *model) fillable(room func(site) float64) float64 {
	var sizes, bounds []float64
	for _, s := range m.sites {
		sizes = append(sizes, room(s))
	}
	slices.Sort(sizes)
	var smaller float64
	for i, size := range sizes {
		smaller += size
		if shares := m.width - (len(sizes) - 1 - i); shares > 0 {
			bounds = append(bounds, smaller/float64(shares)*float64(m.width))
		}
	}
	return slices.Min(bounds)
}

// rawCapacity leaves out the room that no stripe can use.
func (m *model) rawCapacity() float64 { return m.fillable(func(s site) float64 { return s.capacity }) }

// rawLimit is what clients may fill of that, beside the room that each site keeps to rebuild a rack.
func (m *model) rawLimit() float64 { return m.fillable(func(s site) float64 { return s.limit }) }

// shareOf is a site's part of all the fragments.
func (m *model) shareOf(s site) float64 { return min(s.capacity/m.rawCapacity(), 1/float64(m.width)) }

// atHome is the chance that a client's own site has a share of a stripe.
func (m *model) atHome() float64 { return float64(m.width) / float64(len(m.sites)) }
