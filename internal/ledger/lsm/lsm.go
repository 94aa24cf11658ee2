// Package lsm opens the Pebble databases of a ledger, and keeps one open for as long as anyone reads it.
package lsm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/detach"
)

// ErrClosed is the answer to any use of a database after Close.
var ErrClosed = errors.New("the database is closed")

const stallCheck = 10 * time.Millisecond

// DB is a Pebble database. Every use of it must lie between Use and Done.
type DB struct {
	*pebble.DB
	dir   string
	disk  *detach.FS
	users sync.WaitGroup
	mu    sync.Mutex
	err   error
	ended chan struct{} // closed when err is set

	mostSublevels int32
	flushed       atomic.Bool // since the sublevels were last seen to be fewer
	inService     atomic.Bool // from the end of Open to the start of Close
}

// Open opens or creates a database. At the first fault of its disk it refuses all use, and leaves its files as a crash would.
func Open(fs vfs.FS, dir string, log *slog.Logger, options *pebble.Options) (*DB, error) {
	db := &DB{dir: dir, ended: make(chan struct{})}
	db.disk = detach.New(watchedFS{fs, func(err error) { db.disk.Detach(err) }}, func() { db.refuse(db.disk.Err()) })
	db.disk.Hints = true
	options.FS, options.Logger = thriftyFS{db.disk, &db.inService}, logger{log, dir}
	options.FormatMajorVersion = pebble.FormatTableFormatV6 // the first to checksum a table's footer
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			if !errors.Is(err, errNoRoomToCompact) && !errors.Is(err, errNotInService) {
				db.disk.Detach(fmt.Errorf("%s: %w", dir, err))
			}
		},
		DataCorruption: func(damage pebble.DataCorruptionInfo) {
			db.disk.Detach(fmt.Errorf("%s: %w", damage.Path, damage.Details))
		},
		FlushEnd: func(pebble.FlushInfo) { db.flushed.Store(true) },
	}
	options.EnsureDefaults()
	if disk, err := fs.GetDiskUsage(fs.PathDir(dir)); err == nil {
		fit(options, disk.AvailBytes)
	}
	db.mostSublevels, options.L0StopWritesThreshold = int32(options.L0StopWritesThreshold), math.MaxInt32 // see awaitCompactions
	var err error
	if db.DB, err = pebble.Open(dir, options); err != nil {
		err = errors.Join(err, db.Err())
	} else if db.Err() != nil {
		err = db.Close()
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	db.inService.Store(true)
	return db, nil
}

// Err gives the fault that the database has met, if any. Nothing that was written since is on the disk.
func (db *DB) Err() error { return db.disk.Err() }

// Commit is the batch's own, which would not tell of a fault.
func (db *DB) Commit(batch *pebble.Batch, options *pebble.WriteOptions) error {
	if err := db.awaitCompactions(); err != nil {
		return err
	}
	return cmp.Or(batch.Commit(options), db.Err())
}

// awaitCompactions holds a writer back while they lag. Pebble's own stall would outlast a fault, and so keep the ledger from closing.
func (db *DB) awaitCompactions() error {
	for db.flushed.Swap(false) && db.Metrics().Levels[0].Sublevels >= db.mostSublevels {
		db.flushed.Store(true)
		if disk, err := db.disk.GetDiskUsage(db.dir); err == nil && tooFullToCompact(disk) {
			return nil // none will come, and deletes must go on
		}
		select {
		case <-time.After(stallCheck):
		case <-db.ended:
			return db.err
		}
	}
	return nil
}

// Use holds off Close until Done is called. It fails once the database is closed or has met a fault of its disk.
func (db *DB) Use() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.err == nil {
		db.users.Add(1)
	}
	return db.err
}

// Done ends a Use.
func (db *DB) Done() { db.users.Done() }

// Flush writes out the tables in memory.
func (db *DB) Flush(ctx context.Context) error {
	if err := db.Use(); err != nil {
		return err
	}
	defer db.Done()
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return db.Err()
	case <-db.ended:
		return db.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Checkpoint makes a copy in a new folder. It flushes first, in case the database has no write-ahead log.
func (db *DB) Checkpoint(ctx context.Context, dir string) error {
	if err := db.Use(); err != nil {
		return err
	}
	defer db.Done()
	if err := db.Flush(ctx); err != nil {
		return err
	}
	return cmp.Or(db.DB.Checkpoint(dir), db.Err())
}

// Drain refuses new users, and waits for the others.
func (db *DB) Drain() {
	db.refuse(ErrClosed)
	db.users.Wait()
}

// Close drains the database first. It gives any fault that the database has met.
func (db *DB) Close() error {
	db.Drain()
	db.inService.Store(false)
	db.disk.Closing()
	return errors.Join(db.DB.Close(), db.Err())
}

func (db *DB) refuse(err error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.err == nil {
		db.err = err
		close(db.ended)
	}
}

// Get gives a copy of a key's value, or nil if it has none.
func Get(from pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = append([]byte{}, value...)
	return value, closer.Close()
}

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, path string) error { return detach.SyncDir(fs, path) }

type logger struct {
	log *slog.Logger
	dir string
}

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.log.Error(fmt.Sprintf(format, args...), "folder", l.dir)
}

// Fatalf must not return.
func (l logger) Fatalf(format string, args ...any) {
	panic(l.dir + ": " + fmt.Sprintf(format, args...))
}
