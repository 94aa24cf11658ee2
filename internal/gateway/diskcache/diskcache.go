// Package diskcache keeps verified blocks on a gateway's SSD, so that they need not cross a link again.
//
// It is a set-associative cache whose index is on the disk too, so it takes the same memory at any size, and has nothing to load or
// replay at a start. Sixteen neighbouring blocks are a chunk, and a chunk's hash picks its set. Sets lie end to end in sparse files:
//
//	set        directory (8 KiB) | up to 511 slots
//	directory  checksum (8 bytes) | unused (8) | a tag for each slot
//	tag        the extent's hash (8) | the block's number (2) | blocks in the extent (2) | held until, in Unix minutes (4)
//	slot       nonce (12) | the block and its trailer, encrypted with AES-GCM | GCM's tag (16) | padding
//
// Nothing on the disk is trusted. A directory only says where to look, and a slot opens only with the key of its own extent and
// its own number. A stripe never changes, so what opens is right, however old. Writes therefore need no order and no log: whatever
// a power cut or a fault has spoiled is a miss, and is written again. The cache never looks inside a block.
package diskcache

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/popularity"
)

const (
	// LongestHold bounds Hold. A tag that asks for more was written by a wrong clock, and holds nothing.
	LongestHold = 30 * 24 * time.Hour

	countedTogether  = 64 // blocks
	countersPerBlock = 8
)

// Config is what a cache needs from outside.
type Config struct {
	FS     vfs.FS
	Dir    string
	Size   int64  // of its files. With another size it starts empty
	Memory int64  // the most that its counts of reads may take
	Secret string // from which its keys follow
	Log    *slog.Logger
}

// Cache is one gateway's. No method waits for the disk longer than callLimit, or fails because of it.
type Cache struct {
	Config
	layout
	workers *semaphore.Weighted
	locks   [256]*semaphore.Weighted // of the sets: a reader takes one, and a writer all
	overdue atomic.Int32             // workers; while there are any, the disk is left alone
	crowded atomic.Bool              // the file system is nearly full, so the files may not grow

	used, written, damaged, failed, late atomic.Int64
	sample                               [sampledSets]atomic.Int64 // the slots that the first sets should have taken

	mu       sync.Mutex
	counts   *popularity.Counts
	unsaved  int          // pages of those counts
	unsynced map[int]bool // by file
	trouble  error
	troubled time.Time
}

// New touches no file.
func New(config Config) *Cache {
	counters := min(config.Size/stripe.BlockSize*countersPerBlock, config.Memory/popularity.CounterBytes)
	c := &Cache{
		Config: config, layout: layoutOf(config.Size - savedBytes(counters)),
		workers: semaphore.NewWeighted(mostWorkers), unsynced: make(map[int]bool),
	}
	c.counts = popularity.New(c.sets*int64(c.ways), counters, countedTogether)
	for i := range c.locks {
		c.locks[i] = semaphore.NewWeighted(mostWorkers)
	}
	return c
}

// Blocks are some of an extent's, from First on.
type Blocks struct {
	stripe.Extent
	First  int
	Which  []bool // of them are meant
	Framed []byte // has room for all, with their trailers
}

func (b Blocks) name(i int) popularity.Block {
	return popularity.BlockOf(b.Stripe, b.Offset, b.First+i, stripe.BlocksIn(int(b.Length)))
}

func (b Blocks) frame(i int) []byte { return b.Framing.Frames(b.Framed, i, i) }

func (b Blocks) number(i int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(b.First+i)) }

// cipherOf has a key for each extent, so that no key is used often enough for random nonces to meet.
func (c *Cache) cipherOf(e stripe.Extent) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, []byte(c.Secret), nil, fmt.Sprintln("regrow: the disk cache", e.Stripe, e.Offset, e.Length), 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Count notes that clients have read the blocks, from wherever.
func (c *Cache) Count(b Blocks) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, meant := range b.Which {
		if meant {
			c.counts.Add(b.name(i))
		}
	}
	c.unsaved = c.pages()
}

