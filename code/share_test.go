package code

import "testing"

func TestTheCarriedFragmentsMakeTheRestOfASite(t *testing.T) {
	local := Shape{Profile: "local", Sites: 4, PerSite: 10}
	for shape, carried := range map[Shape]int{local: 10, {Profile: "local", Sites: 3, PerSite: 10}: 10, local.Copies(): 1} {
		c, err := New(shape)
		if err != nil {
			t.Fatal(err)
		}
		for site := range shape.Sites {
			for _, want := range []Set{c.SiteSet(site), c.SiteSet(site).Without(c.position(site, 0))} {
				fetch, err := c.PlanRepair(c.Carried(want), Situation{Site: -1, Unusable: SetOf(c.position(site, 1))})
				if err != nil || fetch.Cost.CrossSite != float64(carried) {
					t.Fatalf("%v: fetching %v from a site that lacks one: %+v, %v", shape, want, fetch, err)
				}
				if rest, err := c.PlanRest(want); err != nil || len(rest.Sources) > 0 {
					t.Errorf("%v: the rest of %v: %+v, %v", shape, want, rest, err)
				}
			}
		}
	}
}
