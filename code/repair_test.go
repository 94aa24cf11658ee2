package code

import (
	"errors"
	"flag"
	"math"
	"slices"
	"sync"
	"testing"
)

// exhaustive leaves no case of repair untried. It is off because a sample is much quicker. Use it after changing a code or the
// planner. See journal/code-planner.md.
var exhaustive = flag.Bool("exhaustive", false, "run real bytes through every case, where the default takes a share")

// share reports whether case i is among the one in n that get the slow treatment.
func share(i, n int) bool { return *exhaustive || i%n == 0 }

// The table of costs in docs/codes.md, for every loss of one, two or three fragments of any site.
func TestTrafficOfEveryLossInASite(t *testing.T) {
	table := map[Shape]struct {
		storage        float64
		tolerance      int
		traffic, bound [3]float64
	}{
		{"rs", 4, 10, 0, 0, false}:     {1.429, 12, [3]float64{19, 20, 21}, [3]float64{1.5, 3, 4.5}},
		{"msr", 4, 10, 0, 0, false}:    {1.429, 11, [3]float64{1.5, 3.5, 6.5}, [3]float64{1.5, 3, 4.5}},
		{"mbr", 4, 10, 0, 0, false}:    {1.446, 12, [3]float64{1, 3, 6}, [3]float64{1, 2.5, 4}},
		{"hybrid", 4, 10, 0, 0, false}: {1.558, 12, [3]float64{0, 1, 4}, [3]float64{0, 1, 7.0 / 3}},
		{"local", 4, 10, 0, 0, false}:  {1.6, 10, [3]float64{0, 0, 3}, [3]float64{0, 0, 1.5}},
		{"rs", 3, 10, 0, 0, false}:     {1.667, 12, [3]float64{9, 10, 11}, [3]float64{1, 2, 3}},
		{"msr", 3, 10, 0, 0, false}:    {1.667, 12, [3]float64{1, 2, 4}, [3]float64{1, 2, 3}},
		{"mbr", 3, 10, 0, 0, false}:    {1.667, 12, [3]float64{1, 2, 4}, [3]float64{1, 2, 3}},
		{"hybrid", 3, 10, 0, 0, false}: {1.765, 12, [3]float64{0, 1, 3}, [3]float64{0, 1, 2}},
		{"local", 3, 10, 0, 0, false}:  {1.8, 10, [3]float64{0, 0, 2}, [3]float64{0, 0, 4.0 / 3}},
		{"local", 4, 10, 0, 5, false}:  {1.6, 8, [3]float64{0, 0, 3}, [3]float64{0, 0, 1.5}},
		{"local", 4, 10, 0, 2, false}:  {1.6, 6, [3]float64{0, 0, 3}, [3]float64{0, 0, 1.5}},
		{"local", 3, 10, 0, 5, false}:  {1.8, 8, [3]float64{0, 0, 2}, [3]float64{0, 0, 4.0 / 3}},
		{"local", 3, 10, 0, 2, false}:  {1.8, 6, [3]float64{0, 0, 2}, [3]float64{0, 0, 4.0 / 3}},
		tenPlusThree:                   {1.733, 10, [3]float64{}, [3]float64{}},
		twentyPlusFour:                 {1.6, 20, [3]float64{}, [3]float64{}},
	}
	eachCode(t, func(t *testing.T, c *Code) {
		want, s := table[c.shape.Straight()], smallStripe(c)
		storage := float64(len(s.fragments)) / float64(len(s.data))
		if math.Abs(storage-want.storage) > 5e-4 || !near(storage, c.Overhead()) || c.Tolerance() != want.tolerance {
			t.Errorf("storage %v, Overhead %v, Tolerance %d, want %+v", storage, c.Overhead(), c.Tolerance(), want)
		}
		for site := range c.shape.Sites {
			for i := range 3 {
				for lost := range subsets(c.SiteSet(site), i+1) {
					_, cost := s.repair(t, lost, Situation{Site: site, Unusable: lost})
					bound := c.Optimum(lost, Prices{}).CrossSite
					if !near(cost.CrossSite, want.traffic[i]) || !near(bound, want.bound[i]) {
						t.Fatalf("losing %v moved %v against a bound of %v, want %+v", lost, cost.CrossSite, bound, want)
					}
				}
			}
		}
	})
}

