package forecast

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// shaped is the profile that has a choice of shapes.
const shaped = "local"

// asQuick is how much longer than the quickest a heal may take and count as no slower. The forecast is no closer than that.
const asQuick = 1.15

// shapes forecasts the file's shape of local, and the three that docs/codes.md compares, if they fit.
func (m *model) shapes() (all []Profile) {
	for _, s := range [][2]int{{10, 0}, {20, 2}, {10, 1}, {m.perSite, m.extra}} {
		name := fmt.Sprint(s[0], "+", code.UsualParities+s[1])
		if slices.ContainsFunc(all, func(p Profile) bool { return p.Name == name }) {
			continue
		}
		if p, err := m.profile(code.Shape{Profile: shaped, Sites: m.width, PerSite: s[0], Extra: s[1]}); err == nil {
			p.Name = name
			all = append(all, p)
		}
	}
	return all
}

// Words is one choice of fragments_per_word. It changes neither storage nor what repair sends between sites.
type Words struct {
	FragmentsPerWord  int     `json:"fragments_per_word"`
	ToleratedFailures int     `json:"tolerated_failures"`
	SiteOut           SiteOut `json:"site_out"`
}

// words forecasts each that the file's fragments_per_site and local_parities allow, if there is a choice.
func (m *model) words() (all []Words) {
	for word := range m.perSite {
		c, err := code.New(code.Shape{Profile: shaped, Sites: m.width, PerSite: m.perSite, Extra: m.extra, Word: word})
		if err != nil {
			continue
		}
		if fits, helpers, err := m.fitsWithASiteOut(c); err == nil {
			all = append(all, Words{cmp.Or(word, m.perSite), c.Tolerance(), SiteOut{helpers, fits}})
		}
	}
	if len(all) < 2 {
		return nil
	}
	slices.SortFunc(all, func(a, b Words) int { return b.FragmentsPerWord - a.FragmentsPerWord })
	return all
}

// expected is a kind of loss: how often it comes, how soon it should be healed, and how a profile fares.
type expected struct {
	what    string
	perYear float64
	nodes   int
	within  time.Duration
	Scenario
}

func (m *model) expect(p *Profile) []expected {
	w := m.load
	return []expected{
		{"one node", 365 * w.NodeLossesPerDay, 1, w.HealNodeWithin, p.Node},
		{"a rack", w.RackLossesPerYear, m.rackNodes, w.HealRackWithin, p.Rack},
		{"half of two racks", w.TwoRackLossesPerYear, m.rackNodes, w.HealRackWithin, p.TwoRacks},
		{fmt.Sprint(m.rackNodes, " nodes at random"), w.RandomLossesPerYear, m.rackNodes, w.HealRackWithin, p.Random},
	}
}

// slowAt names the first expected loss that p heals neither within its target nor about as soon as any shape.
func (f *Forecast) slowAt(p *Profile) string {
	for i, e := range f.model.expect(p) {
		quickest := e.HealSeconds
		for j := range f.Shapes {
			quickest = min(quickest, f.model.expect(&f.Shapes[j])[i].HealSeconds)
		}
		if e.perYear > 0 && e.HealSeconds > max(e.within.Seconds(), asQuick*quickest) {
			return fmt.Sprintf("takes %s to heal %s, where %s can be had", units.Seconds(e.HealSeconds), e.what, units.Seconds(quickest))
		}
	}
	return ""
}

// recommendShape takes the lowest bill among the shapes that are slow at nothing, or among all if each is.
func (f *Forecast) recommendShape() {
	if len(f.Shapes) == 0 {
		return
	}
	byBill := func(a, b Profile) int { return cmp.Compare(round(a.YearlyCost/b.YearlyCost), 1) }
	quick := slices.DeleteFunc(slices.Clone(f.Shapes), func(p Profile) bool { return f.slowAt(&p) != "" })
	reason := "Of the shapes that heal the expected losses in time, or about as soon as any, it has the lowest bill."
	if len(quick) == 0 {
		quick, reason = f.Shapes, "Each shape is slow at some expected loss, and it has the lowest bill."
	}
	best := slices.MinFunc(quick, byBill)
	for _, p := range f.Shapes {
		if slow := f.slowAt(&p); byBill(p, best) < 0 {
			reason += fmt.Sprintf(" %s costs %s a year less, but %s.", p.Name, units.Dollars(best.YearlyCost-p.YearlyCost), slow)
		}
	}
	for _, p := range f.Shapes {
		if s := p.code.Shape(); !p.Regenerates && (p.Name == best.Name || s.PerSite == f.model.perSite && s.Extra == f.model.extra) {
			reason += fmt.Sprintf(" %s does not regenerate: one loss is rebuilt from %d whole fragments.", p.Name, s.PerSite)
		}
	}
	f.RecommendedShape, f.ShapeReason = best.Name, reason+f.model.finerDomains(&f.Shapes[0])
}

// finerDomains says how many power domains would let a shape rebuild any two inside their site, if there are fewer.
func (m *model) finerDomains(p *Profile) string {
	if p.TwoRacks.CrossSite == 0 || m.placement == topology.Pairs { // pairs put two fragments in a domain, however many there are
		return ""
	}
	each := (p.code.Width() - p.code.Share()) / 2
	domains := (p.code.Width() + each - 1) / each
	return fmt.Sprintf(" Finer power domains would do what a wider shape does, for losses that follow them: with %d or more in a site, of up to %d nodes, "+
		"%s rebuilds any two with nothing between sites.", domains, m.smallest().nodes/domains, p.Name)
}
