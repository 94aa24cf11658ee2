package forecast

import (
	"fmt"
	"image/color"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/ops/chart"
)

var (
	blue, orange = color.RGBA{23, 98, 171, 255}, color.RGBA{191, 87, 0, 255}
	grey, pale   = color.RGBA{98, 110, 123, 255}, color.RGBA{205, 211, 217, 255}
)

// Figure plots the two trade-offs: storage against cross-site traffic, and bytes moved against their cost.
func (f *Forecast) Figure() *chart.Figure {
	storage := chart.Panel{
		Title:  "A little more storage ends repair traffic between sites",
		XLabel: "bytes on disk for each byte stored",
		YLabel: "cross-site bytes for each byte rebuilt (square-root scale)",
	}
	cost := chart.Panel{
		Title:  "The bill follows where bytes go, not how many move",
		XLabel: "all bytes moved for each byte rebuilt, inside sites too",
		YLabel: "dollars for each TB rebuilt (square-root scale)",
	}
	node, _, random := f.model.failures()
	for _, c := range []struct {
		name     string
		color    color.RGBA
		failure  failure
		scenario func(Profile) Scenario
		rival    func(*Rival) float64
	}{
		{"one node", blue, node,
			func(p Profile) Scenario { return p.Node }, func(r *Rival) float64 { return r.Node }},
		{fmt.Sprint(f.RackNodes, " nodes at random"), orange, random,
			func(p Profile) Scenario { return p.Random }, func(r *Rival) float64 { return r.Random }},
	} {
		var traffic, dollars, least []chart.Point
		for _, p := range f.Profiles {
			s := c.scenario(p)
			traffic = append(traffic, chart.Point{X: p.StorageOverhead, Y: s.CrossSite, Label: p.Name})
			dollars = append(dollars, chart.Point{X: s.CrossSite + s.SameSite, Y: s.DollarsPerTB, Label: p.Name})
			least = append(least, chart.Point{X: s.CrossSite + s.SameSite, Y: s.OptimumPerTB})
			stem := []chart.Point{{X: s.CrossSite + s.SameSite, Y: s.DollarsPerTB}, least[len(least)-1]}
			cost.Series = slices.Insert(cost.Series, 0, chart.Series{Color: pale, Style: chart.Line, Points: stem})
		}
		if rs := f.Profile(yardstick); rs != nil {
			traffic = append(traffic, chart.Point{X: rs.StorageOverhead, Y: c.rival(f.Rival), Label: yardstick + " with sums"})
		}
		storage.Series = append(storage.Series,
			chart.Series{Name: c.name, Color: c.color, Points: traffic},
			chart.Series{Name: fmt.Sprintf("its bound, at %d fragments a site", f.model.perSite),
				Color: c.color, Style: chart.Line, Points: f.bound(c.failure)})
		cost.Series = append(cost.Series,
			chart.Series{Color: c.color, Points: dollars},
			chart.Series{Color: c.color, Style: chart.Rings, Points: least})
	}
	storage.Series = append(storage.Series,
		chart.Series{Name: "a profile's optimum", Color: grey, Style: chart.Rings})
	return &chart.Figure{Title: f.Cluster, Panels: []chart.Panel{storage, cost}}
}

// bound traces the least cross-site traffic of any code with the cluster's fragments in each site,
// from the least storage of the profiles to a little beyond the most.
func (f *Forecast) bound(of failure) []chart.Point {
	const steps = 120
	m, lo, hi := f.model, f.Profiles[0].StorageOverhead, 0.0
	for _, p := range f.Profiles {
		lo, hi = min(lo, p.StorageOverhead), max(hi, p.StorageOverhead*1.02)
	}
	var points []chart.Point
	for i := range steps + 1 {
		overhead := lo + (hi-lo)*float64(i)/steps
		data := float64(len(m.sites)*m.perSite) / overhead
		least := m.perRebuilt(of, m.perSite, func(_, lost int) float64 { return code.Bound(len(m.sites), m.perSite, data, lost) })
		if least < math.Inf(1) { // otherwise no code stores that much
			points = append(points, chart.Point{X: overhead, Y: least})
		}
	}
	return points
}
