// Package popularity counts, in fixed memory, how often blocks have been read of late. The caches keep those that are worth most.
//
// An image has thousands of blocks, and most are read too seldom for their own counts to mean much. So a block is worth its own
// count plus the mean of its extent. A scan makes nothing popular, and so pushes nothing popular out.
package popularity

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	// CounterBytes is the memory that each counter takes.
	CounterBytes = 4

	oneRead = 64 // counts are fixed-point, so that they can fade
	// Each count loses an eighth while the cache's size is read so many times. So it halves in about ten.
	sizesPerFade = 2
)

// Block names a block. Two extents may have the same hash, so it is no proof of which bytes are meant.
type Block struct {
	Extent     uint64
	Number, Of uint16
}

// BlockOf names a block of the extent at this offset in a stripe, which has so many.
func BlockOf(id stripe.ID, offset uint32, number, of int) Block {
	return Block{xxh3.HashSeed(id[:], uint64(offset)), uint16(number), uint16(of)}
}

// Hash is the same for each so many neighbouring blocks.
func (b Block) Hash(grain int) uint64 {
	var group [2]byte
	binary.BigEndian.PutUint16(group[:], b.Number/uint16(grain))
	return xxh3.HashSeed(group[:], b.Extent)
}

// Counts is a count-min sketch: each key has two counters, which others may share, and the lower is its count.
type Counts struct {
	// Counters may be saved, and put back into Counts with as many.
	Counters []uint32

	grain  int
	period int64 // reads in which all counters fade once
	owed   int64 // counters that are due to fade, times the period
	hand   int
}

// New is for a cache of so many blocks. grain neighbouring blocks share a count.
func New(blocks, counters int64, grain int) *Counts {
	return &Counts{Counters: make([]uint32, max(1, counters)), grain: grain, period: max(1, blocks) * sizesPerFade}
}

// Add counts a read.
func (c *Counts) Add(b Block) {
	for _, hash := range [...]uint64{b.Hash(c.grain), b.Extent} {
		cells := c.cells(hash)
		count := min(*cells[0], *cells[1], math.MaxUint32-oneRead) + oneRead
		*cells[0], *cells[1] = max(*cells[0], count), max(*cells[1], count) // a counter that is ahead is another key's
	}
	// A few counters fade at each read, so that there is never a pause for all of them.
	for c.owed += int64(len(c.Counters)); c.owed >= c.period; c.owed -= c.period {
		c.Counters[c.hand] = uint32(uint64(c.Counters[c.hand]) * 7 / 8)
		c.hand++
		if c.hand == len(c.Counters) {
			c.hand = 0
		}
	}
}

// Worth is 2 for a block whose extent has just been read once, whole.
func (c *Counts) Worth(b Block) float64 {
	sharers := min(c.grain, int(b.Of)-int(b.Number)/c.grain*c.grain)
	return c.count(b.Hash(c.grain))/float64(sharers) + c.count(b.Extent)/float64(b.Of)
}

func (c *Counts) cells(hash uint64) [2]*uint32 {
	n := uint64(len(c.Counters))
	return [2]*uint32{&c.Counters[hash%n], &c.Counters[(hash>>32|hash<<32)%n]}
}

func (c *Counts) count(hash uint64) float64 {
	cells := c.cells(hash)
	return float64(min(*cells[0], *cells[1])) / oneRead
}
