package diskcache

import (
	"context"
	"crypto/cipher"
	"errors"
	"io/fs"
	"sync"
	"time"
)

// A call to a disk cannot be cancelled. So only workers touch the disk, and a caller leaves them behind when its time is up.
const (
	callLimit      = time.Second
	mostWorkers    = 64
	workersPerCall = 8
	troubleLasts   = time.Minute // an error is reported so long, and no other is logged
)

// mode is how a set is used, and the part of its lock that this takes.
type mode int64

const (
	reading mode = 1
	writing mode = mostWorkers
)

var errOver = errors.New("the caller has left")

// call is what a caller lends to the workers.
type call struct {
	Blocks
	cipher cipher.AEAD
	done   []bool // by block

	mu   sync.RWMutex
	over bool
}

// unlessOver runs f, which may use Framed and done, and must not wait.
func (c *call) unlessOver(f func()) (ran bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if !c.over {
		f()
	}
	return !c.over
}

func (c *call) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.over = true
}

// chunks gives the blocks that are meant, by chunk.
func (b Blocks) chunks() chan []int {
	all := make(chan []int, len(b.Which)/chunkBlocks+2)
	defer close(all)
	var chunk []int
	for i, meant := range b.Which {
		if meant {
			chunk = append(chunk, i)
		}
		if last := (b.First+i+1)%chunkBlocks == 0 || i+1 == len(b.Which); last && chunk != nil {
			all <- chunk
			chunk = nil
		}
	}
	return all
}

type chunkWork func(_ *call, _ *set, chunk []int) error

// eachChunk has work done on each chunk's set, as far as time allows, and gives the blocks that it has marked as done.
func (c *Cache) eachChunk(ctx context.Context, b Blocks, mode mode, work chunkWork) []bool {
	call, chunks := &call{Blocks: b, done: make([]bool, len(b.Which))}, b.chunks()
	defer call.end()
	if len(chunks) == 0 || c.overdue.Load() > 0 {
		return call.done
	}
	var err error
	if call.cipher, err = c.cipherOf(b.Extent); err != nil {
		c.complain(err)
		return call.done
	}
	c.await(ctx, min(len(chunks), workersPerCall), func(ctx context.Context) error {
		for chunk := range chunks {
			if err := c.inSet(ctx, call, chunk, mode, work); err != nil {
				return err
			}
		}
		return nil
	})
	return call.done
}

func (c *Cache) inSet(ctx context.Context, call *call, chunk []int, mode mode, work chunkWork) error {
	return c.withSet(ctx, c.setOf(call.name(chunk[0])), mode, func(s *set) error { return work(call, s, chunk) })
}

// withSet does not call f to read a set whose file has not been made.
func (c *Cache) withSet(ctx context.Context, index int64, mode mode, f func(*set) error) error {
	lock := c.locks[index%int64(len(c.locks))]
	if lock.Acquire(ctx, int64(mode)) != nil {
		return errOver
	}
	defer lock.Release(int64(mode))
	s, err := c.open(index, mode)
	if mode == reading && errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(f(s), s.file.Close())
}

// await has so many workers run f, and waits for them until ctx ends, but no longer than callLimit.
func (c *Cache) await(ctx context.Context, workers int, f func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	ended := make(chan struct{}, workers)
	for range workers {
		if c.workers.Acquire(ctx, 1) != nil {
			return
		}
		go func() {
			defer c.workers.Release(1)
			alarm := time.AfterFunc(callLimit, func() {
				c.overdue.Add(1)
				c.late.Add(1)
			})
			c.complain(f(ctx))
			if !alarm.Stop() {
				c.overdue.Add(-1)
			}
			ended <- struct{}{}
		}()
	}
	for range workers {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

func (c *Cache) complain(err error) {
	if err == nil || errors.Is(err, errOver) {
		return
	}
	c.failed.Add(1)
	c.mu.Lock()
	news := time.Since(c.troubled) >= troubleLasts
	if news {
		c.trouble, c.troubled = err, time.Now()
	}
	c.mu.Unlock()
	if news {
		c.Log.Warn("the cache's disk failed a call, and reads go on without it", "error", err)
	}
}
