package simulate

import (
	"math/bits"
	"slices"
)

// set is some of one volume's stripes, by number.
type set []uint64

func (s set) word(i int) uint64 {
	if i < len(s) {
		return s[i]
	}
	return 0
}

func (s set) has(n int) bool { return s.word(n/64)>>(n%64)&1 == 1 }

func (s set) clone() set { return slices.Clone(s) }

func (s *set) add(n int) {
	for len(*s) <= n/64 {
		*s = append(*s, 0)
	}
	(*s)[n/64] |= 1 << (n % 64)
}

func (s set) remove(n int) {
	if s.has(n) {
		s[n/64] &^= 1 << (n % 64)
	}
}

// minus lists the stripes of s that t lacks, in order.
func (s set) minus(t set) (numbers []int) {
	for i, word := range s {
		for word &^= t.word(i); word != 0; word &= word - 1 {
			numbers = append(numbers, i*64+bits.TrailingZeros64(word))
		}
	}
	return numbers
}

// slot is what a node has of one position. Copies share their set until one of them changes.
type slot struct {
	has            set
	stripes, bytes int64
	shared         bool
}

func (s *slot) copy() *slot {
	s.shared = true
	return new(*s)
}

func (s *slot) own() {
	if s.shared {
		s.has, s.shared = s.has.clone(), false
	}
}

func (s *slot) add(n int, length uint32) {
	if !s.has.has(n) {
		s.own()
		s.has.add(n)
		s.stripes, s.bytes = s.stripes+1, s.bytes+int64(length)
	}
}

func (s *slot) remove(n int, length uint32) {
	if s.has.has(n) {
		s.own()
		s.has.remove(n)
		s.stripes, s.bytes = s.stripes-1, s.bytes-int64(length)
	}
}
