package code

import (
	"bytes"
	"crypto/subtle"
	"math/rand/v2"
	"testing"
)

func TestFoldsShowAWrongFragmentDespiteOneLiar(t *testing.T) {
	local := Shape{Profile: "local", Sites: 4, PerSite: 4}
	for _, shape := range []Shape{local, local.Copies(), {Profile: "rs", Sites: 4, PerSite: 3}, {Profile: "mbr", Sites: 4, PerSite: 3}} {
		c, err := New(shape)
		if err != nil {
			t.Fatal(err)
		}
		const size, seed = foldWidth + 100, 7
		// fold gives the stripe of some data, with a few of its bytes changed or not.
		fold := func(changed bool) (folded [][]byte) {
			data, coded := make([]byte, c.DataParts()*size), make([]byte, c.Fragments()*c.Parts()*size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			if changed {
				data[3], data[3+foldWidth] = ^data[3], ^data[3+foldWidth]
			}
			c.Encode(coded, data)
			folded = make([][]byte, c.Fragments())
			for i, part := range split(coded, size) {
				f := Fold(part, seed)
				folded[i/c.Parts()] = append(folded[i/c.Parts()], f[:]...)
			}
			return folded
		}
		junk := fold(true)
		for _, rebuilt := range []Set{SetOf(0), c.SiteSet(0)} {
			for liar := Position(c.Width()); int(liar) < c.Fragments(); liar += Position(c.Width() + 1) {
				folded := fold(false)
				folded[liar] = bytes.Repeat([]byte{1}, len(junk[liar]))
				if c.Contradicts(folded, rebuilt) {
					t.Errorf("%v: position %d has the true %v refused", shape, liar, rebuilt)
				}
				for p := range rebuilt.All() {
					folded[p] = junk[p]
				}
				for _, lie := range [][]byte{junk[liar], nil} {
					if folded[liar] = lie; !c.Contradicts(folded, rebuilt) {
						t.Errorf("%v: position %d has a wrong %v believed", shape, liar, rebuilt)
					}
				}
			}
		}
	}
}

func TestTheSitesResiduesAddUpToZeroOnlyForAStripe(t *testing.T) {
	local := Shape{Profile: "local", Sites: 4, PerSite: 10}
	shapes := []Shape{local, local.Copies()}
	for _, profile := range []string{"rs", "msr", "mbr", "hybrid"} {
		shapes = append(shapes, Shape{Profile: profile, Sites: 4, PerSite: 4})
	}
	for _, shape := range shapes {
		c, err := New(shape)
		if err != nil {
			t.Fatal(err)
		}
		data, coded := make([]byte, c.DataParts()*FoldSize), make([]byte, c.Fragments()*c.Parts()*FoldSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		c.Encode(coded, data)
		fragments := split(coded, c.Parts()*FoldSize)
		among := c.SiteSet(0).Union(c.SiteSet(1)).Union(c.SiteSet(2)).Union(c.SiteSet(3)).Without(1)
		total := func() (sum Residue) {
			for site := range shape.Sites {
				some := make([][]byte, c.Fragments())
				copy(some[site*c.Width():], fragments[site*c.Width():][:c.Width()])
				r, ok := c.Residue(some, among, 7)
				if !ok {
					t.Fatalf("%v does not decode", shape)
				}
				subtle.XORBytes(sum[:], sum[:], r[:])
			}
			return sum
		}
		if total() != (Residue{}) {
			t.Errorf("%v: a stripe has a residue", shape)
		}
		for p := range among.All() {
			wrong := &fragments[p][int(p)%len(fragments[p])]
			*wrong ^= 1
			if total() == (Residue{}) {
				t.Errorf("%v: a wrong bit at position %d does not show", shape, p)
			}
			*wrong ^= 1
		}
	}
}