// The second table: 40 of a site's 300 nodes die. Traffic is for each byte rebuilt.
func TestTrafficWhenFortyNodesDie(t *testing.T) {
	t.Parallel()
	choose := func(n, k int) float64 {
		ways := 1.0
		for i := range k {
			ways *= float64(n-i) / float64(i+1)
		}
		return ways
	}
	for shape, want := range map[Shape][4]float64{ // one domain and its bound, at random and its bound
		{"rs", 4, 10, 0, 0, false}:     {14.5, 1.5, 11.3, 1.51},
		{"msr", 4, 10, 0, 0, false}:    {1.63, 1.5, 1.84, 1.51},
		{"mbr", 4, 10, 0, 0, false}:    {1.25, 1.13, 1.55, 1.22},
		{"hybrid", 4, 10, 0, 0, false}: {0.25, 0.25, 0.68, 0.47},
		{"local", 4, 10, 0, 0, false}:  {0, 0, 0.53, 0.26},
		twentyPlusFour:                 {0, 0, 0.30, 0.15},
		tenPlusThree:                   {0, 0, 0.18, 0.09},
	} {
		c := mustNew(t, shape)
		s, mean := smallStripe(c), float64(c.Width())*40/300
		var got [4]float64
		var lost Set
		for n := 1; n <= c.Width(); n++ {
			lost = lost.With(Position(n - 1))
			_, cost := s.repair(t, lost, Situation{Unusable: lost})
			inDomain := max(0, 1-math.Abs(float64(n)-mean)) // the whole numbers on either side of the mean
			atRandom := choose(40, n) * choose(260, c.Width()-n) / choose(300, c.Width())
			for i, chance := range []float64{inDomain, atRandom} {
				got[2*i] += chance * cost.CrossSite / mean
				got[2*i+1] += chance * c.Optimum(lost, Prices{}).CrossSite / mean
			}
		}
		for i := range got {
			rounding := 0.00501
			if want[i] > 10 {
				rounding *= 10
			}
			if math.Abs(got[i]-want[i]) > rounding {
				t.Errorf("%v: got %.3f, want %v", shape, got, want)
			}
		}
	}
}

func TestReedSolomonYardstick(t *testing.T) {
	c := mustNew(t, Shape{"local", 4, 10, 0, 0, false})
	for lost, want := range map[int][2]float64{0: {0, 0}, 1: {19, 2}, 2: {20, 4}, 3: {21, 7}, 12: {28, 28}} {
		if whole, withSums := c.ReedSolomon(lost); [2]float64{whole, withSums} != want {
			t.Errorf("%d lost: %v whole and %v with sums, want %v", lost, whole, withSums, want)
		}
	}
}

// Of the 19 fragments, one site can give 10. So one dear link is avoided, and of two the cheaper carries 9.
func TestReedSolomonYardstickAtEachLinksPrice(t *testing.T) {
	c := mustNew(t, Shape{"local", 4, 10, 0, 0, false})
	for from, want := range map[[4]float64][2]float64{{60, 1, 1}: {19, 2}, {60, 10, 1}: {100, 11}} {
		prices := NewPrices(4, func(site, to int) float64 {
			if to != 3 {
				return 0
			}
			return from[site]
		})
		if whole, withSums := c.ReedSolomonPrice(3, 1, prices); [2]float64{whole, withSums} != want {
			t.Errorf("at %v: %v whole and %v with sums, want %v", from, whole, withSums, want)
		}
	}
}

// Each source in turn fails, with those before it in hand. By default a loss of two or three tries only one step.
func TestHelperWithdrawnAtEachStep(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, r, cases := smallStripe(c), seeded(), 0
		for site := range c.shape.Sites {
			for n := 1; n <= 3; n++ {
				for lost := range subsets(c.SiteSet(site), n) {
					cases++
					plan, _ := s.repair(t, lost, Situation{Site: site, Unusable: lost})
					for step, source := range plan.Sources {
						if n > 1 && !share(cases+step, len(plan.Sources)) {
							continue
						}
						gone := source.Helpers[r.IntN(len(source.Helpers))].Position
						s.repair(t, lost, Situation{Site: site, Unusable: lost.With(gone), Have: plan.Sources[:step]})
					}
				}
			}
		}
	})
}

// One helper after another fails, up to the tolerance, and what came from all the earlier plans is kept.
func TestHelpersWithdrawnOneAfterAnother(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, r := smallStripe(c), seeded()
		for range 15 {
			site := r.IntN(c.shape.Sites)
			lost := sample(r, c.SiteSet(site), 1+r.IntN(4))
			for at := (Situation{Site: site, Unusable: lost}); at.Unusable.Len() <= c.Tolerance(); {
				plan, _ := s.repair(t, lost, at)
				if all, _ := s.repair(t, lost, Situation{Site: site, Unusable: at.Unusable,
					Have: slices.Concat(at.Have, plan.Sources)}); len(all.Sources) > 0 {
					t.Fatalf("with all its sources in hand, the repair of %v asks for %d more", lost, len(all.Sources))
				}
				if len(plan.Sources) == 0 {
					break
				}
				failed := plan.Sources[r.IntN(len(plan.Sources))]
				at.Unusable = at.Unusable.With(failed.Helpers[r.IntN(len(failed.Helpers))].Position)
				for _, source := range plan.Sources {
					if source != failed && r.IntN(2) == 0 {
						at.Have = append(at.Have, source)
					}
				}
			}
		}
	})
}

