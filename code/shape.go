package code

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// Shape chooses a code.
type Shape struct {
	Profile string
	Sites   int
	PerSite int // fragments in each site, not counting the parities of "local"
	Extra   int // parities that "local" has in each site beyond UsualParities
	// Word is how many of each site's fragments are coded together across sites, or zero for all: see words.go.
	Word int `cbor:",omitzero" json:",omitzero"`
	// Serpentine has every other fragment join the code across sites with its planes in reverse: see serpentine.go.
	Serpentine bool `cbor:",omitzero" json:",omitzero"`
}

// String describes the shape, as in "mbr on 4 sites of 10", "local on 4 sites of 10+3" or "local on 4 sites of 10 in words of 2".
func (s Shape) String() string {
	text := fmt.Sprintf("%s on %d sites of %d", s.Profile, s.Sites, s.PerSite)
	if s.Extra != 0 {
		text += fmt.Sprint("+", UsualParities+s.Extra)
	}
	if s.Word != 0 {
		text += fmt.Sprint(" in words of ", s.Word)
	}
	if s.Serpentine {
		text += ", serpentine"
	}
	return text
}

// UsualParities is how many parities "local" has in each site, at the least.
const UsualParities = 2

const mostExtra = 2

// Width returns the number of fragments in each site.
func (s Shape) Width() int {
	if s.Profile == "local" {
		return s.PerSite + UsualParities + s.Extra
	}
	return s.PerSite
}

// Regenerates says whether one loss is rebuilt from pieces that are smaller than fragments.
func (s Shape) Regenerates() bool { d := s.design(); return d.coupled || d.parts > 1 }

// copies is the profile in which every fragment is the data. It goes beside another, and is not one to choose.
const copies = "copies"

// The order of profiles is part of the wire format.
var profiles = []string{"rs", "msr", "mbr", "hybrid", "local", copies}

// Profiles lists the names of the profiles that a cluster can choose.
func Profiles() []string { return slices.Clone(profiles[:len(profiles)-1]) }

// Whole says whether every fragment is a whole copy of the data.
func (s Shape) Whole() bool { return s.Profile == copies }

// Copies returns the shape of the fewest whole copies, on the same sites, that tolerate as many losses as s.
// It has at least three in each site, so that a site repairs two losses by itself.
func (s Shape) Copies() Shape {
	s.Word = 0 // shorter words are for reads, which copies make cheap anyway
	shapes, tolerance := possibleShapes(copies), s.design().tolerance
	return shapes[slices.IndexFunc(shapes, func(c Shape) bool { return c.Sites == s.Sites && c.design().tolerance >= tolerance })]
}

// A design is all that tells one profile from another.
type design struct {
	layers    []layer
	parts     int  // of a fragment, in each plane
	parities  bool // each site adds its spare fragments to those of the layers
	coupled   bool // and those are Clay's, not plain Reed-Solomon's
	noSums    bool // repairs fetch whole fragments, as Reed-Solomon does elsewhere
	spare     int  // losses that a site repairs by itself
	tolerance int
}

func (s Shape) design() design {
	m := s.PerSite
	bulk, thin := plain(s.Sites-1), plain(s.Sites-2)
	top := func(next, last layer) []layer { return append(slices.Repeat([]layer{bulk}, m-2), next, last) }
	regenerating := s.Sites == 4
	switch {
	case s.Whole():
		return design{layers: []layer{plain(1)}, parts: 1, spare: m - 1, tolerance: s.Sites*m - 1}
	case s.Profile == "local":
		// Clay's planes double with each pair of nodes, and 10+3 would have 243. A mask holds 64.
		return design{
			layers: top(bulk, bulk), parts: 1, parities: true, coupled: s.Extra == 0 && m <= 10, spare: s.Width() - m,
			tolerance: cmp.Or(wordTolerances[s], m),
		}
	case s.Profile == "hybrid" && regenerating:
		return design{layers: top(minimumBandwidth, plain(0)), parts: 3, spare: 1, tolerance: m + 2}
	case s.Profile == "hybrid":
		return design{layers: top(thin, plain(0)), parts: 1, spare: 1, tolerance: m + 2}
	case s.Profile == "mbr" && regenerating:
		return design{layers: top(thin, minimumBandwidth), parts: 3, tolerance: m + 2}
	case s.Profile == "msr" && regenerating:
		return design{layers: top(minimumStorage, thin), parts: 2, tolerance: m + 1}
	}
	return design{layers: top(thin, thin), parts: 1, noSums: s.Profile == "rs", tolerance: m + 2}
}

