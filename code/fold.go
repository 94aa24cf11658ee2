package code

import (
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// FoldSize is the length of a folded part. Each of its bytes misses a given change with odds of 1 in 128 at most.
const FoldSize = 4

// foldWidth is long enough for the field's vector routines.
const foldWidth = 512

// Fold gives random linear combinations of a part's bytes, which the seed chooses. The code works byte by byte, so a stripe whose
// parts are all folded with one seed is a stripe too. A change that was made before the seed was drawn shows in it.
func Fold(part []byte, seed uint32) (folded [FoldSize]byte) {
	var key [32]byte
	binary.BigEndian.PutUint32(key[:], seed)
	random := rand.New(rand.NewChaCha8(key))
	var sum [foldWidth]byte
	for i := range folded {
		clear(sum[:])
		for chunk := range slices.Chunk(part, foldWidth) {
			gf.AddScaled(sum[:len(chunk)], byte(random.Uint32()), chunk)
		}
		for _, b := range sum[:min(len(part), foldWidth)] {
			folded[i] ^= gf.Mul(byte(random.Uint32()), b)
		}
	}
	return folded
}

// Copy returns the source that is one fragment, as it is.
func (c *Code) Copy(p Position) *Source { return c.Copies(SetOf(p)) }

// Contradicts says whether some fragments of a stripe show that the claimed ones are wrong. They are given by position, have one
// length, and are nil if unknown. One of the others may be wrong itself. If they cannot be decoded, nothing is shown.
func (c *Code) Contradicts(fragments [][]byte, claimed Set) bool {
	if decodable, fit := c.fit(fragments, claimed); !decodable || fit {
		return false
	}
	for p, fragment := range fragments {
		if fragment == nil || claimed.Has(Position(p)) {
			continue
		}
		rest := slices.Clone(fragments)
		rest[p] = nil
		if _, fit := c.fit(rest, claimed); fit {
			return false
		}
	}
	return true
}

// Confirms says that the other fragments give the claimed ones, of one site, whichever one of the suspects is left out.
// They are given as for Contradicts.
func (c *Code) Confirms(fragments [][]byte, claimed, suspects Set) bool {
	parts, unusable, size := c.partsOf(fragments, claimed)
	var want []byte
	var site int
	for p := range claimed.All() {
		want, site = append(want, fragments[p]...), c.Site(p)
	}
	for suspect := range suspects.Union(claimed).All() {
		plan, err := c.PlanRepair(claimed, Situation{Site: site, Unusable: unusable.With(suspect)})
		if err != nil || !slices.Equal(want, slices.Concat(c.follow(plan.Sources, plan.Finish, parts, size)...)) {
			return false
		}
	}
	return true
}

// fit decodes a stripe from the fragments that are not claimed, and compares all of them with it.
func (c *Code) fit(fragments [][]byte, claimed Set) (decodable, fit bool) {
	differences, decodable := c.differences(fragments, claimed)
	return decodable, decodable && !slices.ContainsFunc(differences, func(b byte) bool { return b != 0 })
}

// partsOf splits the known fragments into parts of one size. The others and the claimed ones are unusable.
func (c *Code) partsOf(fragments [][]byte, claimed Set) (parts [][]byte, unusable Set, size int) {
	parts, unusable = make([][]byte, c.Fragments()*c.Parts()), claimed
	for p, fragment := range fragments {
		if fragment == nil {
			unusable = unusable.With(Position(p))
			continue
		}
		size = len(fragment) / c.Parts()
		copy(parts[p*c.Parts():], split(fragment, size))
	}
	return parts, unusable, size
}

// differences is the known fragments, less those of the stripe that the unclaimed ones decode to.
func (c *Code) differences(fragments [][]byte, claimed Set) (all []byte, decodable bool) {
	parts, unusable, size := c.partsOf(fragments, claimed)
	plan, err := c.PlanRead(0, c.DataParts(), Situation{Unusable: unusable})
	if err != nil {
		return nil, false
	}
	coded := make([]byte, len(parts)*size)
	c.Encode(coded, slices.Concat(c.follow(plan.Sources, plan.Finish, parts, size)...))
	for p, fragment := range split(coded, c.Parts()*size) {
		all = append(all, fragment[:subtle.XORBytes(fragment, fragment, fragments[p])]...)
	}
	return all, true
}

// Residue is a hash of how far some folded fragments are from being a stripe. It is zero if they are one.
type Residue [2 * FoldSize]byte

// Residue gives the share of some of those fragments, by position; the others are nil. Shares are added up by XOR, so each site can
// compute its own. Whoever knows the key can make a wrong fold that does not show. It fails if the positions are too few to decode.
func (c *Code) Residue(some [][]byte, among Set, key uint32) (r Residue, ok bool) {
	fragments := make([][]byte, c.Fragments())
	for p := range fragments {
		if among.Has(Position(p)) {
			fragments[p] = make([]byte, c.Parts()*FoldSize)
			copy(fragments[p], some[p])
		}
	}
	differences, ok := c.differences(fragments, Set{})
	first, second := Fold(differences, key), Fold(differences, ^key)
	return Residue(append(first[:], second[:]...)), ok
}
