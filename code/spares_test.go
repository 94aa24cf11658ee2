package code

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

var defaultShape = Shape{Profile: "local", Sites: 4, PerSite: 10}

// withSpares gives a site's fragments as the encoder made them, and then its spares, worked out byte by byte from their definition.
func (s *stripe) withSpares(site int) [][]byte {
	size := s.Parts() * s.partSize
	fragments := split(s.fragments[site*s.width*size:][:s.width*size], size)
	for spare := s.width; spare < s.width+s.Spares(); spare++ {
		sum := make([]byte, size)
		for at := range sum {
			plane, offset := at/s.partSize, at%s.partSize
			for node, fragment := range fragments[:s.width] {
				u := fragment[at]
				if s.design.coupled && plane>>(node/2)&1 != node&1 {
					u ^= gf.Mul(coupling, fragments[node^1][flip(node, plane)*s.partSize+offset])
				}
				sum[at] ^= gf.Div(u, byte(node^spare))
			}
		}
		fragments = append(fragments, sum)
	}
	return fragments
}

// siteRun prepares the making of some fragments from all those that are not lost.
func (s *stripe) siteRun(t testing.TB, fragments [][]byte, lost, want mask) (run func(), made []byte) {
	have := (below(len(fragments)) &^ lost).list()
	p, err := s.SiteProgram(have, want.list())
	if err != nil {
		t.Fatal(err)
	}
	made = dirty(want.len() * len(fragments[0]))
	out, in := split(made, s.partSize), split(slices.Concat(pick(fragments, have)...), s.partSize)
	return func() { p.Run(out, in) }, made
}

func (s *stripe) wantDecoded(t *testing.T, fragments [][]byte, lost, want mask) {
	t.Helper()
	run, made := s.siteRun(t, fragments, lost, want)
	run()
	if !bytes.Equal(made, slices.Concat(pick(fragments, want.list())...)) {
		t.Fatalf("%v: without %v, fragments %v come out wrong", s.shape, lost.list(), want.list())
	}
}

// The twelve come from the encoder that has always made them, so the spares need no change in them.
func TestAnyTenOfASitesFourteenGiveTheRest(t *testing.T) {
	c := mustNew(t, defaultShape)
	s, losses := newStripe(c, 5*c.DataParts()), 0
	var sites [][][]byte
	for site := range c.shape.Sites {
		sites = append(sites, s.withSpares(site))
	}
	for lost := range below(14) {
		if lost.len() == 4 {
			fragments := sites[losses%len(sites)]
			s.wantDecoded(t, fragments, lost, lost)
			s.wantDecoded(t, fragments, lost, 1<<lost.list()[losses%4])
			losses++
		}
	}
	if losses != 1001 {
		t.Errorf("%d losses were tried", losses)
	}
}

func TestEveryShapeOfLocalHasSpares(t *testing.T) {
	shapes, random := possibleShapes("local"), rand.New(rand.NewPCG(1, 1))
	for shape := range wordTolerances {
		shapes = append(shapes, shape)
	}
	for _, shape := range shapes {
		c := mustNew(t, shape)
		s := newStripe(c, 5*c.DataParts())
		fragments := s.withSpares(shape.Sites - 1)
		beyondShare := below(len(fragments)) &^ below(c.Share())
		s.wantDecoded(t, fragments, beyondShare, 3<<c.width)
		for range 8 {
			var lost mask
			for _, index := range random.Perm(len(fragments))[c.Share():] {
				lost |= 1 << index
			}
			s.wantDecoded(t, fragments, lost, lost)
		}
	}
}

func TestASiteProgramRefusesWhatItCannotMake(t *testing.T) {
	ten := below(10).list()
	for name, q := range map[string]struct {
		shape      Shape
		have, want []int
	}{
		"another profile":  {Shape{Profile: "rs", Sites: 4, PerSite: 10}, ten, []int{10}},
		"whole copies":     {defaultShape.Copies(), []int{0}, []int{3}},
		"nine fragments":   {defaultShape, ten[:9], []int{12}},
		"eleven fragments": {defaultShape, below(11).list(), []int{12}},
		"one given twice":  {defaultShape, append(ten[:9:9], 8), []int{12}},
		"a third spare":    {defaultShape, ten, []int{14}},
		"a negative index": {defaultShape, ten, []int{-1}},
		"out of order":     {defaultShape, ten, []int{13, 12}},
		"given and wanted": {defaultShape, ten, []int{9, 12}},
	} {
		if _, err := mustNew(t, q.shape).SiteProgram(q.have, q.want); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

// Both sides read ten fragments of an image, and make as many. The rate is that of the bytes read.
func BenchmarkSpares(b *testing.B) {
	for _, c := range []struct {
		name       string
		lost, want mask
	}{
		{"make both", 0b11_11_0000000000, 0b11_00_0000000000},
		{"decode three", 0b10_00_0001001001, 0b00_00_0001001001},
		{"decode four", 0b00_00_0101001001, 0b00_00_0101001001},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := newStripe(mustNew(b, defaultShape), 60e6)
			fragments := s.withSpares(0)
			ours, _ := s.siteRun(b, fragments, c.lost, c.want)
			rs, shards := reedSolomon(b, s.Share(), s.Share()+c.want.len(), len(fragments[0]))
			race(b, s.Share()*len(fragments[0]), ours, func() {
				if err := rs.Encode(shards); err != nil {
					b.Fatal(err)
				}
			})
		})
	}
}
