package code

import (
	"errors"
	"math"
	"slices"
)

// A Relay is another route for a repair that draws on several sites. One of them computes some of the lost fragments
// from its own share and the others' sums, and passes on only those. The damaged site makes the rest by itself.
// No more bytes cross in all, but most of them do so between the surviving sites, whose links would otherwise be idle.
type Relay struct {
	Via
	Plan *Plan // by which it makes them
	Rest *Plan // of the damaged site, once it has them
}

// Via names a relay.
type Via struct {
	Site    int
	Carried Set // the fragments that it passes on
}

// Relays lists the relays for a repair that send no more between sites than PlanRepair's plan, and cost no more there.
func (c *Code) Relays(want Set, s Situation) (relays []Relay) {
	direct, err := c.PlanRepair(want, s)
	if err != nil || direct.Joint || c.design.noSums {
		return nil
	}
	far := slices.DeleteFunc(slices.Clone(direct.Sources), func(source *Source) bool { return source.Site == s.Site })
	if len(far) < 2 {
		return nil
	}
	// A relay cannot send less than the largest share. Positions in the layered code come first, and only they can be carried.
	largest := slices.MaxFunc(far, func(a, b *Source) int { return a.Rows() - b.Rows() })
	var carried Set
	for p := range want.Intersect(s.Unusable).All() {
		if carried.Len()*c.Parts() < largest.Rows() {
			carried = carried.With(p)
		}
	}
	fragments := float64(carried.Len())
	if carried.Empty() || fragments >= direct.Cost.CrossSite {
		return nil
	}
	after := s
	after.Have = append(slices.Clip(s.Have), c.Copies(carried))
	rest, err := c.PlanRepair(want, after)
	if err != nil || rest.Cost.CrossSite > 0 {
		return nil
	}
	noMore := func(a, b float64) bool { return a <= b+1e-9*math.Abs(b) }
	for _, source := range far {
		plan, err := c.PlanRelay(carried, Situation{Site: source.Site, Unusable: s.Unusable, Prices: s.Prices})
		if err == nil && noMore(fragments+plan.Cost.CrossSite, direct.Cost.CrossSite) &&
			noMore(fragments*s.Prices.of(source.Site, s.Site)+c.linkPrice(plan, source.Site, s.Prices), c.linkPrice(direct, s.Site, s.Prices)) {
			relays = append(relays, Relay{Via{source.Site, carried}, plan, rest})
		}
	}
	return relays
}

// PlanRelay is PlanRepair for fragments of another site, which is asked for nothing.
func (c *Code) PlanRelay(carried Set, s Situation) (*Plan, error) {
	for p := range carried.All() {
		s.Unusable = s.Unusable.Union(c.SiteSet(c.Site(p)))
	}
	plan, err := c.PlanRepair(carried, s)
	if err == nil && plan.Joint {
		return nil, errors.New("code: a relay would take in whole sites for this")
	}
	return plan, err
}

// Copies returns the source that is some fragments of one site, as they are. There must be at least one.
func (c *Code) Copies(positions Set) *Source {
	o := order{code: c}
	for p := range positions.All() {
		o.site = c.Site(p)
		for part := range c.Parts() {
			o.plain = append(o.plain, c.address(p, part))
		}
	}
	return o.source()
}

// linkPrice is what a plan pays for the links into its site.
func (c *Code) linkPrice(plan *Plan, site int, prices Prices) (price float64) {
	for _, source := range plan.Sources {
		if source.Site != site {
			price += float64(source.Rows()) / float64(c.Parts()) * prices.of(source.Site, site)
		}
	}
	return price
}
