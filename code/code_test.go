package code

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// Fragments are stored for years. If this fails, the change would make them unreadable.
func TestStoredBytesNeverChange(t *testing.T) {
	t.Parallel()
	for profile, want := range map[string]string{
		"rs":        "cdbddd17ff183c92",
		"msr":       "3a2f5a6d89de7a50",
		"mbr":       "c38175d5be790633",
		"hybrid":    "98952e6661c596ea",
		"local":     "e2848379aadcd7d8",
		"copies":    "8a0a290417d03a34",
		"wider":     "f9ca27bb72186834",
		"two sites": "c112257872308082",
	} {
		digest := sha256.New()
		for _, name := range profiles {
			for _, shape := range possibleShapes(name) {
				group := name
				if shape.Sites == 2 {
					group = "two sites"
				} else if shape.Extra > 0 || siteValues[shape.PerSite] == nil {
					group = "wider"
				}
				if group == profile {
					digest.Write(smallStripe(mustNew(t, shape)).fragments)
				}
			}
		}
		if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != want {
			t.Errorf("%q: %q,", profile, got)
		}
	}
}

// Encode's factored programs against the definition, a byte at a time.
func TestEncodeMatchesTheMatrix(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		for _, size := range []int{0, 1, 3*c.DataParts() - 1, 70 * len(c.outer.data)} {
			s := newStripe(c, size)
			data := split(append(s.data, make([]byte, c.DataParts()*s.partSize-size)...), c.planes*s.partSize)
			for i, vector := range c.outer.vectors {
				want := make([]byte, c.planes*s.partSize)
				for at := range want {
					backwards := (c.planes-1-at/s.partSize)*s.partSize + at%s.partSize
					for j, weight := range vector {
						if c.shape.Serpentine && i%2 != j%2 {
							want[at] ^= gf.Mul(weight, data[j][backwards])
						} else {
							want[at] ^= gf.Mul(weight, data[j][at])
						}
					}
				}
				if got := s.fragments[int(c.partOf(symbol(i), 0))*s.partSize:]; !bytes.HasPrefix(got, want) {
					t.Fatalf("symbol %d of %d bytes is wrong", i, size)
				}
			}
		}
	})
}

func TestLocalSitesAreClayCodes(t *testing.T) {
	c := mustNew(t, Shape{"local", 4, 10, 0, 0, false})
	s := newStripe(c, c.DataParts())
	for site := range 4 {
		stored := func(i, z int) byte { return s.fragment(c.position(site, i))[z] }
		for z := range 64 {
			var sum, weighted byte
			for i := range 12 {
				u := stored(i, z)
				if x, y := i%2, i/2; z>>y&1 != x {
					u ^= gf.Mul(2, stored(i^1, z^1<<y))
				}
				sum, weighted = sum^u, weighted^gf.Mul(byte(i), u)
			}
			if sum != 0 || weighted != 0 {
				t.Fatalf("plane %d of site %d is not a Reed-Solomon word", z, site)
			}
		}
	}
}

func TestSiteCompletesItsOwnFragments(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s := newStripe(c, 100_000)
		for site, want := range split(s.fragments, len(s.fragments)/c.shape.Sites) {
			got := dirty(len(want))
			copy(got, want[:len(want)/c.Width()*c.Share()])
			if c.Complete(site, got); !bytes.Equal(got, want) {
				t.Errorf("site %d is wrong", site)
			}
		}
	})
}

func TestImpossibleShapeNamesTheNearest(t *testing.T) {
	for shape, want := range map[Shape]string{
		{"mbr", 4, 9, 0, 0, false}:     "mbr on 4 sites of 8 and mbr on 4 sites of 10",
		{"mbr", 5, 10, 0, 0, false}:    "mbr on 4 sites of 10",
		{"local", 4, 16, 0, 0, false}:  "local on 4 sites of 10",
		{"rs", 2, -1, 0, 0, false}:     "rs on 3 sites of 3",
		{"msr", 4, 16, 0, 0, false}:    "msr on 4 sites of 15",
		{"local", 4, 10, 3, 0, false}:  "local on 4 sites of 10+4",
		{"local", 6, 20, 2, 0, false}:  "local on 6 sites of 10+4",
		{"local", 4, 10, -1, 0, false}: "would not survive a site and two more",
		{"mbr", 4, 10, 1, 0, false}:    "only profile local",
		{"local", 4, 10, 0, 3, false}:  "of 5 or 2",
		{"mbr", 4, 10, 0, 5, false}:    "only local on 3 or 4 sites of 10+2",
		{"lrc", 4, 10, 0, 0, false}:    "rs, msr, mbr, hybrid, local",
	} {
		if _, err := New(shape); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want it to name %s", shape, err, want)
		}
	}
}

func TestSet(t *testing.T) {
	s := SetOf(127, 0, 64, 63).Without(63).Union(SetOf(5)).Minus(SetOf(0))
	if got := slices.Collect(s.All()); !slices.Equal(got, []Position{5, 64, 127}) || s.Len() != 3 || s.Empty() ||
		!s.Has(64) || s.Has(63) || s.Has(-1) || s.Has(128) || s.Intersect(SetOf(1, 64)) != SetOf(64) {
		t.Errorf("got %v", s)
	}
	var back Set
	if err := cbor.Unmarshal(must(cbor.Marshal(s)), &back); err != nil || back != s {
		t.Errorf("through CBOR: %v, %v", back, err)
	}
}

// A matrix of any size, compiled into kernels, against the same done a byte at a time.
func TestProgramMatchesNaiveProduct(t *testing.T) {
	t.Parallel()
	r := seeded()
	random := func(m gf.Matrix) gf.Matrix {
		for _, row := range m {
			for i := range row {
				row[i] = byte(r.Uint32())
			}
		}
		return m
	}
	for _, size := range [][2]int{{1, 1}, {1, 30}, {2, 11}, {3, 11}, {10, 10}, {11, 3}, {13, 28}, {4, 300}} {
		m := random(gf.NewMatrix(size[0], size[1]))
		m = append(m, gf.Identity(size[1])[0], gf.Identity(size[1])[0])
		p := matrixProgram(m)
		for _, length := range []int{0, 1, 3, 63, 64, 65, 1000, 3*stripSize + 1} {
			length = min(length, 1<<20/(size[0]*size[1])*4)
			in, out := random(gf.NewMatrix(size[1], length)), random(gf.NewMatrix(len(m), length))
			before := slices.Concat(in...)
			p.Run(out, in)
			for i, row := range m {
				want := make([]byte, length)
				for j, weight := range row {
					for at, b := range in[j] {
						want[at] ^= gf.Mul(weight, b)
					}
				}
				if !bytes.Equal(out[i], want) || !bytes.Equal(before, slices.Concat(in...)) {
					t.Fatalf("%v on %d bytes: row %d is wrong, or the input changed", size, length, i)
				}
			}
		}
	}
}

func TestCacheDropsTheOldestWhenFull(t *testing.T) {
	c := newWeighedCache[int](10, func(weight int) int { return weight })
	var computed []int
	for _, key := range []int{4, 5, 4, 3, 4, 5, 11, 11} {
		c.get(key, func() int {
			computed = append(computed, key)
			return key
		})
	}
	if !slices.Equal(computed, []int{4, 5, 3, 5, 11, 11}) {
		t.Errorf("computed %v", computed)
	}
}
