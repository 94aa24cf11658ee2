package code

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// MaxFragments is the most fragments that a stripe can have.
const MaxFragments = 128

// Position names a fragment of a stripe: site*Width() + its index in the site.
type Position int

// Set is a set of positions. It is a comparable value, and the zero value is empty.
type Set [MaxFragments / 64]uint64

// SetOf returns the set of the given positions.
func SetOf(positions ...Position) Set {
	var s Set
	for _, p := range positions {
		s = s.With(p)
	}
	return s
}

// Has reports whether p is in s.
func (s Set) Has(p Position) bool { return uint(p) < MaxFragments && s[p/64]>>(p%64)&1 == 1 }

// With returns s and p, which must be in [0, MaxFragments).
func (s Set) With(p Position) Set {
	s[p/64] |= 1 << (p % 64)
	return s
}

// Without returns s less p, which must be in [0, MaxFragments).
func (s Set) Without(p Position) Set { return s.Minus(SetOf(p)) }

// Union returns the positions that are in s or in t.
func (s Set) Union(t Set) Set { return Set{s[0] | t[0], s[1] | t[1]} }

// Intersect returns the positions that are in both s and t.
func (s Set) Intersect(t Set) Set { return Set{s[0] & t[0], s[1] & t[1]} }

// Minus returns the positions of s that are not in t.
func (s Set) Minus(t Set) Set { return Set{s[0] &^ t[0], s[1] &^ t[1]} }

// Len returns the number of positions in s.
func (s Set) Len() int { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// Empty reports whether s has no positions.
func (s Set) Empty() bool { return s == Set{} }

// All yields the positions of s in ascending order.
func (s Set) All() iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Position(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// String lists the positions, as in "[3 17]".
func (s Set) String() string { return fmt.Sprint(slices.Collect(s.All())) }
