package code

import "testing"

const bothSpares SpareSet = 0b11

// Each spare saves the links three fragments, until nothing crosses. None is read that saves nothing.
func TestEachSpareStandsInForOneFragmentFromOtherSites(t *testing.T) {
	t.Parallel()
	random := seeded()
	for _, shape := range []Shape{defaultShape, twentyPlusFour, tenPlusThree, {"local", 3, 10, 0, 0, false}} {
		c := mustNew(t, shape)
		s := smallStripe(c)
		for n := 1; n <= c.Width(); n++ {
			for spares := range bothSpares + 1 {
				site := random.IntN(shape.Sites)
				lost := sample(random, c.SiteSet(site), n)
				plan, cost := s.repair(t, lost, Situation{Site: site, Unusable: lost, Spares: spares})
				short := max(0, n-c.design.spare)
				used := min(short, spares.Len())
				if want := float64((short - used) * (shape.Sites - 1)); !near(cost.CrossSite, want) || plan.Spares.Len() != used {
					t.Errorf("%v without %v, with spares %02b: %.2f crosses and %02b are read; want %v and %d", shape, lost, spares, cost.CrossSite, plan.Spares, want, used)
				}
				if intake := plan.Intake(site); n > 1 && !near(intake, float64(c.Width()-n+used)+cost.CrossSite) && short > 0 {
					t.Errorf("%v without %v, with spares %02b: it takes in %.2f", shape, lost, spares, intake)
				}
			}
		}
	}
}

func TestASiteMendsItselfFromSparesWhileAnotherIsGone(t *testing.T) {
	t.Parallel()
	c := mustNew(t, defaultShape)
	s, i := smallStripe(c), 0
	for n := 3; n <= 4; n++ {
		for lost := range subsets(c.SiteSet(1), n) {
			all := lost.Union(c.SiteSet(3))
			if c.Decodable(all) || !c.Decodable(c.BeyondSpares(all, n-2)) || c.Decodable(c.BeyondSpares(all, n-3)) {
				t.Fatalf("without %v, it does not take just %d spares", all, n-2)
			}
			if i++; share(i, 7) {
				s.repair(t, lost, Situation{Site: 1, Unusable: all, Spares: bothSpares})
			}
		}
	}
}

// Whatever is lost, wanted and in hand, a plan with spares is right, and exists and costs no more wherever one without does.
func TestSparesNeverMakeAPlanWorse(t *testing.T) {
	t.Parallel()
	c, random := mustNew(t, defaultShape), seeded()
	s := smallStripe(c)
	for range 150 {
		here := sample(random, c.SiteSet(0), 3+random.IntN(5))
		want := sample(random, here, 1+random.IntN(here.Len())).Union(sample(random, c.SiteSet(0), random.IntN(2)))
		at := Situation{Unusable: here.Union(sample(random, everything(c), random.IntN(9)))}
		if first, err := c.PlanRepair(want, Situation{Unusable: sample(random, here, 1+random.IntN(3)), Spares: bothSpares}); err == nil {
			at.Have = first.Sources[:random.IntN(len(first.Sources)+1)]
		}
		without, err := c.PlanRepair(want, at)
		if at.Spares = SpareSet(1 + random.IntN(3)); err != nil {
			continue
		}
		if _, cost := s.repair(t, want, at); cost.CrossSite > without.Cost.CrossSite+1e-9 {
			t.Errorf("for %v without %v, %.2f crosses with spares and %.2f without", want, at.Unusable, cost.CrossSite, without.Cost.CrossSite)
		}
	}
}

// A spare may turn out to lack a stripe after the other sites have sent their sums.
func TestSumsStayGoodWhenASpareFails(t *testing.T) {
	t.Parallel()
	c, random := mustNew(t, defaultShape), seeded()
	s := smallStripe(c)
	for range 20 {
		lost := sample(random, c.SiteSet(2), 5+random.IntN(3))
		at := Situation{Site: 2, Unusable: lost, Spares: bothSpares}
		first, _ := s.repair(t, lost, at)
		at.Have, at.Spares = first.Sources, SpareSet(random.IntN(3))
		if _, cost := s.repair(t, lost, at); !near(cost.CrossSite, float64(3*(2-at.Spares.Len()))) {
			t.Errorf("without %v, %.2f more crosses when only spares %02b are left", lost, cost.CrossSite, at.Spares)
		}
	}
}

func TestReadsUseNoSpares(t *testing.T) {
	c := mustNew(t, defaultShape)
	if plan, _ := smallStripe(c).read(t, 0, 1, Situation{Unusable: SetOf(0, 1, 2), Spares: bothSpares}); plan.Spares != 0 {
		t.Errorf("a read takes spares %02b", plan.Spares)
	}
}
