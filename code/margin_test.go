package code

import (
	"errors"
	"slices"
	"testing"
)

// survives checks by rank that a loss decodes, and with bytes, that the data and the lost fragments come back.
func (s *stripe) survives(t *testing.T, lost Set, site int, withBytes bool) {
	t.Helper()
	if !s.Decodable(lost) || s.Margin(lost) < 0 {
		t.Fatalf("losing %v: Decodable %v, Margin %d", lost, s.Decodable(lost), s.Margin(lost))
	}
	if withBytes {
		s.read(t, 0, s.DataParts(), Situation{Site: site, Unusable: lost})
		s.repair(t, lost, Situation{Site: site, Unusable: lost})
	}
}

func TestEverySitePlusTwoNodes(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, cases := smallStripe(c), 0
		for site := range c.shape.Sites {
			for two := range subsets(everything(c).Minus(c.SiteSet(site)), 2) {
				cases++
				s.survives(t, two.Union(c.SiteSet(site)), cases%c.shape.Sites, share(cases, 41))
			}
		}
	})
}

func TestASiteOfLocalRepairsAsManyAsItHasParitiesEvenWithAnotherGone(t *testing.T) {
	t.Parallel()
	for _, shape := range append(possibleShapes("local"), wordShapes()...) {
		c, r := mustNew(t, shape), seeded()
		s := smallStripe(c)
		for range 5 {
			lost := c.SiteSet(0)
			for site := 1; site < shape.Sites; site++ {
				lost = lost.Union(sample(r, c.SiteSet(site), c.Width()-c.Share()))
			}
			s.survives(t, lost, 1, false)
			s.read(t, r.IntN(c.DataParts()), 1, Situation{Site: 1, Unusable: lost})
			if _, cost := s.repair(t, lost.Intersect(c.SiteSet(1)), Situation{Site: 1, Unusable: lost}); cost.CrossSite > 0 {
				t.Fatalf("%v without %v sends %v between sites", shape, lost, cost.CrossSite)
			}
			if one := sample(r, c.SiteSet(1).Minus(lost), 1); c.Decodable(lost.Union(one)) {
				t.Fatalf("%v decodes without %v and %v, which leave less than the data", shape, lost, one)
			}
		}
	}
}

func TestRandomLossesAtTheTolerance(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, r := smallStripe(c), seeded()
		for i := range 3000 {
			s.survives(t, bunched(r, c, c.Tolerance()), i%c.shape.Sites, share(i, 41))
		}
	})
}

func TestBeyondTheToleranceIsRightOrAnError(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, r, refused := smallStripe(c), seeded(), 0
		for range 100 {
			lost := bunched(r, c, c.Tolerance()+1+r.IntN(10))
			at := Situation{Site: r.IntN(c.shape.Sites+1) - 1, Unusable: lost}
			plan, err := c.PlanRead(0, c.DataParts(), at)
			if (err == nil) != c.Decodable(lost) || err != nil && !errors.Is(err, ErrUndecodable) {
				t.Fatalf("without %v: Decodable is %v, and the read says %v", lost, c.Decodable(lost), err)
			}
			if err == nil {
				s.check(t, plan, at, s.data)
			} else {
				refused++
			}
			want := sample(r, lost, 1+r.IntN(3))
			if plan, err := c.PlanRepair(want, at); err == nil {
				s.check(t, plan, at, s.fragmentsOf(want))
			} else if c.Decodable(lost) || !errors.Is(err, ErrUndecodable) {
				t.Fatalf("rebuilding %v without %v: %v", want, lost, err)
			}
		}
		if refused == 0 {
			t.Error("every loss decoded")
		}
	})
}

// This is the check by rank that lets possibleShapes accept a shape.
func TestEveryShape(t *testing.T) {
	t.Parallel()
	for _, profile := range Profiles() {
		for _, shape := range possibleShapes(profile) {
			t.Run(shape.String(), func(t *testing.T) {
				t.Parallel()
				c, r, cases := mustNew(t, shape), seeded(), 0
				s := smallStripe(c)
				for site := range shape.Sites {
					for two := range subsets(everything(c).Minus(c.SiteSet(site)), 2) {
						// Only for msr does this not follow from the degree of the polynomial, as the tolerance does.
						if cases++; profile == "msr" && shape.Sites == 4 || share(cases, 97) {
							s.survives(t, two.Union(c.SiteSet(site)), 0, false)
						}
					}
				}
				for i := range 100 {
					s.survives(t, bunched(r, c, c.Tolerance()), i%shape.Sites, i < 2)
				}
				ten := mustNew(t, Shape{profile, shape.Sites, 10, 0, 0, false})
				usual := must(ten.PlanRepair(SetOf(0), Situation{Unusable: SetOf(0)})).Cost.CrossSite
				if profile == "rs" {
					usual = float64(c.DataParts() - (c.Width() - 1))
				}
				for p := range everything(c).All() {
					if !share(int(p), 1+c.Fragments()/4) {
						continue
					}
					_, cost := s.repair(t, SetOf(p), Situation{Site: c.Site(p), Unusable: SetOf(p)})
					if !near(cost.CrossSite, usual) {
						t.Fatalf("rebuilding %d moved %v, want %v", p, cost.CrossSite, usual)
					}
				}
			})
		}
	}
}

// Margin's shortcut against its definition, for every count of losses in every site.
func TestMarginMatchesItsDefinition(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		known := map[[MaxSites]int]int{}
		var margin func(lost Set) int
		margin = func(lost Set) int {
			counts := c.countBySite(lost)
			if m, ok := known[counts]; ok {
				return m
			}
			var serious []int
			total, m := 0, c.Fragments()
			for site, n := range counts[:c.shape.Sites] {
				if n > c.design.spare {
					serious, total = append(serious, n), total+n
				}
				if n < c.Width() {
					m = min(m, 1+margin(lost.With(c.position(site, n))))
				}
			}
			if total > c.Tolerance() && total-slices.Max(serious) > 2 {
				m = -1
			}
			want := m
			if m < 0 && c.Decodable(lost) {
				want = 0
			}
			if got := c.Margin(lost); got != want || c.MarginByCount(lost) != m {
				t.Fatalf("Margin of %v lost is %d, and %d by count; want %d and %d", counts, got, c.MarginByCount(lost), want, m)
			}
			known[counts] = m
			return m
		}
		if got := margin(Set{}); got != c.Tolerance() {
			t.Errorf("a healthy stripe has a margin of %d", got)
		}
	})
}

func TestRankAgreesWithTheMargin(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		r := seeded()
		for range 2000 {
			lost := bunched(r, c, r.IntN(c.Tolerance()+8))
			if margin := c.Margin(lost); margin >= 0 {
				if more := sample(r, everything(c).Minus(lost), margin); !c.Decodable(lost.Union(more)) {
					t.Fatalf("%v has a margin of %d, but does not survive %v", lost, margin, more)
				}
			}
		}
	})
}
