package code

import (
	"bytes"
	"testing"
)

func TestCopiesTolerateWhatTheirProfileDoes(t *testing.T) {
	for _, profile := range Profiles() {
		for _, shape := range possibleShapes(profile) {
			c, whole := mustNew(t, shape), mustNew(t, shape.Copies())
			if whole.Tolerance() < c.Tolerance() || whole.Width() < 3 || whole.Width() > c.Width() || whole.shape.Sites != shape.Sites {
				t.Errorf("%v has %v", shape, whole.shape)
			}
			shape.Sites = 2
			if two := mustNew(t, shape.Copies()); two.Tolerance() < c.Tolerance() || two.Width() < 3 || two.Width() > c.Width() {
				t.Errorf("%v has %v", shape, two.shape)
			}
		}
	}
	for shape, want := range map[Shape]int{{"local", 4, 10, 0, 0, false}: 3, {"local", 3, 10, 0, 0, false}: 4, {"local", 3, 10, 0, 2, false}: 4, {"mbr", 4, 10, 0, 0, false}: 4, {"mbr", 3, 10, 0, 0, false}: 5} {
		if got := shape.Copies().PerSite; got != want {
			t.Errorf("%v has %d copies in a site, want %d", shape, got, want)
		}
	}
}

func TestAnyCopyLeftIsEnoughAndTheNearestIsUsed(t *testing.T) {
	t.Parallel()
	for _, shape := range []Shape{{copies, 4, 3, 0, 0, false}, {copies, 3, 4, 0, 0, false}, {copies, 2, 6, 0, 0, false}} {
		c := mustNew(t, shape)
		s := newStripe(c, 100)
		if !bytes.Equal(s.fragments, bytes.Repeat(s.data, 12)) {
			t.Fatal("the fragments are not the data")
		}
		for site := range shape.Sites {
			completed := append(bytes.Clone(s.data), dirty(100*(c.Width()-1))...)
			if c.Complete(site, completed); c.Share() != 1 || !bytes.HasPrefix(s.fragments, completed) {
				t.Fatalf("site %d cannot make its copies from one", site)
			}
		}
		for n := range uint64(1 << 12) {
			lost, site := Set{n}, int(n%7)%shape.Sites
			if c.Decodable(lost) != (lost.Len() < 12) || c.Margin(lost) != 11-lost.Len() {
				t.Fatalf("without %v: Decodable %v, Margin %d", lost, c.Decodable(lost), c.Margin(lost))
			}
			if !c.Decodable(lost) {
				continue
			}
			at, want := Situation{Site: site, Unusable: lost, Pick: uint(n / 5)}, Cost{SameSite: 1, Disk: 1}
			here := lost.Intersect(c.SiteSet(site))
			if here == c.SiteSet(site) {
				want.CrossSite = 1
			}
			plans := []*Plan{must(c.PlanRead(0, 1, at))}
			s.check(t, plans[0], at, s.data)
			if !here.Empty() {
				plans = append(plans, must(c.PlanRepair(here, at)))
				s.check(t, plans[1], at, s.fragmentsOf(here))
			}
			for _, plan := range plans {
				if want.Weighted = plan.Cost.Weighted; plan.Cost != want {
					t.Fatalf("in site %d without %v: %+v", site, lost, plan.Cost)
				}
			}
			if optimum := c.Optimum(here, Prices{}).CrossSite; !near(optimum, want.CrossSite) {
				t.Fatalf("the optimum for %v is %v", here, optimum)
			}
		}
	}
}

func TestReadsSpreadOverTheSitesCopies(t *testing.T) {
	c := mustNew(t, Shape{copies, 4, 3, 0, 0, false})
	var asked Set
	for pick := range uint(3) {
		asked = asked.With(must(c.PlanRead(0, 1, Situation{Site: 2, Pick: pick})).Sources[0].Helpers[0].Position)
	}
	if asked != c.SiteSet(2) {
		t.Errorf("asked %v", asked)
	}
}
