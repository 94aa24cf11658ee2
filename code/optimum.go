package code

import (
	"maps"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code/internal/simplex"
)

type optimumKey struct {
	code   *Code
	lost   int
	prices Prices
}

var optima = newCache[optimumKey, []Cost](256)

// Optimum returns CrossSite and Weighted of the cut-set bound for a loss: the least that any code could pay that
// stores as much in as many fragments and survives a site plus two nodes.
//
// For t losses in a site, a linear program gives every directed link its traffic so that the cost of such a loss
// in each site in turn is least. A site's optimum is the traffic into it, and the sites with losses are added up.
// Traffic inside sites is left out. For whole copies the bound is exact: a site that has none left needs one.
func (c *Code) Optimum(lost Set, p Prices) Cost {
	var total Cost
	for site, t := range c.countBySite(lost) {
		if c.shape.Whole() && t == c.width {
			cheapest := math.Inf(1)
			for from := range (below(c.shape.Sites) &^ (1 << site)).all() {
				cheapest = min(cheapest, p.of(from, site))
			}
			total.CrossSite++
			total.Weighted += cheapest
		} else if t > 0 {
			bound := optima.get(optimumKey{c, t, p}, func() []Cost {
				data := float64(c.DataParts()) / float64(c.Parts())
				return cheapestTraffic(c.shape.Sites, cuts(c.shape.Sites, c.width, data, t), p)
			})[site]
			total.CrossSite += bound.CrossSite
			total.Weighted += bound.Weighted
		}
	}
	return total
}

// Bound is Optimum's CrossSite at equal prices, for any code that keeps data fragments' worth in width fragments
// in each of 3 to MaxSites sites. It is infinite if so much data cannot survive a site plus two nodes.
func Bound(sites, width int, data float64, lostInSite int) float64 {
	if data > float64((sites-1)*width-2) {
		return math.Inf(1)
	}
	return cheapestTraffic(sites, cuts(sites, width, data, lostInSite), Prices{})[0].CrossSite
}

// cheapestTraffic returns the traffic into each site that satisfies the cuts at the least total cost.
func cheapestTraffic(sites int, cuts map[mask]float64, p Prices) []Cost {
	links := sites * sites // link from*sites+to; those from a site to itself are in no cut, and stay zero
	// One more variable is at least each site's bill. A tiny price on it and on every byte picks, from equally cheap
	// answers, the most even one.
	const tiny = 1e-7
	costs, dearest := make([]float64, links+1), 0.0
	for link := range links {
		if link/sites != link%sites {
			costs[link] = p.of(link/sites, link%sites)
			dearest = max(dearest, costs[link])
		}
	}
	for link := range links {
		if dearest > 0 {
			costs[link] /= dearest
		}
		costs[link] += tiny
	}
	costs[links] = tiny

	var constraints []simplex.Constraint
	for _, cut := range slices.Sorted(maps.Keys(cuts)) {
		weights := make([]float64, len(costs))
		for link := range cut.all() {
			weights[link] = 1
		}
		constraints = append(constraints, simplex.Constraint{Weights: weights, AtLeast: cuts[cut]})
	}
	for to := range sites {
		weights := make([]float64, len(costs))
		for from := range sites {
			weights[from*sites+to] = -costs[from*sites+to]
		}
		weights[links] = 1
		constraints = append(constraints, simplex.Constraint{Weights: weights})
	}

	bounds := make([]Cost, sites)
	for link, traffic := range simplex.Minimize(costs, constraints)[:links] {
		bounds[link%sites].CrossSite += traffic
		bounds[link%sites].Weighted += traffic * p.of(link/sites, link%sites)
	}
	return bounds
}

// cuts returns the least traffic that each set of links must carry.
//
// Let all sites but one lose t fragments in turn, each repaired in time. A site then holds nothing new beyond its
// survivors and what it received from the sites not before it. Yet together they must hold the data, also if two
// fragments of the last are gone. So what any group of them falls short by must fit in the room to spare.
func cuts(sites, width int, data float64, t int) map[mask]float64 {
	room := float64((sites-1)*width) - data
	cuts := map[mask]float64{}
	var extend func(before, links mask, short float64)
	extend = func(before, links mask, short float64) {
		for site := range (below(sites) &^ before).all() {
			var into mask
			for from := range (below(sites) &^ before &^ (1 << site)).all() {
				into |= 1 << (from*sites + site)
			}
			if before.len() < sites-2 {
				extend(before|1<<site, links, short)
				extend(before|1<<site, links|into, short+float64(t))
				continue
			}
			// The last site counts t-2 against two fragments less room, or t, which is the same; or it is left out.
			cuts[links|into] = max(cuts[links|into], short+float64(t)-room)
			cuts[links] = max(cuts[links], short+2-room)
		}
	}
	extend(0, 0, 0)
	maps.DeleteFunc(cuts, func(_ mask, least float64) bool { return least <= 0 })
	return cuts
}

// ReedSolomon returns the cross-site traffic with which the "rs" profile, on the same sites, rebuilds lostInSite
// fragments of one site: when it fetches whole fragments, and when each site sends partial sums. That profile
// keeps whole copies too, and repairs them in the same way.
func (c *Code) ReedSolomon(lostInSite int) (whole, withSums float64) {
	return c.ReedSolomonPrice(0, lostInSite, Prices{})
}

// ReedSolomonPrice is ReedSolomon for a loss in the given site, by the cheapest plans, with each fragment at its link's price.
func (c *Code) ReedSolomonPrice(site, lostInSite int, p Prices) (whole, withSums float64) {
	rs := c
	if !c.shape.Whole() {
		var err error
		if rs, err = New(Shape{Profile: "rs", Sites: c.shape.Sites, PerSite: c.shape.PerSite}); err != nil {
			panic(err) // rs has every shape that another profile has
		}
	}
	var lost Set
	for node := range min(lostInSite, rs.width) {
		lost = lost.With(Position(site*rs.width + node))
	}
	traffic := func(style style) (price float64) {
		plan, err := rs.planRepair(lost, Situation{Site: site, Unusable: lost, Prices: p}, style)
		if err != nil {
			panic(err) // every code survives a site
		}
		for _, source := range plan.Sources {
			if source.Site != site {
				price += float64(source.Rows()) * p.of(source.Site, site)
			}
		}
		return price / float64(rs.Parts())
	}
	return traffic(style{noSums: true}), traffic(style{})
}
