package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// A ledger that serves is a donor to peers that clone its store: see clone.go. A snapshot shares the store's tables by hard links,
// so it takes room only as compactions replace those.

const (
	snapshotsFolder = "snapshots"
	chunkBytes      = 1 << 20

	// A snapshot is deleted once nobody has read it for snapshotIdle, at the age of snapshotLasts, or when the disk runs short.
	snapshotIdle  = 5 * time.Minute
	snapshotLasts = 24 * time.Hour
	mostSnapshots = 2 // which is as many of five ledgers as can be missing
)

var (
	errNoSnapshot  = errors.New("it no longer has that snapshot")
	errDonorBusy   = errors.New("other ledgers are copying its store")
	errDonorFull   = errors.New("its disk has no room for a snapshot")
	errUnconfirmed = errors.New("no majority of the voters has confirmed its store's digest")
)

// cloneRequest ends the asker's snapshot, asks for another in its place, or reads a chunk of it.
type cloneRequest struct {
	Asker   consensus.ID `cbor:"1,keyasint"`
	Another bool         `cbor:"2,keyasint,omitempty"`
	Read    *chunk       `cbor:"3,keyasint,omitempty"`
}

type chunk struct {
	Snapshot uint64 `cbor:"1,keyasint"`
	File     string `cbor:"2,keyasint"`
	Offset   int64  `cbor:"3,keyasint"`
}

// cloneAnswer has one of its fields, or none for a request that only ends a snapshot.
type cloneAnswer struct {
	Offer   *offer `cbor:"1,keyasint,omitempty"`
	Chunk   []byte `cbor:"2,keyasint,omitempty"`
	Refusal string `cbor:"3,keyasint,omitempty"`
}

// offer describes a snapshot. Its last entry is safe in the archive, and a majority of the voters have had the donor's digest
// at that entry or a later one.
type offer struct {
	ID    uint64           `cbor:"1,keyasint"`
	Boot  uint64           `cbor:"2,keyasint"` // the donor's. Within one, tables of the same name are the same
	Holds kv.Snapshot      `cbor:"3,keyasint"`
	Files map[string]int64 `cbor:"4,keyasint"` // their sizes
}

// snapshots are those that a donor has offered.
type snapshots struct {
	orders chan snapshotOrder

	mu      sync.Mutex
	byAsker map[consensus.ID]*snapshot
}

type snapshot struct {
	*offer
	made, read time.Time
}

type snapshotOrder struct {
	cloneRequest
	answer chan cloneAnswer
}

func (c Config) snapshotPath(id uint64) string {
	return c.FS.PathJoin(c.Dir, snapshotsFolder, fmt.Sprintf("%016x", id))
}

// answerClone is Supply for a peer that clones.
func (l *Ledger) answerClone(request cloneRequest) cloneAnswer {
	if request.Read != nil {
		data, err := l.readChunk(request.Asker, *request.Read)
		return answerOf(cloneAnswer{Chunk: data}, err)
	}
	order := snapshotOrder{request, make(chan cloneAnswer, 1)}
	select {
	case l.snapshots.orders <- order:
		return <-order.answer
	case <-l.done:
		return answerOf(cloneAnswer{}, ErrNotReady)
	case <-time.After(patience):
		return answerOf(cloneAnswer{}, errDonorBusy)
	}
}

func answerOf(answer cloneAnswer, err error) cloneAnswer {
	if err != nil {
		return cloneAnswer{Refusal: err.Error()}
	}
	return answer
}

func (l *Ledger) readChunk(asker consensus.ID, c chunk) ([]byte, error) {
	size := l.snapshots.use(asker, c)
	if c.Offset < 0 || c.Offset >= size {
		return nil, errNoSnapshot
	}
	fs := l.config.FS
	file, err := fs.Open(fs.PathJoin(l.config.snapshotPath(c.Snapshot), c.File))
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(size-c.Offset, chunkBytes))
	_, err = file.ReadAt(data, c.Offset)
	return data, errors.Join(err, file.Close())
}

// use gives the size of a chunk's file, or zero if the asker has not been offered that.
func (s *snapshots) use(asker consensus.ID, c chunk) (size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.byAsker[asker]
	if held == nil || held.ID != c.Snapshot {
		return 0
	}
	held.read = time.Now()
	return held.Files[c.File]
}

