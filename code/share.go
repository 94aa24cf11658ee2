package code

import "slices"

// Carried returns the first of some fragments of one site: as many as determine them all.
func (c *Code) Carried(want Set) Set {
	all := slices.Collect(want.All())
	return SetOf(all[:min(len(all), c.Share())]...)
}

// PlanRest plans the making of the others from those. It has no sources, and its inputs are the carried fragments' parts.
func (c *Code) PlanRest(want Set) (*Plan, error) {
	carried, s := c.Carried(want), Situation{}
	for p := range carried.All() {
		s.Site = c.Site(p)
	}
	for site := range c.shape.Sites {
		s.Unusable = s.Unusable.Union(c.SiteSet(site))
	}
	s.Have = []*Source{c.Copies(carried)}
	return c.PlanRepair(want.Minus(carried), s)
}
