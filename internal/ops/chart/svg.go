package chart

import (
	"bytes"
	"fmt"
	"html"
	"image/color"
)

// SVG draws the figure as a scalable picture.
func (f *Figure) SVG() []byte {
	var s svg
	fmt.Fprintf(&s, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %[1]d %[2]d" width="%[1]d" height="%[2]d" `+
		`font-family="Helvetica, Arial, sans-serif">`+"\n", f.width(), height)
	fmt.Fprintf(&s, `<rect width="100%%" height="100%%" fill="%s"/>`+"\n", hex(paper))
	f.draw(&s)
	s.WriteString("</svg>\n")
	return s.Bytes()
}

type svg struct{ bytes.Buffer }

func hex(c color.RGBA) string { return fmt.Sprintf("#%02x%02x%02x", c.R, c.G, c.B) }

func (s *svg) line(points []xy, width float64, c color.RGBA) {
	fmt.Fprintf(s, `<polyline fill="none" stroke="%s" stroke-width="%v" points="`, hex(c), width)
	for _, p := range points {
		fmt.Fprintf(s, " %.1f,%.1f", p.x, p.y)
	}
	s.WriteString("\"/>\n")
}

func (s *svg) disc(at xy, radius float64, c color.RGBA) {
	fmt.Fprintf(s, `<circle cx="%.1f" cy="%.1f" r="%v" fill="%s"/>`+"\n", at.x, at.y, radius, hex(c))
}

func (s *svg) text(at xy, words string, size, align float64, c color.RGBA) {
	anchor := [...]string{"start", "middle", "end"}[int(2*align)]
	fmt.Fprintf(s, `<text x="%.1f" y="%.1f" font-size="%v" text-anchor="%s" fill="%s">%s</text>`+"\n",
		at.x, at.y, size, anchor, hex(c), html.EscapeString(words))
}