// donate makes and deletes the snapshots. It fails only if it finds the store damaged.
func (l *Ledger) donate(ctx context.Context) error {
	clean := func() { _ = l.config.FS.RemoveAll(l.config.path(snapshotsFolder)) } // or else the next start does
	clean()
	defer clean()
	for {
		var review <-chan time.Time
		if l.snapshots.count() > 0 {
			review = time.After(upkeepEvery)
		}
		select {
		case order := <-l.snapshots.orders:
			l.dropSnapshots(func(asker consensus.ID, _ *snapshot) bool { return asker == order.Asker })
			var answer cloneAnswer
			var err error
			if order.Another {
				answer.Offer, err = l.offerSnapshot(ctx, order.Asker)
			}
			if order.answer <- answerOf(answer, err); damaged(err) {
				return err
			}
		case <-review:
			full := l.lacksRoomForSnapshots()
			l.dropSnapshots(func(_ consensus.ID, s *snapshot) bool {
				return full || time.Since(s.read) > snapshotIdle || time.Since(s.made) > snapshotLasts
			})
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *snapshots) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.byAsker)
}

func (l *Ledger) lacksRoomForSnapshots() bool {
	disk, err := l.config.FS.GetDiskUsage(l.config.Dir)
	return err == nil && disk.AvailBytes < lsm.WorkingRoom(disk)
}

func (l *Ledger) dropSnapshots(due func(consensus.ID, *snapshot) bool) {
	var dropped []uint64
	l.snapshots.mu.Lock()
	maps.DeleteFunc(l.snapshots.byAsker, func(asker consensus.ID, s *snapshot) bool {
		drop := due(asker, s)
		if drop {
			dropped = append(dropped, s.ID)
		}
		return drop
	})
	l.snapshots.mu.Unlock()
	for _, id := range dropped {
		if err := l.config.FS.RemoveAll(l.config.snapshotPath(id)); err != nil {
			l.config.Log.Warn("cannot delete a snapshot of the store, which a restart will", "error", err)
		}
	}
}

func (l *Ledger) offerSnapshot(ctx context.Context, asker consensus.ID) (_ *offer, err error) {
	if _, unstored := l.Archiving(); !closed(l.ready) || !l.Connected() || unstored != nil {
		return nil, cmp.Or(unstored, ErrNotReady)
	} else if l.snapshots.count() >= mostSnapshots {
		return nil, errDonorBusy
	} else if l.lacksRoomForSnapshots() {
		return nil, errDonorFull
	}
	o := &offer{ID: rand.Uint64(), Boot: l.boot, Files: make(map[string]int64)}
	fs, dir := l.config.FS, l.config.snapshotPath(o.ID)
	defer func() {
		if err != nil {
			err = errors.Join(err, fs.RemoveAll(dir))
		}
	}()
	if o.Holds, err = l.store.Snapshot(ctx, dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		info, err := fs.Stat(fs.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		o.Files[name] = info.Size()
	}
	if err := l.confirmSnapshot(ctx, o.Holds.At.Index); err != nil {
		return nil, err
	}
	l.snapshots.mu.Lock()
	defer l.snapshots.mu.Unlock()
	l.snapshots.byAsker[asker] = &snapshot{o, time.Now(), time.Now()}
	return o, nil
}

// confirmSnapshot waits until what an offer promises holds for an entry. The clone's log will begin after that entry, and a ledger
// takes all before the beginning of its log to be safe.
func (l *Ledger) confirmSnapshot(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := l.awaitArchived(ctx, index); err != nil {
		return fmt.Errorf("entry %d is not in the archive: %w", index, err)
	}
	for {
		voters := l.consensus.Load().Members.Voters
		agreeing, _ := l.digests.voteFrom(index, voters)
		if slices.Contains(voters, l.config.Self) {
			agreeing = append(agreeing, l.config.Self)
		}
		if 2*len(agreeing) > len(voters) {
			return nil
		} else if pace.Sleep(ctx, consensus.TickEvery/10) != nil {
			return errUnconfirmed
		}
	}
}
