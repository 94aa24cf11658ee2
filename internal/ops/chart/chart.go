// Package chart draws scatter plots side by side, as SVG or PNG.
//
// A Figure is laid out once into strokes, dots and words, which both formats then draw.
// It exists because a plotting library would add 8 MB to a binary that every node runs.
package chart

import (
	"image/color"
	"math"
	"slices"
	"strconv"
)

// Figure is a row of panels over one legend, which lists the named series of the first panel.
type Figure struct {
	Title  string
	Panels []Panel
}

// Panel is one pair of axes. The vertical one starts at zero and has a square-root scale,
// so that zero, a fraction and twenty can all be told apart.
type Panel struct {
	Title, XLabel, YLabel string
	Series                []Series
}

// Series is points that are drawn alike.
type Series struct {
	Name   string
	Color  color.RGBA
	Style  Style
	Points []Point
}

// Style is how a series is drawn.
type Style int

// The styles.
const (
	Dots Style = iota
	Rings
	Line
)

// Point is a value with an optional label.
type Point struct {
	X, Y  float64
	Label string
}

// Sizes, in SVG's pixels.
const (
	panelWidth, height          = 540, 620
	left, right, top, bottom    = 70, 24, 92, 96
	textSize, dotRadius, stroke = 12.5, 4.5, 1.75
)

var (
	paper = color.RGBA{255, 255, 255, 255}
	ink   = color.RGBA{31, 41, 51, 255}
	muted = color.RGBA{98, 110, 123, 255}
	grid  = color.RGBA{228, 232, 236, 255}
)

type xy struct{ x, y float64 }

// canvas is what a format must be able to draw.
type canvas interface {
	line(points []xy, width float64, c color.RGBA)
	disc(at xy, radius float64, c color.RGBA)
	// text writes s on a baseline through at. An align of 0 starts it there, 0.5 centres it, and 1 ends it.
	text(at xy, s string, size, align float64, c color.RGBA)
}

func (f *Figure) width() int { return panelWidth * len(f.Panels) }

// textWidth is an estimate, since an SVG's font is the viewer's choice.
func textWidth(s string) float64 { return 0.55 * textSize * float64(len([]rune(s))) }

func (f *Figure) draw(c canvas) {
	c.text(xy{16, 26}, f.Title, 15, 0, ink)
	for i, p := range f.Panels {
		p.draw(c, float64(i*panelWidth))
	}
	at := xy{left, height - 22}
	for _, s := range f.Panels[0].Series {
		if s.Name != "" {
			s.draw(c, s.Style.sample(at))
			c.text(xy{at.x + 16, at.y + 4}, s.Name, textSize, 0, ink)
			at.x += textWidth(s.Name) + 44
		}
	}
}

func (s Style) sample(at xy) []xy {
	if s == Line {
		return []xy{{at.x - 10, at.y}, {at.x + 10, at.y}}
	}
	return []xy{at}
}

func (s Series) draw(c canvas, points []xy) {
	if s.Style == Line {
		c.line(points, stroke, s.Color)
		return
	}
	for _, at := range points {
		if s.Style == Rings {
			c.line(circle(at, dotRadius+2.5), 1.25, s.Color)
		} else {
			c.disc(at, dotRadius, s.Color)
		}
	}
}

func circle(centre xy, radius float64) []xy {
	const sides = 24
	points := make([]xy, sides+1)
	for i := range points {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / sides)
		points[i] = xy{centre.x + radius*cos, centre.y + radius*sin}
	}
	return points
}

