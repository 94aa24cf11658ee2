package code

import (
	"math"
	"testing"
)

// With equal prices the linear program must give the two inequalities of docs/codes.md, solved by bisection.
func TestOptimumIsTheCutSetBound(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		data, d := float64(c.DataParts())/float64(c.Parts()), float64(c.shape.Sites-1)
		var lost Set
		for n := 1.0; int(n) <= c.Width(); n++ {
			lost = lost.With(c.position(1, int(n)-1))
			low, high := 0.0, n
			for range 50 {
				beta := (low + high) / 2
				held := d * float64(c.Width())
				for helpers := d; helpers > 1; helpers-- {
					held -= max(0, n-helpers*beta)
				}
				if data <= held-2-max(0, n-2-beta)+1e-12 && data <= held-max(0, n-beta)+1e-12 {
					high = beta
				} else {
					low = beta
				}
			}
			got, bound := c.Optimum(lost, Prices{}), Bound(c.shape.Sites, c.Width(), data, int(n))
			if !near(got.CrossSite, d*high) || !near(got.Weighted, d*high) || !near(bound, d*high) {
				t.Errorf("%v lost: Optimum %+v, Bound %v, want %v", n, got, bound, d*high)
			}
		}
	})
}

func TestOptimumAddsUpSites(t *testing.T) {
	c := mustNew(t, Shape{"mbr", 4, 10, 0, 0, false})
	cents := NewPrices(4, func(int, int) float64 { return 0.02 })
	if got := c.Optimum(SetOf(0, 10, 11), cents); !near(got.CrossSite, 1+2.5) || !near(got.Weighted, 0.02*3.5) {
		t.Errorf("got %+v", got)
	}
}

func TestOptimumAvoidsADearLink(t *testing.T) {
	// Without site 1, the two cuts that put site 0 second each need a whole fragment from one link.
	got := mustNew(t, Shape{"msr", 4, 10, 0, 0, false}).Optimum(SetOf(0), dearLink(1, 0, 100))
	if !near(got.CrossSite, 2) || !near(got.Weighted, 2) {
		t.Errorf("got %+v", got)
	}
}

func TestNoPlanBeatsTheOptimumAtAnyPrices(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		r := seeded()
		for range 10 {
			prices := NewPrices(c.shape.Sites, func(from, to int) float64 {
				if from == to {
					return 0
				}
				return math.Exp(3 * r.Float64())
			})
			var paid, least float64
			for n, site := 1+r.IntN(4), 0; site < c.shape.Sites; site++ {
				lost := sample(r, c.SiteSet(site), n)
				paid += must(c.PlanRepair(lost, Situation{Site: site, Unusable: lost, Prices: prices})).Cost.Weighted
				least += c.Optimum(lost, prices).Weighted
			}
			if paid < least-1e-6 {
				t.Errorf("at %v the plans cost %v, and the optimum is %v", prices, paid, least)
			}
		}
	})
}

func TestBoundAtTheEdges(t *testing.T) {
	if got := Bound(MaxSites, 10, 48, 1); !near(got, 2.5) {
		t.Errorf("six sites, one lost: %v", got)
	}
	if got := Bound(4, 10, 28.5, 1); !math.IsInf(got, 1) {
		t.Errorf("more data than survives: %v", got)
	}
}

// The largest programs, at prices that are equal, wildly apart, and free.
func TestOptimumOnManySites(t *testing.T) {
	t.Parallel()
	r := seeded()
	for sites := 5; sites <= MaxSites; sites++ {
		c := mustNew(t, Shape{"local", sites, 10, 0, 0, false})
		for n := 3; n <= c.Width(); n++ {
			if !share(n, 6) {
				continue
			}
			var lost Set
			for site := range sites {
				lost = lost.Union(sample(r, c.SiteSet(site), n))
			}
			even := c.Optimum(lost, Prices{}).CrossSite
			uneven := c.Optimum(lost, NewPrices(sites, func(int, int) float64 { return float64(r.IntN(3) << r.IntN(12)) }))
			if even <= 0 || uneven.CrossSite < even-1e-6 {
				t.Errorf("%d lost in each of %d sites: %v at equal prices, and %+v at others", n, sites, even, uneven)
			}
		}
	}
}
