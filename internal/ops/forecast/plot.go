package forecast

import (
	"bytes"
	"fmt"
	"image/color"
	"io"
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/regrow-archive/regrow/code"
)

const pictureWidth, pictureHeight, titleHeight = 810, 660, 36 // in points

var (
	grey, pale = color.RGBA{98, 110, 123, 255}, color.RGBA{222, 226, 231, 255}
	// A mark for each profile and then the rival. Shapes differ too, so that none depends on telling colours apart.
	marks = []draw.GlyphStyle{
		{Radius: 4, Shape: draw.BoxGlyph{}, Color: color.RGBA{213, 94, 0, 255}},
		{Radius: 5, Shape: draw.PyramidGlyph{}, Color: color.RGBA{230, 159, 0, 255}},
		{Radius: 5, Shape: draw.TriangleGlyph{}, Color: color.RGBA{170, 68, 153, 255}},
		{Radius: 4, Shape: draw.SquareGlyph{}, Color: color.RGBA{0, 135, 98, 255}},
		{Radius: 4, Shape: draw.CircleGlyph{}, Color: color.RGBA{0, 114, 178, 255}},
		{Radius: 4, Shape: draw.CrossGlyph{}, Color: color.Black},
	}
	optimumMark = draw.GlyphStyle{Radius: 7, Shape: draw.RingGlyph{}, Color: grey}
)

// Plot draws, as "svg" or "png", the two trade-offs for one dead node and for many: storage against cross-site
// traffic, and bytes moved against their cost.
func (f *Forecast) Plot(format string) ([]byte, error) {
	var picture interface {
		vg.CanvasSizer
		io.WriterTo
	}
	switch format {
	case "svg":
		picture = vgsvg.New(pictureWidth, pictureHeight)
	case "png":
		picture = vgimg.PngCanvas{Canvas: vgimg.NewWith(vgimg.UseWH(pictureWidth, pictureHeight), vgimg.UseDPI(144))}
	default:
		return nil, fmt.Errorf("a plot is drawn as .svg or .png, and not as %q", format)
	}
	node, random := f.model.scatteredFailures()
	panels := [][]*plot.Plot{
		f.panels("One node", node, func(p Profile) Scenario { return p.Node }, func(r *Rival) float64 { return r.Node }),
		f.panels(fmt.Sprint(f.RackNodes, " nodes at random"), random,
			func(p Profile) Scenario { return p.Random }, func(r *Rival) float64 { return r.Random }),
	}
	page, whole := newPanel(f.Cluster, "", ""), draw.New(picture)
	page.HideAxes()
	page.Title.TextStyle.YAlign = draw.YTop - 0.5 // clear of the edge
	page.Draw(whole)
	tiles := draw.Tiles{Rows: 2, Cols: 2, PadX: 24, PadY: 18, PadTop: titleHeight, PadBottom: 8, PadLeft: 8, PadRight: 16}
	for i, row := range panels {
		for j, p := range row {
			p.Draw(tiles.At(whole, j, i))
		}
	}
	var out bytes.Buffer
	_, err := picture.WriteTo(&out)
	// An SVG's reader may not have the library's font, and these two have its widths.
	return bytes.ReplaceAll(out.Bytes(), []byte("font-family:Liberation Sans"), []byte("font-family:Arial,Helvetica,sans-serif")), err
}