// siteValues gives, for each number of fragments in a site, the value of sitePolynomial in each site.
// They are part of the stored format. Not any will do: with many others, msr fails a site plus two nodes.
var siteValues = map[int][]byte{
	3:  {1, 7, 8, 10, 12, 15},
	4:  {2, 5, 7, 8, 10, 13},
	5:  {1, 3, 5, 15, 17, 26},
	8:  {148, 199, 67, 49, 91, 33},
	10: {1, 3, 36, 44, 114, 124},
	15: {1, 15, 26, 36, 38, 44},
	16: {7, 17, 22, 105, 110, 120},
}

// sitePoints gives the points at which a site's nodes store the polynomial. Without regenerating layers the code is
// Reed-Solomon, for which any points will do, so a shape needs no siteValues.
func sitePoints(m, site int) (points []byte) {
	for x := range 256 {
		if ys := siteValues[m]; ys == nil && x/m == site || ys != nil && sitePolynomial(m, byte(x)) == ys[site] {
			points = append(points, byte(x))
		}
	}
	return points
}

// sitePolynomial has degree m, and takes each of siteValues[m] at m points.
func sitePolynomial(m int, x byte) byte {
	switch m {
	case 10:
		u := gf.Pow(x, 5)
		return gf.Mul(u, u^2)
	case 4, 8, 16:
		y := byte(1)
		for root := range byte(m) {
			y = gf.Mul(y, x^root)
		}
		return y
	}
	return gf.Pow(x, m)
}

// possibleShapes lists every shape of a profile, but for those with a Word. The tests check each of them by rank.
func possibleShapes(profile string) []Shape {
	sizes, extras, leastSites := []int{3, 4, 5, 8, 10, 15, 16}, 0, 3
	switch profile {
	case "local": // Clay's nodes pair up
		sizes, extras = []int{4, 8, 10, 20}, mostExtra
	case "rs": // is the yardstick of every other
		sizes = append(sizes, 20)
	case copies:
		sizes, leastSites = []int{3, 4, 5, 6, 7, 8, 10, 15, 16}, 2
	}
	var shapes []Shape
	for _, m := range sizes {
		for sites := leastSites; sites <= MaxSites; sites++ {
			for extra := range extras + 1 {
				switch s := (Shape{Profile: profile, Sites: sites, PerSite: m, Extra: extra}); {
				case sites*s.Width() > MaxFragments:
				case profile != "local" && profile != "rs" && profile != copies && sites > 4: // the regenerating layers have three helpers
				case profile == "msr" && sites == 4 && m == 16: // we found no site values that survive a site plus two
				default:
					shapes = append(shapes, s)
				}
			}
		}
	}
	return shapes
}

// Check returns nil if the shape has a code, and otherwise an error that names the nearest shapes that do.
func (s Shape) Check() error {
	if !slices.Contains(profiles, s.Profile) {
		return fmt.Errorf("no profile is called %q: choose one of %s", s.Profile, strings.Join(Profiles(), ", "))
	}
	shapes := possibleShapes(s.Profile)
	switch {
	case s.Serpentine && s.Straight().Winding() == s:
		return nil
	case s.Serpentine:
		return fmt.Errorf("there is no serpentine code for %v", s)
	case slices.Contains(shapes, s) || wordTolerances[s] != 0:
		return nil
	case s.Word != 0:
		return fmt.Errorf("there is no code for %v: only local on 3 or 4 sites of 10+2 has shorter words, of 5 or 2", s)
	case s.Extra != 0 && s.Profile != "local":
		return fmt.Errorf("only profile local has a choice of parities, and not %s", s.Profile)
	case s.Extra < 0:
		return fmt.Errorf("with fewer than %d parities in each site, local would not survive a site and two more nodes", UsualParities)
	}
	gap := func(a, b int) int { return max(a-b, b-a) }
	slices.SortStableFunc(shapes, func(a, b Shape) int {
		return cmp.Or(cmp.Compare(gap(a.Sites, s.Sites), gap(b.Sites, s.Sites)), cmp.Compare(gap(a.Extra, s.Extra), gap(b.Extra, s.Extra)),
			cmp.Compare(gap(a.PerSite, s.PerSite), gap(b.PerSite, s.PerSite)))
	})
	return fmt.Errorf("there is no code for %v: the nearest are %v and %v", s, shapes[0], shapes[1])
}
