// Package store is one node's disk: a log of fragments, an index into it, and the volumes' seals.
// It knows nothing of codes.
//
// Repair and the scrub read whole slots, so each slot has files of its own, and lies in them in long
// runs, in about the order in which it is listed. Compaction keeps it so.
//
// # The folder
//
//	store-2,<cluster>,<node>         empty; its name gives the format version and the owner
//	<volume>-<position>-<id>.seg     segments: the log, cut into files (formats in record.go)
//	index/                           Pebble, without a write-ahead log (keys in index.go), read from memory (resident.go)
//	erased-<n>                       empty; the index's garbage up to number n may be gone from the log
//	scrubbed-<key>                   empty; the scrub's bookmark
//	synced-<key>-<id>-<offset>       empty; the last segment of the ledgers' log that was synced, and where (synced.go)
//	seals.a, seals.b                 two copies of the seal table (seals.go)
//	reserve                          room that is given up for the ledgers' log when the disk has no other (reserve.go)
//	LOCK
//
// Facts that must outlive rot are kept in names, where a flipped bit or a truncation cannot reach.
//
// # Invariants
//
//  1. The log is the truth. The index shows a fragment only once its record is synced. Of two records
//     for one fragment, the one with the higher serial counts. A replay never prefers a compaction's
//     copy to its original.
//  2. The index is a cache of the log. What reaches the disk is always a prefix of its changes, with
//     how much of each segment this prefix covers. Opening replays the segments from there. An index
//     that is corrupt, or older than erased-<n>, is rebuilt by replaying all of them. After any other
//     error it is only reopened, and the removals that it had not saved are made again.
//  3. A deletion changes the index alone, so it cannot be replayed against a later copy, and a crash
//     may undo it. The bytes are erased only after it is durable, so a fragment that comes back is whole.
//  4. A segment is appended to by one writer in one run of one process, and never after a failed write or sync.
//  5. Changes to the index and the seals take turns. A client's write is checked against the seals and
//     indexed within one turn, so a seal comes wholly before it or wholly after it.
//  6. No byte is returned unless its block's checksum, which is bound to its fragment and place, holds.
//  7. A fragment is given up only if its own file is at fault, in the folder that was opened (home.go) and on a disk that is seen
//     to work (folder.judge). If it cannot be read for another reason, it is kept, and the store reports the failure.
//  8. The index forgets no loss, and passes nothing but sound records, without flagging the volume first (damage.go).
//  9. Spare parities are exempt from 3 and 8, and never cause anything else to be refused (spares.go).
package store

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
)

// Why a call was refused. Each may be wrapped.
var (
	ErrSealed     = errors.New("the volume was sealed at a later epoch")
	ErrFull       = errors.New("the disk is full")
	ErrNotFound   = errors.New("no such fragment")
	ErrCorrupt    = errors.New("the fragment is corrupt")
	ErrClosed     = errors.New("the store is closed")
	ErrRecovering = errors.New("the index is being rebuilt")
)

// Options says whose store it is and how large it may grow.
type Options struct {
	Cluster, Node string
	Capacity      int64        // bytes of disk, the index included
	IndexMemory   int64        // how much of the index is kept in memory
	FS            vfs.FS       // nil is the real disk
	Log           *slog.Logger // nil logs nothing
	Queue         *queue.Queue // in which installs and upkeep take their turns; nil is one of the store's own
	SliceBytes    int          // the most that one call reads or writes of a run; zero is queue.SliceBytes
	// Patience is how long Open and other calls wait for the index to be recovered. Zero is as long as it takes.
	Patience time.Duration
}

// Fragment is one position of one stripe.
type Fragment struct {
	Slot     volume.Slot
	Stripe   stripe.ID
	PartSize int    // checksum blocks never straddle parts, unless those are tiny
	Manifest []byte // opaque; at most MaxManifest bytes
	Data     []byte // from 1 to MaxData bytes
	Recoded  bool   // it takes the place of other stripes, as a pack does. That is not stored
}

// Span is a range of a fragment's bytes.
type Span struct{ Offset, Length int }

