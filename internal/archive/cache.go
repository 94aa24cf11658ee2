package archive

import (
	"bytes"

	"github.com/maypok86/otter/v2"

	"github.com/regrow-archive/regrow/internal/buffer"
	"github.com/regrow-archive/regrow/internal/stripe"
)

// cache keeps verified blocks that came over a link. A stripe never changes and its id is never
// used again, so nothing here can go stale; the catalog alone says which stripes a key has. Blocks
// are admitted by frequency, so that one large scan does not push the hot ones out.
type cache struct {
	blocks *otter.Cache[blockKey, []byte] // nil if there is no cache
}

type blockKey struct {
	stripe stripe.ID
	offset uint32
}

const blockOverhead = 128

func newCache(size int64) *cache {
	if size == 0 {
		return new(cache)
	}
	return &cache{otter.Must(&otter.Options[blockKey, []byte]{
		MaximumWeight: uint64(size),
		Weigher:       func(_ blockKey, b []byte) uint32 { return uint32(len(b)) + blockOverhead },
	})}
}

// through gives blocks first to last of an extent, and the pooled memory that they lie in. It
// fetches everything from the first block that it lacks to the last.
func (c *cache) through(
	e stripe.Extent, first, last int, fetch func(first, last int) (data, memory []byte, crossed bool, err error),
) (data, memory []byte, err error) {
	if c.blocks == nil {
		data, memory, _, err = fetch(first, last)
		return data, memory, err
	}
	key := func(block int) blockKey { return blockKey{e.Stripe, e.Offset + uint32(block*stripe.BlockStride)} }
	blocks := make([][]byte, last-first+1)
	from, to := last+1, first-1
	for b := first; b <= last; b++ {
		if blocks[b-first], _ = c.blocks.GetIfPresent(key(b)); blocks[b-first] == nil {
			from, to = min(from, b), b
		}
	}
	if from <= to {
		fetched, held, crossed, err := fetch(from, to)
		if err != nil {
			return nil, nil, err
		}
		for b, rest := from, fetched; b <= to; b++ {
			block := rest[:min(len(rest), stripe.BlockSize)]
			if crossed && blocks[b-first] == nil {
				c.blocks.Set(key(b), bytes.Clone(block))
			}
			blocks[b-first], rest = block, rest[len(block):]
		}
		if from == first && to == last {
			return fetched, held, nil
		}
		defer buffer.Put(held)
	}
	memory = buffer.Get(len(blocks) * stripe.BlockSize)
	data = memory[:0]
	for _, block := range blocks {
		data = append(data, block...)
	}
	return data, memory, nil
}
