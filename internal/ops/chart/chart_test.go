package chart

import (
	"bytes"
	"encoding/xml"
	"image/color"
	"image/png"
	"slices"
	"testing"
)

var red = color.RGBA{200, 0, 0, 255}

func figure(points ...Point) *Figure {
	return &Figure{Title: "a < b", Panels: []Panel{{Series: []Series{{Color: red, Points: points}}}}}
}

type drawing struct {
	Dots []struct {
		X float64 `xml:"cx,attr"`
		Y float64 `xml:"cy,attr"`
	} `xml:"circle"`
	Words []string `xml:"text"`
}

func parse(t *testing.T, f *Figure) (d drawing) {
	t.Helper()
	if err := xml.Unmarshal(f.SVG(), &d); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestBothFormatsPutEachPointInTheSamePlace(t *testing.T) {
	f := figure(Point{1, 0, "low"}, Point{2, 5, "middle"}, Point{3, 20, "high"})
	d := parse(t, f)
	if len(d.Dots) != 3 || !slices.Contains(d.Words, "a < b") || !slices.Contains(d.Words, "middle") {
		t.Fatalf("the SVG holds %+v", d)
	}
	if low, middle, high := d.Dots[0].Y, d.Dots[1].Y, d.Dots[2].Y; middle != (low+high)/2 || high >= low {
		t.Errorf("0, 5 and 20 are at heights %v, %v and %v: not a square-root scale", low, middle, high)
	}
	data, err := f.PNG()
	if err != nil {
		t.Fatal(err)
	}
	picture, err := png.Decode(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	for _, dot := range d.Dots {
		if got := picture.At(int(density*dot.X), int(density*dot.Y)); got != red {
			t.Errorf("the PNG is %v at %+v", got, dot)
		}
	}
}

func TestFlatDataStaysInsideThePicture(t *testing.T) {
	for _, f := range []*Figure{figure(), figure(Point{}), figure(Point{X: 7}, Point{X: 7})} {
		for _, dot := range parse(t, f).Dots {
			if !(dot.X > 0 && dot.X < panelWidth && dot.Y > 0 && dot.Y < height) {
				t.Errorf("a dot at %+v", dot)
			}
		}
		if _, err := f.PNG(); err != nil {
			t.Error(err)
		}
	}
}

func TestALabelAvoidsWhatIsAlreadyThere(t *testing.T) {
	frame, at := box{0, 0, 200, 200}, xy{100, 100}
	first := labelBox(at, 40, frame, nil)
	if second := labelBox(at, 40, frame, []box{first}); second.overlaps(first) {
		t.Errorf("%v covers %v", second, first)
	}
}