// Get fills in those of the blocks that it has, and says which. It may spoil the room of the others that are meant.
func (c *Cache) Get(ctx context.Context, b Blocks) (found []bool) {
	return c.eachChunk(ctx, b, reading, func(call *call, s *set, chunk []int) error {
		for _, run := range runsOf(s.find(b, chunk)) {
			if err := c.readRun(call, s, run); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *Cache) readRun(call *call, s *set, run []seat) error {
	sealed := buffer.Get(len(run) * slotBytes)
	defer buffer.Put(sealed)
	if err := readAt(s.file, sealed, s.slotAt(run[0].slot)); err != nil {
		return err
	}
	call.unlessOver(func() {
		for n, seat := range run {
			frame := call.frame(seat.block)
			_, err := call.cipher.Open(frame[:0], nil, sealed[n*slotBytes:][:len(frame)+call.cipher.Overhead()], call.number(seat.block))
			call.done[seat.block] = err == nil
			if err != nil {
				c.damaged.Add(1)
			}
		}
	})
	return nil
}

// Offer keeps those of the blocks for which there is room, or for which less popular ones can make room.
func (c *Cache) Offer(ctx context.Context, b Blocks) { c.put(ctx, b, 0) }

// Hold keeps the blocks for a time, in the place of any that are not held themselves. It says which it has kept.
func (c *Cache) Hold(ctx context.Context, b Blocks, period time.Duration) (kept []bool) {
	return c.put(ctx, b, minuteOf(time.Now().Add(min(period, LongestHold))))
}

func (c *Cache) put(ctx context.Context, b Blocks, until minute) (kept []bool) {
	return c.eachChunk(ctx, b, writing, func(call *call, s *set, chunk []int) error {
		before := s.taken()
		c.mu.Lock()
		seats := s.admit(b, chunk, terms{worth: c.counts.Worth, now: minuteOf(time.Now()), until: until, grow: !c.crowded.Load()})
		c.mu.Unlock()
		if len(seats) == 0 {
			return nil
		}
		for _, run := range runsOf(seats) {
			if err := c.writeRun(call, s, run); err != nil {
				return err
			}
		}
		if err := s.save(); err != nil {
			return err
		}
		c.grown(s.index, s.taken()-before)
		call.unlessOver(func() {
			for _, seat := range seats {
				call.done[seat.block] = true
			}
		})
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unsynced[fileOf(s.index)] = true
		return nil
	})
}

func (c *Cache) writeRun(call *call, s *set, run []seat) error {
	sealed := buffer.Get(len(run) * slotBytes)
	defer buffer.Put(sealed)
	inTime := call.unlessOver(func() {
		for n, seat := range run {
			slot := sealed[n*slotBytes:][:slotBytes]
			filled := call.cipher.Seal(slot[:0], nil, call.frame(seat.block), call.number(seat.block))
			clear(slot[len(filled):]) // which holds what the buffer's last user left
		}
	})
	if !inTime {
		return errOver
	}
	n, err := s.file.WriteAt(sealed, s.slotAt(run[0].slot))
	c.written.Add(int64(n))
	return err
}

// Report tells how the cache has fared since the gateway started.
func (c *Cache) Report() report.DiskCache {
	r := report.DiskCache{
		Bytes: c.Size, UsedBytes: min(c.used.Load(), c.sets*int64(c.ways)*slotBytes), WrittenBytes: c.written.Load(),
		DamagedBlocks: c.damaged.Load(), Errors: c.failed.Load(), Late: c.late.Load(),
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.overdue.Load() > 0:
		r.Trouble = "its disk is slow or hangs"
	case time.Since(c.troubled) < troubleLasts:
		r.Trouble = c.trouble.Error()
	case c.crowded.Load():
		r.Trouble = "its file system is nearly full, so it does not grow"
	}
	return r
}
