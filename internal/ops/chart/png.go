package chart

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"math"

	"golang.org/x/image/font"
	"golang.org/x/image/font/gofont/goregular"
	"golang.org/x/image/font/opentype"
	"golang.org/x/image/math/fixed"
	"golang.org/x/image/vector"
)

// density is a PNG's pixels for each of the layout's.
const density = 2

// PNG draws the figure as pixels.
func (f *Figure) PNG() ([]byte, error) {
	typeface, err := opentype.Parse(goregular.TTF)
	if err != nil {
		return nil, err
	}
	r := &raster{typeface: typeface, image: image.NewRGBA(image.Rect(0, 0, density*f.width(), density*height))}
	draw.Draw(r.image, r.image.Rect, image.NewUniform(paper), image.Point{}, draw.Src)
	f.draw(r)
	if r.err != nil {
		return nil, r.err
	}
	var out bytes.Buffer
	err = png.Encode(&out, r.image)
	return out.Bytes(), err
}

type raster struct {
	image    *image.RGBA
	typeface *opentype.Font
	pen      vector.Rasterizer
	err      error
}

// fill paints the union of some polygons.
func (r *raster) fill(polygons [][]xy, c color.RGBA) {
	var area image.Rectangle
	for _, polygon := range polygons {
		for _, p := range polygon {
			x, y := int(density*p.x), int(density*p.y)
			area = area.Union(image.Rect(x, y, x+1, y+1))
		}
	}
	area = area.Intersect(r.image.Rect)
	r.pen.Reset(area.Dx(), area.Dy())
	for _, polygon := range polygons {
		to := r.pen.MoveTo
		for _, p := range polygon {
			to(float32(density*p.x)-float32(area.Min.X), float32(density*p.y)-float32(area.Min.Y))
			to = r.pen.LineTo
		}
		r.pen.ClosePath()
	}
	r.pen.Draw(r.image, area, image.NewUniform(c), image.Point{})
}

func (r *raster) line(points []xy, width float64, c color.RGBA) {
	var segments [][]xy
	for i := 1; i < len(points); i++ {
		a, b := points[i-1], points[i]
		sin, cos := math.Sincos(math.Atan2(b.y-a.y, b.x-a.x))
		dx, dy := -sin*width/2, cos*width/2
		segments = append(segments, []xy{{a.x + dx, a.y + dy}, {b.x + dx, b.y + dy}, {b.x - dx, b.y - dy}, {a.x - dx, a.y - dy}})
	}
	r.fill(segments, c)
}

func (r *raster) disc(at xy, radius float64, c color.RGBA) { r.fill([][]xy{circle(at, radius)}, c) }

func (r *raster) text(at xy, s string, size, align float64, c color.RGBA) {
	face, err := opentype.NewFace(r.typeface, &opentype.FaceOptions{Size: size, DPI: 72 * density})
	if err != nil {
		r.err = err
		return
	}
	d := font.Drawer{Dst: r.image, Src: image.NewUniform(c), Face: face, Dot: fixed.P(int(density*at.x), int(density*at.y))}
	d.Dot.X -= fixed.Int26_6(align * float64(d.MeasureString(s)))
	d.DrawString(s)
}
