package object

import (
	"bytes"
	"math"
	"math/rand/v2"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/popularity"
)

const (
	blockOverhead    = 192 // of its entry and its place in the index
	candidates       = 8   // of which the coldest is pushed out
	countersPerBlock = 64
)

// hot decides which blocks are kept in memory: those that have been read most of late.
type hot struct {
	room    int64
	index   map[blockKey]int // in entries
	entries []entry
	counts  *popularity.Counts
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

func (k blockKey) counted() popularity.Block {
	return popularity.BlockOf(k.stripe, k.extent, int(k.number), int(k.of))
}

func newHot(size int64) *hot {
	blocks := size / stripe.BlockSize
	counters := blocks * countersPerBlock
	return &hot{
		room: size - popularity.CounterBytes*counters, index: make(map[blockKey]int),
		counts: popularity.New(blocks, counters, 1), random: rand.New(rand.NewPCG(0, 0)),
	}
}

// read counts a read, and gives the block if it is kept.
func (h *hot) read(k blockKey) *block {
	h.counts.Add(k.counted())
	if i, ok := h.index[k]; ok {
		return h.entries[i].block
	}
	return nil
}

func (h *hot) worth(k blockKey) float64 { return h.counts.Worth(k.counted()) }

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
