package object

import (
	"bytes"
	"math"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	blockOverhead = 176 // of its entry and its place in the index
	candidates    = 8   // of which the coldest is pushed out

	// With these, a count halves while the cache's size is read about ten times.
	countersPerBlock = 64
	agedPerRead      = 32
	oneRead          = 64 // counts are fixed-point, so that they can fade
)

// hot decides which blocks are kept: those that have been read most of late. An image has thousands of blocks,
// and most are read too seldom for their own counts to mean much. So a block is worth its own count plus the mean
// of its extent. A scan makes nothing hot, and so pushes nothing hot out.
type hot struct {
	room    int64
	index   map[blockKey]int // in entries
	entries []entry
	counts  sketch
	random  *rand.Rand
}

type blockKey struct {
	stripe     stripe.ID
	extent     uint32 // its offset
	number, of uint16
}

type entry struct {
	blockKey
	*block
}

// block holds its trailer apart: with it, Go would round each 16 KiB up to 18.
type block struct {
	data    []byte
	trailer [stripe.MaxTrailer]byte
}

func newBlock(f stripe.Framing, framed []byte) *block {
	b := new(block)
	end := len(framed) - f.Trailer()
	b.data = bytes.Clone(framed[:end])
	copy(b.trailer[:], framed[end:])
	return b
}

// copyTo says whether there was a block to copy. framed ends where its trailer does.
func (b *block) copyTo(framed []byte) bool {
	if b != nil {
		copy(framed[copy(framed, b.data):], b.trailer[:])
	}
	return b != nil
}

func (b *block) weight() int64 { return int64(cap(b.data)) + blockOverhead }

func keyOf(e stripe.Extent, number int) blockKey {
	return blockKey{e.Stripe, e.Offset, uint16(number), uint16((e.Length + stripe.BlockSize - 1) / stripe.BlockSize)}
}

func (k blockKey) hashes() (own, extent uint64) {
	seed := uint64(k.extent) << 32
	return xxh3.HashSeed(k.stripe[:], seed+1+uint64(k.number)), xxh3.HashSeed(k.stripe[:], seed)
}

func newHot(size int64) *hot {
	counters := max(1, size/stripe.BlockSize) * countersPerBlock
	return &hot{
		room: size - 4*counters, index: make(map[blockKey]int),
		counts: sketch{counters: make([]uint32, counters)}, random: rand.New(rand.NewPCG(0, 0)),
	}
}

// read counts a read, and gives the block if it is kept.
func (h *hot) read(k blockKey) *block {
	own, extent := k.hashes()
	h.counts.add(own)
	h.counts.add(extent)
	h.counts.age()
	if i, ok := h.index[k]; ok {
		return h.entries[i].block
	}
	return nil
}

func (h *hot) worth(k blockKey) float64 {
	own, extent := k.hashes()
	return h.counts.get(own) + h.counts.get(extent)/float64(k.of)
}

// offer keeps a block if there is room, or if colder ones can make room.
func (h *hot) offer(k blockKey, b *block) {
	if _, ok := h.index[k]; ok {
		return
	}
	for worth := h.worth(k); h.room < b.weight(); {
		i, least := h.coldest()
		if least >= worth {
			return
		}
		h.remove(i)
	}
	h.index[k], h.entries, h.room = len(h.entries), append(h.entries, entry{k, b}), h.room-b.weight()
}

func (h *hot) coldest() (index int, least float64) {
	least = math.Inf(1)
	for n := 0; n < candidates && len(h.entries) > 0; n++ {
		i := h.random.IntN(len(h.entries))
		if worth := h.worth(h.entries[i].blockKey); worth < least {
			index, least = i, worth
		}
	}
	return index, least
}

func (h *hot) remove(i int) {
	gone, last := h.entries[i], len(h.entries)-1
	h.index[h.entries[last].blockKey] = i
	h.entries[i], h.entries[last] = h.entries[last], entry{}
	h.entries, h.room = h.entries[:last], h.room+gone.weight()
	delete(h.index, gone.blockKey)
}

// sketch counts in fixed memory. Each key has two counters, which others may share, and the lower is its count.
type sketch struct {
	counters []uint32
	hand     int
}

func (s *sketch) cells(hash uint64) [2]*uint32 {
	n := uint64(len(s.counters))
	return [2]*uint32{&s.counters[hash%n], &s.counters[(hash>>32|hash<<32)%n]}
}

func (s *sketch) add(hash uint64) {
	for _, c := range s.cells(hash) {
		*c = min(*c, math.MaxUint32-oneRead) + oneRead
	}
}

func (s *sketch) get(hash uint64) float64 {
	c := s.cells(hash)
	return float64(min(*c[0], *c[1])) / oneRead
}

// age takes an eighth off the next few counters, so that there is never a pause to age them all.
func (s *sketch) age() {
	for i, c := range s.counters[s.hand:][:agedPerRead] {
		s.counters[s.hand+i] = uint32(uint64(c) * 7 / 8)
	}
	s.hand = (s.hand + agedPerRead) % len(s.counters)
}