// What is in hand may come from any plan at all: a read or a repair, for any site, without any nodes.
func TestSourcesFromUnrelatedPlans(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, r := smallStripe(c), seeded()
		var have []*Source
		for i := range 3000 {
			if !share(i, 50) {
				continue
			}
			at := Situation{Site: r.IntN(c.shape.Sites+1) - 1, Unusable: bunched(r, c, r.IntN(c.Tolerance()+1)), Have: have}
			var plan *Plan
			if first := r.IntN(c.DataParts()); r.IntN(2) == 0 {
				plan, _ = s.read(t, first, r.IntN(c.DataParts()-first+1)>>r.IntN(5), at)
			} else {
				plan, _ = s.repair(t, sample(r, at.Unusable, r.IntN(at.Unusable.Len()+1)), at)
			}
			have = slices.DeleteFunc(slices.Concat(have, plan.Sources), func(*Source) bool { return r.IntN(2) == 0 })
		}
	})
}

func TestSingleRepairReadsLittle(t *testing.T) {
	for profile, want := range map[string]float64{"mbr": 9 + 3*10.0/3, "hybrid": 9, "local": 5.5} {
		s := smallStripe(mustNew(t, Shape{profile, 4, 10, 0, 0, false}))
		for p := range everything(s.Code).All() {
			if _, cost := s.repair(t, SetOf(p), Situation{Site: s.Site(p), Unusable: SetOf(p)}); !near(cost.Disk, want) {
				t.Fatalf("%s: rebuilding %d read %v fragments from disks, want %v", profile, p, cost.Disk, want)
			}
		}
	}
}

func TestStalledSiteCostsMbrTwoMoreThirds(t *testing.T) {
	s, lost := smallStripe(mustNew(t, Shape{"mbr", 4, 10, 0, 0, false})), SetOf(3)
	plan, _ := s.repair(t, lost, Situation{Unusable: lost})
	for stalled := 1; stalled < 4; stalled++ {
		have := slices.DeleteFunc(slices.Clone(plan.Sources), func(s *Source) bool { return s.Site == stalled })
		_, cost := s.repair(t, lost, Situation{Unusable: lost.Union(s.SiteSet(stalled)), Have: have})
		if !near(cost.CrossSite, 2.0/3) {
			t.Errorf("replacing site %d moved %v", stalled, cost.CrossSite)
		}
	}
}

func TestStalledHelperCostsLocalTheSecondHalves(t *testing.T) {
	s, lost := smallStripe(mustNew(t, Shape{"local", 4, 10, 0, 0, false})), SetOf(3)
	plan, _ := s.repair(t, lost, Situation{Unusable: lost})
	for i, stalled := range plan.Sources {
		have := slices.Delete(slices.Clone(plan.Sources), i, i+1)
		_, cost := s.repair(t, lost, Situation{Unusable: lost.With(stalled.Helpers[0].Position), Have: have})
		if cost.CrossSite != 0 || cost.SameSite > 5 {
			t.Errorf("replacing helper %d moved %+v", stalled.Helpers[0].Position, cost)
		}
	}
}

func TestDamagedSitesStillHelpLocal(t *testing.T) {
	s, r := smallStripe(mustNew(t, Shape{"local", 4, 10, 0, 0, false})), seeded()
	for range 20 {
		want := sample(r, s.SiteSet(0), 3)
		lost := want
		for site := 1; site < 4; site++ {
			lost = lost.Union(sample(r, s.SiteSet(site), 2))
		}
		if _, cost := s.repair(t, want, Situation{Unusable: lost}); cost.CrossSite != 3 {
			t.Fatalf("rebuilding %v without %v moved %v", want, lost, cost.CrossSite)
		}
	}
}

// A site is rebuilt layer by layer, each at its own cost.
func TestWholeSite(t *testing.T) {
	for profile, want := range map[string]float64{"rs": 28, "msr": 27.5, "mbr": 27, "hybrid": 25, "local": 30} {
		s := smallStripe(mustNew(t, Shape{profile, 4, 10, 0, 0, false}))
		for site := range 4 {
			lost := s.SiteSet(site)
			if _, cost := s.repair(t, lost, Situation{Site: site, Unusable: lost}); cost.CrossSite != want {
				t.Errorf("%s: rebuilding site %d moved %v, want %v", profile, site, cost.CrossSite, want)
			}
		}
	}
}

