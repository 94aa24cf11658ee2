package object

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/diskcache"
)

// mostRuns bounds the reads that one range with holes is cut into.
const mostRuns = 16

// cache is this gateway's part of its site's cache: verified blocks from other sites, and those on their way.
// A stripe never changes and its id is never used again, so nothing here can go stale; the catalog alone
// says which stripes a key has.
type cache struct {
	size int64            // of its memory
	disk *diskcache.Cache // under the memory; nil if there is none

	fromMemory, fromDisk, missed atomic.Int64 // bytes of far blocks

	mu      sync.Mutex
	hot     *hot
	flights map[blockKey]*flight
}

// flight is the blocks that one read is fetching.
type flight struct {
	large  bool
	landed chan struct{}
	blocks map[int]*block // valid once it has landed, and empty if it failed
}

func newCache(size int64) *cache {
	return &cache{size: size, hot: newHot(size), flights: make(map[blockKey]*flight)}
}

// fetcher reads verified blocks, with their trailers, into memory of just that length.
type fetcher func(ctx context.Context, run blocks, into []byte) error

// through puts blocks into framed. It fetches those that are neither kept nor on their way, and keeps only the far ones.
func (c *cache) through(ctx context.Context, b blocks, far []bool, framed []byte, fetch fetcher) error {
	mine := &flight{large: b.large(), landed: make(chan struct{}), blocks: make(map[int]*block)}
	kept, flights := c.claim(b, far, mine)
	lacking := make([]bool, b.count())
	for i := range lacking {
		lacking[i] = kept[i] == nil && (flights[i] == nil || flights[i] == mine)
		kept[i].copyTo(b.Framing.Frames(framed, i, i))
	}
	notInMemory := b.bytesOf(both(far, lacking))
	if c.disk != nil {
		c.disk.Count(b.onDisk(far, framed))
		lacking = butNot(lacking, c.disk.Get(ctx, b.onDisk(both(far, lacking), framed)))
	}
	missed := both(far, lacking)
	c.fromMemory.Add(b.bytesOf(far) - notInMemory)
	c.fromDisk.Add(notInMemory - b.bytesOf(missed))
	c.missed.Add(b.bytesOf(missed))
	err := fetchRuns(ctx, b, lacking, framed, fetch)
	if c.disk != nil && err == nil {
		c.disk.Offer(ctx, b.onDisk(missed, framed)) // before the flight lands, or a read in between would fetch them again
	}
	for i, f := range flights {
		if f == mine && err == nil {
			mine.blocks[b.first+i] = newBlock(b.Framing, b.Framing.Frames(framed, i, i))
		}
	}
	// Every read lands its own flight before it waits for another, so none can wait in a circle.
	c.land(b, flights, mine)
	if err != nil {
		return err
	}
	clear(lacking)
	for i, f := range flights {
		if f == nil || f == mine {
			continue
		}
		select {
		case <-f.landed:
		case <-ctx.Done():
			return ctx.Err()
		}
		lacking[i] = !f.blocks[b.first+i].copyTo(b.Framing.Frames(framed, i, i)) // its reader may have gone away
	}
	return fetchRuns(ctx, b, lacking, framed, fetch)
}

// claim gives, for each far block, either its bytes or the flight that brings it.
func (c *cache) claim(b blocks, far []bool, mine *flight) (kept []*block, flights []*flight) {
	kept, flights = make([]*block, b.count()), make([]*flight, b.count())
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range kept {
		key := keyOf(b.Extent, b.first+i)
		kept[i] = c.hot.read(key)
		if kept[i] != nil || !far[i] {
			continue
		}
		// A small read does not wait for all of a large one.
		flights[i] = c.flights[key]
		if flights[i] == nil || flights[i].large && !mine.large {
			flights[i], c.flights[key] = mine, mine
		}
	}
	return kept, flights
}

func (c *cache) land(b blocks, flights []*flight, mine *flight) {
	defer close(mine.landed)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, f := range flights {
		if f != mine {
			continue
		}
		key := keyOf(b.Extent, b.first+i)
		if c.flights[key] == mine {
			delete(c.flights, key)
		}
		if fetched := mine.blocks[b.first+i]; fetched != nil {
			c.hot.offer(key, fetched)
		}
	}
}

func fetchRuns(ctx context.Context, b blocks, lacking []bool, framed []byte, fetch fetcher) error {
	fetches, ctx := errgroup.WithContext(ctx)
	for _, r := range cover(lacking, mostRuns) {
		fetches.Go(func() error {
			return fetch(ctx, blocks{b.Extent, b.first + r.first, b.first + r.last}, b.Framing.Frames(framed, r.first, r.last))
		})
	}
	return fetches.Wait()
}

type run struct{ first, last int }

// cover gives at most so many runs that hold what is lacking, and as little else as they can.
func cover(lacking []bool, most int) []run {
	first, last := slices.Index(lacking, true), -1
	if first < 0 {
		return nil
	}
	var gaps []run
	for i, lacks := range lacking {
		if !lacks {
			continue
		}
		if i > first && i > last+1 {
			gaps = append(gaps, run{last + 1, i - 1})
		}
		last = i
	}
	slices.SortStableFunc(gaps, func(a, b run) int { return cmp.Compare(b.last-b.first, a.last-a.first) })
	gaps = gaps[:min(len(gaps), most-1)]
	slices.SortFunc(gaps, func(a, b run) int { return cmp.Compare(a.first, b.first) })
	var all []run
	for _, gap := range gaps {
		all, first = append(all, run{first, gap.first - 1}), gap.last+1
	}
	return append(all, run{first, last})
}

func (b blocks) onDisk(which []bool, framed []byte) diskcache.Blocks {
	return diskcache.Blocks{Extent: b.Extent, First: b.first, Which: which, Framed: framed}
}

// bytesOf counts the object's bytes in some of the blocks.
func (b blocks) bytesOf(which []bool) (n int64) {
	for i, meant := range which {
		if meant {
			n += int64(min(stripe.BlockSize, int(b.Length)-(b.first+i)*stripe.BlockSize))
		}
	}
	return n
}

func butNot(these, those []bool) []bool {
	rest := make([]bool, len(these))
	for i := range rest {
		rest[i] = these[i] && !those[i]
	}
	return rest
}

func both(these, those []bool) []bool { return butNot(these, butNot(these, those)) }

// CacheReport tells how this gateway's part of the cache has fared.
func (a *Archive) CacheReport() (r report.Cache) {
	if c := a.cache; c != nil {
		r = report.Cache{MemoryBytes: c.size, MemoryHitBytes: c.fromMemory.Load(), DiskHitBytes: c.fromDisk.Load(), MissedBytes: c.missed.Load()}
	}
	if a.Disk != nil {
		r.Disk = a.Disk.Report()
	}
	return r
}
