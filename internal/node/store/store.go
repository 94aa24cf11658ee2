// Package store is one node's disk: a log of fragments, an index into it, and the volumes' seals.
// It knows nothing of codes.
//
// # The folder
//
//	store-1,<cluster>,<node>   empty; its name gives the format version and the owner
//	<16 hex digits>.seg        segments: the log, cut into files (formats in record.go)
//	index/                     Pebble, without a write-ahead log (keys in index.go)
//	erased-<n>                 empty; the index's garbage up to number n may be gone from the log
//	seals.a, seals.b           two copies of the seal table (seals.go)
//	LOCK
//
// Facts that must outlive rot are kept in names, where a flipped bit or a truncation cannot reach.
//
// # Invariants
//
//  1. The log is the truth. Writers share one append and one fdatasync, and only then does the index
//     show their fragments. Of two records for one fragment, the later one counts.
//  2. The index is a cache of the log. What reaches the disk is always a prefix of its changes, with
//     the position in the log that this prefix covers. Opening replays the log from there. An index
//     that is unreadable, or older than erased-<n>, is rebuilt by replaying all of it.
//  3. A deletion changes the index alone, so it cannot be replayed against a later copy, and a crash
//     may undo it. The bytes are erased only after it is durable, so a fragment that comes back is whole.
//  4. A segment is appended to by one run of one process, and never after a failed write or sync.
//  5. Changes take turns. A write is checked against the seals and indexed within one turn, so a seal
//     comes wholly before it or wholly after it.
//  6. No byte is returned unless its block's checksum, which is bound to its fragment and place, holds.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Why a call was refused. Each may be wrapped.
var (
	ErrSealed   = errors.New("the volume was sealed at a later epoch")
	ErrFull     = errors.New("the disk is full")
	ErrNotFound = errors.New("no such fragment")
	ErrCorrupt  = errors.New("the fragment is corrupt")
	ErrClosed   = errors.New("the store is closed")
)

// Options says whose store it is and how large it may grow.
type Options struct {
	Cluster, Node string
	Capacity      int64        // bytes of disk, the index included
	FS            vfs.FS       // nil is the real disk
	Log           *slog.Logger // nil logs nothing
}

// Fragment is one position of one stripe.
type Fragment struct {
	Slot     volume.Slot
	Stripe   stripe.ID
	PartSize int    // checksum blocks never straddle parts, unless those are tiny
	Manifest []byte // opaque; at most MaxManifest bytes
	Data     []byte // from 1 to MaxData bytes
}

// Span is a range of a fragment's bytes.
type Span struct{ Offset, Length int }

// SlotUsage is what one slot holds.
type SlotUsage struct {
	Slot             volume.Slot
	Fragments, Bytes int64 // of Data
}

// Store is safe for concurrent use. Its locks are taken in the order in which they are declared.
type Store struct {
	folder   folder
	lock     io.Closer
	capacity int64
	logger   *slog.Logger
	log      *log
	seals    *seals

	upkeep     sync.Mutex // held to reclaim space or to replace the index
	erased     uint64     // the number in erased-<n>
	compacting position   // how far a compaction has come; zero if there is none

	turn    chan struct{} // holds a token while someone changes the store
	index   atomic.Pointer[index]
	refused atomic.Int64 // size of the last request that did not fit

	mu      sync.Mutex
	queue   []*request // waiting for a turn; each has a blocked caller
	failure error      // the last failed write, until the disk works again
	damaged map[volume.ID]struct{}

	wake      chan struct{}
	closing   chan struct{}
	closeOnce sync.Once
	janitor   sync.WaitGroup
}

// Open opens the store in dir, and formats a folder that holds none. It refuses a folder that is in
// use, or that belongs to another cluster or node. It repairs what it can, and reports the rest
// through Damaged.
func Open(dir string, o Options) (*Store, error) {
	if o.Cluster == "" || o.Node == "" || o.Capacity <= 0 {
		return nil, errors.New("a store needs a cluster, a node and a capacity")
	}
	s := &Store{
		folder:   folder{fs: cmp.Or(o.FS, vfs.Default), dir: dir},
		capacity: o.Capacity,
		logger:   cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		turn:     make(chan struct{}, 1),
		damaged:  map[volume.ID]struct{}{},
		wake:     make(chan struct{}, 1),
		closing:  make(chan struct{}),
	}
	var err error
	if s.lock, err = s.folder.claim(o.Cluster, o.Node); err != nil {
		return nil, fmt.Errorf("open store %s: %w", dir, err)
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", dir, err), s.lock.Close())
	}
	s.janitor.Go(s.keepUp)
	s.wakeJanitor()
	return s, nil
}

func (s *Store) load() (err error) {
	if s.seals, err = loadSeals(s.folder); err != nil {
		return err
	}
	if s.erased, err = s.folder.erased(); err != nil {
		return err
	}
	// A killed process leaves names and seals in the page cache that it never made durable.
	if err := errors.Join(s.seals.save(), s.folder.sync()); err != nil {
		s.fail(err)
	}
	s.log = newLog(s.folder, s.capacity)
	return s.recover(nil)
}

// Close waits for calls under way. Later ones get ErrClosed.
func (s *Store) Close() error {
	err := ErrClosed
	s.closeOnce.Do(func() {
		close(s.closing)
		s.janitor.Wait()
		s.upkeep.Lock()
		defer s.upkeep.Unlock()
		defer s.takeTurn()()
		s.log.roll()
		x := s.index.Load()
		if err := x.use(x.flush); err != nil {
			s.logger.Warn("the next start will replay more of the log", "err", err)
		}
		x.close()
		err = s.lock.Close()
	})
	return err
}

func (s *Store) closed() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

// takeTurn waits for the sole right to change the store.
func (s *Store) takeTurn() (end func()) {
	s.turn <- struct{}{}
	return func() { <-s.turn }
}

// Slots returns the slots that hold anything, in order. It does not touch the disk.
func (s *Store) Slots() []SlotUsage { return s.index.Load().tally.slotUsage() }

// Damaged returns the volumes in which the store has dropped fragments by itself since the last call.
// Where rot left no trace of whose fragment it was, that is all of them.
func (s *Store) Damaged() []volume.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	volumes := slices.Sorted(maps.Keys(s.damaged))
	clear(s.damaged)
	return volumes
}

func (s *Store) markDamaged(v volume.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damaged[v] = struct{}{}
}