// panels gives the two plots of one failure.
func (f *Forecast) panels(name string, of failure, scenario func(Profile) Scenario, rival func(*Rival) float64) []*plot.Plot {
	storage := newPanel(name+": more storage, less traffic between sites",
		"bytes on disk for each byte stored", "cross-site bytes for each byte rebuilt (square-root scale)")
	cost := newPanel(name+": the bill follows where bytes go",
		"all bytes moved for each byte rebuilt, inside sites too", "dollars for each TB rebuilt (square-root scale)")
	for _, p := range []*plot.Plot{storage, cost} {
		p.Add(&plotter.Grid{Horizontal: draw.LineStyle{Color: pale, Width: 0.5}})
	}
	bound := &plotter.Line{XYs: f.bound(of), LineStyle: draw.LineStyle{Color: grey, Width: 1.25}}
	storage.Add(bound)
	dot := func(x, y float64, mark draw.GlyphStyle) *plotter.Scatter {
		return &plotter.Scatter{XYs: plotter.XYs{{X: x, Y: y}}, GlyphStyle: mark}
	}
	for i, p := range f.Profiles {
		s, mark := scenario(p), marks[i%len(marks)]
		moved, traffic := s.CrossSite+s.SameSite, dot(p.StorageOverhead, s.CrossSite, mark)
		storage.Add(traffic)
		storage.Legend.Add(p.Name, traffic)
		stem := plotter.XYs{{X: moved, Y: s.DollarsPerTB}, {X: moved, Y: s.OptimumPerTB}}
		cost.Add(&plotter.Line{XYs: stem, LineStyle: draw.LineStyle{Color: pale, Width: 1.25}},
			dot(moved, s.OptimumPerTB, optimumMark), dot(moved, s.DollarsPerTB, mark))
	}
	if rs := f.Profile(yardstick); rs != nil {
		sums := dot(rs.StorageOverhead, rival(f.Rival), marks[len(marks)-1])
		storage.Add(sums)
		storage.Legend.Add(yardstick+" with sums", sums)
	}
	storage.Legend.Add(fmt.Sprintf("bound, %d fragments a site", f.model.perSite), bound)
	cost.Legend.Add("a profile's optimum", dot(0, 0, optimumMark))
	storage.Legend.XOffs = pictureWidth / 5
	for _, p := range []*plot.Plot{storage, cost} {
		margin := max(p.X.Max-p.X.Min, 0.1) / 20
		p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = p.X.Min-margin, p.X.Max+margin, 0, max(1.35*p.Y.Max, 1)
	}
	return []*plot.Plot{storage, cost}
}

func newPanel(title, x, y string) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, x, y
	p.Title.Padding, p.Legend.Top, p.Legend.Left, p.Legend.Padding = 8, true, true, 3
	p.X.Tick.Marker, p.Y.Scale, p.Y.Tick.Marker = plot.TickerFunc(evenTicks), squareRoot{}, squareRoot{}
	for _, text := range []*font.Font{
		&p.Title.TextStyle.Font, &p.Legend.TextStyle.Font,
		&p.X.Label.TextStyle.Font, &p.X.Tick.Label.Font, &p.Y.Label.TextStyle.Font, &p.Y.Tick.Label.Font,
	} {
		text.Variant, text.Size = "Sans", 10
	}
	p.Title.TextStyle.Font.Size = 12
	return p
}

// squareRoot is a scale from zero on which zero, a fraction and twenty can all be told apart.
type squareRoot struct{}

func (squareRoot) Normalize(_, top, y float64) float64 { return math.Sqrt(max(0, y) / top) }

func (squareRoot) Ticks(_, top float64) []plot.Tick {
	ticks := []plot.Tick{tick(0)}
	for _, y := range roundNumbers(top/100, top) {
		ticks = append(ticks, tick(y))
	}
	return ticks
}

// evenTicks are at round numbers. The library's own would be at 1.43, 1.53 and 1.62.
func evenTicks(lo, hi float64) (ticks []plot.Tick) {
	step := roundNumbers((hi-lo)/7, hi-lo)[0]
	for i := math.Ceil(lo / step); i*step <= hi; i++ {
		ticks = append(ticks, tick(i*step))
	}
	return ticks
}

func tick(v float64) plot.Tick { return plot.Tick{Value: v, Label: strconv.FormatFloat(v, 'g', 6, 64)} }

// roundNumbers are 1, 2 and 5 times the powers of ten, between two bounds.
func roundNumbers(lo, hi float64) (all []float64) {
	for power := math.Pow(10, math.Floor(math.Log10(lo))); power <= hi; power *= 10 {
		all = append(all, power, 2*power, 5*power)
	}
	return slices.DeleteFunc(all, func(v float64) bool { return v < lo || v > hi })
}

// bound traces the least cross-site traffic of any code with the cluster's fragments in each site,
// from the least storage of the profiles to a little beyond the most.
func (f *Forecast) bound(of failure) plotter.XYs {
	const steps = 120
	m, lo, hi := f.model, f.Profiles[0].StorageOverhead, 0.0
	for _, p := range f.Profiles {
		lo, hi = min(lo, p.StorageOverhead), max(hi, p.StorageOverhead*1.02)
	}
	var points plotter.XYs
	for i := range steps + 1 {
		overhead := lo + (hi-lo)*float64(i)/steps
		data := float64(m.width*m.perSite) / overhead
		least := m.perRebuilt(of, m.perSite, func(_, lost int) float64 { return code.Bound(m.width, m.perSite, data, lost) })
		if least < math.Inf(1) { // otherwise no code stores that much
			points = append(points, plotter.XY{X: overhead, Y: least})
		}
	}
	return points
}
