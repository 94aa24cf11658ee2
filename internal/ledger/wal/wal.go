// Package wal keeps a ledger's copy of the log on its disk, with the epoch that it has promised.
//
// It is a Pebble database of its own, so that the store's compactions never delay a sync. Values are a format byte and CBOR.
//
//	e index  an entry, and the size of the log up to it. The index has 8 bytes, big endian
//	s        the promise, the generation, and the log's last trimmed, last stable and very last entry
package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

var format = versioned.Format{Version: 1}

const (
	entryOverhead = 80      // bytes, beside its data
	supplyBytes   = 4 << 20 // in one answer to a peer: a gigabit link's worth at 30 ms
)

var stateKey = []byte("s")

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), index) }

type record struct {
	Entry  consensus.Entry `cbor:"1,keyasint"`
	Offset uint64          `cbor:"2,keyasint"`
}

// place is the end of an entry.
type place struct {
	consensus.Position `cbor:"1,keyasint"`
	Offset             uint64 `cbor:"2,keyasint"`
}

type state struct {
	Promised   consensus.Epoch  `cbor:"1,keyasint"`
	Trimmed    place            `cbor:"2,keyasint"`
	Stable     consensus.Prefix `cbor:"3,keyasint"`
	End        place            `cbor:"4,keyasint"`
	Generation consensus.Epoch  `cbor:"5,keyasint,omitempty"`
}

// Log takes one writer at a time, and any number of readers.
type Log struct {
	db    *lsm.DB
	state atomic.Pointer[state] // as of the last write that has returned
}

// Open opens the log in a folder, or makes an empty one.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Log, error) {
	options := &pebble.Options{MemTableSize: 16 << 20, MemTableStopWritesThreshold: 4, CacheSize: 48 << 20, L0StopWritesThreshold: 100}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // entries come compressed
	db, err := lsm.Open(fs, dir, log, options)
	if err != nil {
		return nil, err
	}
	r, err := newReader(db)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", dir, err), db.Close())
	}
	l := &Log{db: db}
	l.state.Store(&r.state)
	return l, nil
}

// Close waits for the calls that are under way.
func (l *Log) Close() error { return l.db.Close() }

// write commits what change adds to a batch, with what it makes of the reader's state.
func (l *Log) write(sync bool, change func(*reader, *pebble.Batch) error) error {
	if err := l.db.Use(); err != nil {
		return err
	}
	defer l.db.Done()
	r, batch := &reader{l.db, *l.state.Load()}, l.db.NewBatch()
	defer batch.Close()
	if err := change(r, batch); err != nil {
		return err
	}
	if err := batch.Set(stateKey, format.Encode(r.state), nil); err != nil {
		return err
	}
	if err := l.db.Commit(batch, &pebble.WriteOptions{Sync: sync}); err != nil {
		return err
	}
	l.state.Store(&r.state)
	return nil
}

// Save does the part of an output that concerns the disk.
func (l *Log) Save(out consensus.Output) error {
	if !out.Sync && out.Stable.Index == l.state.Load().Stable.Index {
		return nil
	}
	return l.write(out.Sync, func(r *reader, batch *pebble.Batch) error {
		r.Promised, r.Stable = out.Promised, out.Stable
		if len(out.Entries) == 0 {
			return nil
		}
		end, err := r.place(out.Entries[0].Index - 1)
		if err != nil {
			return err
		}
		if end != r.End {
			err = batch.DeleteRange(entryKey(end.Index+1), entryKey(r.End.Index+1), nil)
		}
		for _, e := range out.Entries {
			end = place{e.Position, end.Offset + entryOverhead + uint64(len(e.Data))}
			err = errors.Join(err, batch.Set(entryKey(e.Index), format.Encode(record{e, end.Offset}), nil))
		}
		r.End = end
		return err
	})
}