// SlotUsage is what one slot holds.
type SlotUsage struct {
	Slot                   volume.Slot
	Fragments, Bytes       int64  // of Data
	Digest                 uint64 // the sum of the stripes' hashes
	Verdicts, VerdictBytes int64  // of those, the ledgers' files and the records of changes that 0.1.1 stored
}

// A lock is a mutex that may be held across calls to the disk, and waited for in a select.
type lock chan struct{}

func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }

func (l lock) lockWithin(ctx context.Context) error {
	if ctx.Err() == nil {
		select {
		case l <- struct{}{}:
			return nil
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Store is safe for concurrent use. Its locks are taken in the order in which they are declared.
type Store struct {
	folder   folder
	home     *homeFS
	claim    io.Closer
	capacity int64
	patience time.Duration

	indexMemory int64
	logger      *slog.Logger
	queue       *queue.Queue
	log         *log
	seals       *seals

	upkeep     lock        // held to reclaim space or to replace the index
	erased     uint64      // the number in erased-<n>
	compacting position    // how far a compaction has come; zero if there is none
	passedOver []segmentID // could not be read, and wait until all others have had their turn

	sparing    lock
	installing lock

	rounds rounds

	turn       lock // held to change the index or the seals
	synced     syncedMark
	index      atomic.Pointer[index]
	recovering atomic.Bool
	recoveries atomic.Int64
	serial     atomic.Uint64
	refused    atomic.Int64 // size of the last request that did not fit
	refusedRun atomic.Int64 // and of the last such install
	refusedLog atomic.Int64 // the size of the last segment of the ledgers' log, if it was refused
	noInodes   atomic.Bool  // at the last Probe

	reserving lock
	reserve   atomic.Int64 // its size

	mu                     sync.Mutex
	requests               []*request // waiting for a turn; each has a blocked caller
	failure                error      // the last failed write, until the disk works again
	unreadable             error      // as of the last Probe
	withheld               withheld   // the last read that failed for no fault of the file, until it works
	damage                 Damage
	lost                   map[volume.ID]key // see LostSegments
	damageUnsaved          bool              // the index may have other flags
	mending                *mending
	bookmark               key
	evictionOrder          []volume.Slot
	free, margin, promised int64 // see space.go

	wake      chan struct{}
	newTables chan struct{}
	life      context.Context
	end       context.CancelFunc
	closeOnce sync.Once
	janitor   sync.WaitGroup
}

// Open opens the store in dir, and formats a folder that holds none. It refuses a folder that is in
// use, or that belongs to another cluster or node. It repairs what it can, and reports the rest
// through Damage. With Options.Patience, it may return while the store is still Recovering.
func Open(dir string, o Options) (*Store, error) {
	if o.Cluster == "" || o.Node == "" || o.Capacity <= 0 {
		return nil, errors.New("a store needs a cluster, a node and a capacity")
	}
	o.Queue = cmp.Or(o.Queue, queue.New(0))
	s := &Store{
		folder:   folder{fs: cmp.Or(o.FS, vfs.Default), dir: dir, sliceBytes: o.SliceBytes, stretch: o.Queue.Stretch},
		capacity: o.Capacity, patience: o.Patience, indexMemory: o.IndexMemory,
		logger: cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		queue:  o.Queue,
		upkeep: make(lock, 1), sparing: make(lock, 1), installing: make(lock, 1), turn: make(lock, 1), reserving: make(lock, 1),
		rounds: rounds{underWay: map[volume.Slot]company{}, open: map[volume.Slot]*round{}},
		damage: make(Damage), lost: make(map[volume.ID]key),
		wake: make(chan struct{}, 1), newTables: make(chan struct{}, 1),
	}
	s.life, s.end = context.WithCancel(context.Background())
	var err error
	if s.home, s.claim, err = s.folder.claim(o.Cluster, o.Node); err != nil {
		return nil, fmt.Errorf("open store %s: %w", dir, err)
	}
	s.folder.fs = s.home
	if err := s.load(); err != nil && !errors.Is(err, ErrRecovering) {
		if errors.Is(err, syscall.EROFS) {
			err = fmt.Errorf("%w; its index must be rebuilt, so copy the folder to a disk that takes writes", err)
		}
		return nil, errors.Join(fmt.Errorf("open store %s: %w", dir, err), s.claim.Close())
	}
	s.janitor.Go(s.keepUp)
	s.janitor.Go(s.keepResident)
	return s, nil
}

func (s *Store) load() (err error) {
	if s.seals, err = loadSeals(s.folder); err != nil {
		return err
	}
	if s.erased, err = s.folder.erased(); err != nil {
		return err
	}
	bookmarks, err := s.folder.names(scrubPrefix)
	if err != nil {
		return err
	}
	for _, name := range bookmarks {
		k, _ := hex.DecodeString(strings.TrimPrefix(name, scrubPrefix))
		copy(s.bookmark[:], k)
	}
	// A killed process leaves names and seals in the page cache that it never made durable.
	if err := errors.Join(s.seals.save(), s.folder.sync()); err != nil {
		s.fail(err)
	}
	s.log = newLog(s.folder, s.capacity)
	s.measureFree()
	s.index.Store(noIndex())
	s.recovering.Store(true)
	return s.mend(s.index.Load())
}

// Close waits for calls under way. Later ones get ErrClosed.
func (s *Store) Close() error {
	err := ErrClosed
	s.closeOnce.Do(func() {
		s.end()
		s.janitor.Wait()
		for _, l := range []lock{s.upkeep, s.sparing, s.installing, s.turn} {
			l.Lock()
			defer l.Unlock()
		}
		s.log.rollAll()
		x := s.index.Load()
		if err := cmp.Or(s.editInTurn(x, noChange), x.use(x.flush)); err != nil {
			s.logger.Warn("the next start will replay more of the log", "err", err)
		}
		x.close()
		err = s.claim.Close()
	})
	return err
}

func (s *Store) closed() bool { return s.life.Err() != nil }

// Files is for the other files in the folder. It refuses calls while the folder is not there.
func (s *Store) Files() vfs.FS { return s.home }

// Bookmark gives the fragment that SetBookmark last named, in this run or an earlier one.
func (s *Store) Bookmark() (volume.Slot, stripe.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bookmark.slot(), s.bookmark.stripe()
}

// SetBookmark is for one caller, the scrub. It does not sync, so a power cut may take it back a little.
func (s *Store) SetBookmark(slot volume.Slot, id stripe.ID) error {
	s.mu.Lock()
	from, to := s.bookmark, keyOf(slot, id)
	s.bookmark = to
	s.mu.Unlock()
	name := func(k key) string { return scrubPrefix + hex.EncodeToString(k[:]) }
	if from == to {
		return nil
	}
	return s.folder.moveMark(name(from), name(to))
}

// Probe looks at the free space and the reserve again. If read is set, or anything is amiss, it also reads from the disk itself.
func (s *Store) Probe(read bool) {
	s.measureFree()
	if s.crowded(0) { // by another program
		s.wakeJanitor()
	}
	s.noInodes.Store(errors.Is(s.writable(), ErrFull) && s.folder.lacksInodes())
	s.keepReserve()
	was, err := s.Unreadable(), s.home.there()
	if !read && err == nil && was == nil && s.writable() == nil {
		return
	}
	if !errors.Is(err, errAway) {
		err = s.folder.sound()
	}
	switch {
	case err != nil && was == nil:
		s.logger.Error("the disk has failed", "err", err)
	case err == nil && was != nil: // it may have come back without some of what it had
		for _, u := range s.Slots() {
			s.MarkDamaged(u.Slot.Volume)
		}
		_ = s.mend(s.index.Load()) // until that succeeds, the store is Recovering
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unreadable = err
}

// Unreadable is why the last Probe could not read the disk at all, or nil. The index may still answer, from memory.
func (s *Store) Unreadable() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unreadable
}

// Slots returns the slots that hold any promised fragment, in order. It does not touch the disk.
func (s *Store) Slots() []SlotUsage {
	return slices.DeleteFunc(s.index.Load().tally.slotUsage(), func(u SlotUsage) bool { return u.Slot.IsSpare() })
}

// Slot is one of those or of Spares, or has no fragments.
func (s *Store) Slot(slot volume.Slot) SlotUsage {
	t := &s.index.Load().tally
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.slots[slot]
}