func (p Panel) draw(c canvas, shift float64) {
	x0, x1, y0, y1 := shift+left, shift+panelWidth-right, float64(height-bottom), float64(top)
	xs, ys := p.ticks()
	place := func(x, y float64) xy {
		return xy{x0 + (x1-x0)*(x-xs[0])/(xs[len(xs)-1]-xs[0]), y0 + (y1-y0)*math.Sqrt(max(0, y)/ys[len(ys)-1])}
	}
	number := func(v float64) string { return strconv.FormatFloat(v, 'g', 6, 64) }
	for _, y := range ys {
		at := place(xs[0], y)
		c.line([]xy{at, {x1, at.y}}, 1, grid)
		c.text(xy{x0 - 10, at.y + 4}, number(y), textSize, 1, muted)
	}
	for _, x := range xs {
		at := place(x, 0)
		c.line([]xy{at, {at.x, y0 + 5}}, 1, muted)
		c.text(xy{at.x, y0 + 22}, number(x), textSize, 0.5, muted)
	}
	c.line([]xy{{x0, y0}, {x1, y0}}, 1, muted)
	c.text(xy{x0, top - 30}, p.Title, 14, 0, ink)
	c.text(xy{x0, top - 12}, p.YLabel, textSize, 0, muted)
	c.text(xy{(x0 + x1) / 2, y0 + 44}, p.XLabel, textSize, 0.5, muted)

	var taken []box
	for _, s := range p.Series {
		points := make([]xy, len(s.Points))
		for i, v := range s.Points {
			points[i] = place(v.X, v.Y)
			r := dotRadius
			if s.Style == Line {
				r = stroke / 2
			}
			taken = append(taken, box{points[i].x - r, points[i].y - r, 2 * r, 2 * r})
		}
		s.draw(c, points)
	}
	frame := box{x0, y1 - textSize, x1 - x0 + right, y0 - y1 + textSize}
	for _, s := range p.Series {
		for _, v := range s.Points {
			if v.Label != "" {
				b := labelBox(place(v.X, v.Y), textWidth(v.Label), frame, taken)
				taken = append(taken, b)
				c.text(xy{b.x + b.w/2, b.y + b.h - 2}, v.Label, textSize, 0.5, s.Color)
			}
		}
	}
}

// ticks picks round values that span the points.
func (p Panel) ticks() (xs, ys []float64) {
	lo, hi, tallest := math.Inf(1), math.Inf(-1), 0.0
	for _, s := range p.Series {
		for _, v := range s.Points {
			lo, hi, tallest = min(lo, v.X), max(hi, v.X), max(tallest, v.Y)
		}
	}
	if hi <= lo {
		lo, hi = max(0, hi), max(0, hi)+1
	}
	step := roundUp((hi - lo) / 7)
	for i := math.Floor(lo/step - 0.1); i <= math.Ceil(hi/step+0.1); i++ {
		xs = append(xs, i*step)
	}
	if tallest == 0 {
		tallest = 1
	}
	for y := roundUp(tallest); y > tallest/50; y = roundUp(y / 3) {
		ys = append(ys, y)
	}
	ys = append(ys, 0)
	slices.Reverse(ys)
	return xs, ys
}

// roundUp returns the least of 1, 2 or 5 times a power of ten that is not below v.
func roundUp(v float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(v)))
	for _, m := range []float64{1, 2, 5} {
		if m*power >= v {
			return m * power
		}
	}
	return 10 * power
}

type box struct{ x, y, w, h float64 }

func (a box) overlaps(b box) bool {
	return a.x < b.x+b.w && b.x < a.x+a.w && a.y < b.y+b.h && b.y < a.y+a.h
}

func (a box) within(b box) bool {
	return a.x >= b.x && a.y >= b.y && a.x+a.w <= b.x+b.w && a.y+a.h <= b.y+b.h
}

// labelBox finds a free place beside a point: to its right, left, above, or above a corner.
func labelBox(at xy, w float64, frame box, taken []box) box {
	const gap, h = dotRadius + 6, textSize
	beside, above := at.y-h/2, at.y-gap-h
	places := []box{
		{at.x + gap, beside, w, h}, {at.x - gap - w, beside, w, h}, {at.x - w/2, above, w, h},
		{at.x + gap/2, above, w, h}, {at.x - gap/2 - w, above, w, h},
	}
	for _, b := range places {
		if b.within(frame) && !slices.ContainsFunc(taken, b.overlaps) {
			return b
		}
	}
	return places[2]
}