func TestUsableFragmentIsCopied(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s := smallStripe(c)
		for p := range everything(c).All() {
			plan, cost := s.repair(t, SetOf(p), Situation{Site: 1})
			if cost.Disk != 1 || len(plan.Finish.steps) > 0 || plan.Sources[0].Sum != nil {
				t.Fatalf("copying %d cost %+v and %d steps", p, cost, len(plan.Finish.steps))
			}
		}
	})
}

func dearLink(a, b int, price float64) Prices {
	return NewPrices(4, func(from, to int) float64 {
		switch {
		case from == to:
			return 0
		case from == a && to == b:
			return price
		}
		return 1
	})
}

func TestPricesChooseTheSites(t *testing.T) {
	for _, test := range []struct {
		profile         string
		price, weighted float64
		avoided         bool
	}{
		{"rs", 1.1, 19, true},
		{"mbr", 1.5, 3.5 / 3, false},
		{"mbr", 10, 4.0 / 3, true},
		{"msr", 10, 2, true},
	} {
		s, lost := smallStripe(mustNew(t, Shape{test.profile, 4, 10, 0, 0, false})), SetOf(3)
		for dear := 1; dear < 4; dear++ {
			plan, cost := s.repair(t, lost, Situation{Unusable: lost, Prices: dearLink(dear, 0, test.price)})
			asked := slices.ContainsFunc(plan.Sources, func(s *Source) bool { return s.Site == dear })
			if asked == test.avoided || !near(cost.Weighted, test.weighted) {
				t.Errorf("%+v: site %d asked: %v, cost %+v", test, dear, asked, cost)
			}
		}
	}
}

func TestRepairsLoadTheLinksEvenly(t *testing.T) {
	t.Parallel()
	for _, profile := range Profiles() {
		c := mustNew(t, Shape{profile, 4, 10, 0, 0, false})
		var rows [4]int
		for lost := range subsets(c.SiteSet(0), 2) {
			for _, source := range must(c.PlanRepair(lost, Situation{Unusable: lost})).Sources {
				rows[source.Site] += source.Rows()
			}
		}
		if slices.Max(rows[1:]) > slices.Min(rows[1:])*11/10 {
			t.Errorf("%s: all the repairs of two fragments take %v rows from the three sites", profile, rows[1:])
		}
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	c, other := mustNew(t, Shape{"mbr", 4, 10, 0, 0, false}), mustNew(t, Shape{"rs", 4, 10, 0, 0, false})
	foreign := must(other.PlanRead(0, 1, Situation{})).Sources
	for name, r := range map[string]result[*Plan]{
		"position":    resultOf(c.PlanRepair(SetOf(40), Situation{})),
		"site":        resultOf(c.PlanRepair(SetOf(0), Situation{Site: 4})),
		"range":       resultOf(c.PlanRead(80, 4, Situation{})),
		"negative":    resultOf(c.PlanRead(-1, 1, Situation{})),
		"foreign":     resultOf(c.PlanRead(0, 1, Situation{Have: foreign})),
		"hand-filled": resultOf(c.PlanRead(0, 1, Situation{Have: []*Source{{}}})),
	} {
		if r.err == nil || errors.Is(r.err, ErrUndecodable) {
			t.Errorf("%s: got %v", name, r.err)
		}
	}
}

func TestProbeCatchesAWrongPlan(t *testing.T) {
	c := mustNew(t, Shape{"rs", 4, 10, 0, 0, false})
	at := Situation{Unusable: SetOf(3)}
	plan, want := must(c.PlanRepair(SetOf(3), at)), []address{3}
	swapped := *plan
	swapped.Sources = slices.Clone(plan.Sources)
	slices.Reverse(swapped.Sources)
	if !c.passesProbe(plan, want, at) {
		t.Error("the right plan fails")
	}
	if c.passesProbe(&swapped, want, at) || c.passesProbe(plan, []address{4}, at) {
		t.Error("a plan that gives the wrong bytes passes")
	}
	if c.passesProbe(plan, want, Situation{Unusable: SetOf(3, 4)}) {
		t.Error("a plan that asks an unusable helper passes")
	}
}

func TestPlansAreSharedBetweenGoroutines(t *testing.T) {
	c, lost := mustNew(t, Shape{"local", 4, 8, 0, 0, false}), SetOf(0, 2, 5)
	var group sync.WaitGroup
	for i := range 8 {
		group.Go(func() {
			s := newStripe(c, (1+40*i)*c.DataParts())
			plan := must(c.PlanRepair(lost, Situation{Unusable: lost}))
			if got, _ := s.execute(plan, nil); !slices.Equal(got, s.fragmentsOf(lost)) {
				t.Error("wrong bytes")
			}
		})
	}
	group.Wait()
}