// Resume gives what the consensus starts on, for a store that has applied so much. If the log lacks that entry, the store
// is a peer's copy, and the log begins anew from there.
func (l *Log) Resume(applied consensus.Prefix) (saved consensus.Saved, _ error) {
	err := l.write(true, func(r *reader, batch *pebble.Batch) error {
		if err := r.join(applied, batch); err != nil {
			return err
		}
		saved = consensus.Saved{Promised: r.Promised, Stable: r.Stable}
		for at := r.Stable.Index; at < r.End.Index; {
			entries, err := r.entries(at, r.End.Index, supplyBytes)
			if err != nil {
				return err
			}
			for _, e := range entries {
				e.Data = nil
				saved.Unstable, at = append(saved.Unstable, e), e.Index
			}
		}
		return nil
	})
	return saved, err
}

func (r *reader) join(applied consensus.Prefix, batch *pebble.Batch) error {
	if applied.Index < r.Trimmed.Index {
		return fmt.Errorf("the store ends at entry %d, and the log begins after %d: replace the store with a copy of another ledger's",
			applied.Index, r.Trimmed.Index)
	}
	own, err := r.Position(min(applied.Index, r.End.Index))
	if err != nil {
		return err
	}
	if applied.Index <= r.Stable.Index {
		if own != applied.Position {
			return fmt.Errorf("%w: the store has applied %v, and the log has %v", consensus.ErrDiverged, applied.Position, own)
		}
		return nil
	}
	r.Stable, r.Promised = applied, max(r.Promised, applied.Epoch)
	if own == applied.Position {
		return nil
	}
	r.Trimmed, r.End = place{Position: applied.Position}, place{Position: applied.Position}
	return batch.DeleteRange(entryKey(0), entryKey(math.MaxUint64), nil)
}

// Trimmed is the index after which the log begins.
func (l *Log) Trimmed() uint64 { return l.state.Load().Trimmed.Index }

// Bytes is about the size of its entries.
func (l *Log) Bytes() uint64 {
	s := l.state.Load()
	return s.End.Offset - s.Trimmed.Offset
}

// Trim drops the oldest entries until so many bytes are left, but none after an index, which must be stable.
func (l *Log) Trim(keepBytes, atMost uint64) error {
	return l.write(false, func(r *reader, batch *pebble.Batch) (err error) {
		first := r.Trimmed.Index
		n := sort.Search(int(max(atMost, first)-first), func(n int) bool {
			p, readErr := r.place(first + uint64(n))
			err = errors.Join(err, readErr)
			return r.End.Offset-p.Offset <= keepBytes
		})
		if err != nil || n == 0 {
			return err
		}
		r.Trimmed, err = r.place(first + uint64(n))
		return errors.Join(err, batch.DeleteRange(entryKey(first+1), entryKey(r.Trimmed.Index+1), nil))
	})
}

// Purge has the files keep none of the entries that were trimmed.
func (l *Log) Purge(ctx context.Context) error {
	return l.db.Purge(ctx, entryKey(0), entryKey(l.Trimmed()+1))
}

// Stable gives the stable entries after an index, until they have about so many bytes.
func (l *Log) Stable(after uint64, bytes int) ([]consensus.Entry, error) {
	if err := l.db.Use(); err != nil {
		return nil, err
	}
	defer l.db.Done()
	r := reader{l.db, *l.state.Load()}
	return r.entries(after, r.Stable.Index, bytes)
}

// Supply answers a peer.
func (l *Log) Supply(f consensus.Fetch) (consensus.Supply, error) {
	if err := l.db.Use(); err != nil {
		return consensus.Supply{}, err
	}
	defer l.db.Done()
	// Pebble shows a write before it has synced it, and what that write calls stable may rest on this ledger's vouch.
	synced := l.state.Load()
	snapshot := l.db.NewSnapshot()
	defer snapshot.Close()
	r, err := newReader(snapshot)
	if err != nil {
		return consensus.Supply{}, err
	}
	r.Stable = synced.Stable
	return f.Answer(r)
}
