// Package lsm opens the Pebble databases of a ledger, and keeps one open for as long as anyone reads it.
package lsm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrClosed is the answer to any use of a database after Close.
var ErrClosed = errors.New("the database is closed")

// DB is a Pebble database. Every use of it must lie between Use and Done.
type DB struct {
	*pebble.DB
	users sync.WaitGroup
	mu    sync.Mutex
	err   error
	ended chan struct{} // closed when err is set
}

// Open opens or creates a database. If Pebble cannot write its log or manifest, it ends the process with a panic.
func Open(fs vfs.FS, dir string, log *slog.Logger, options *pebble.Options) (*DB, error) {
	db := &DB{ended: make(chan struct{})}
	options.FS, options.Logger = orderedFS{fs}, logger{log, dir}
	options.FormatMajorVersion = pebble.FormatTableFormatV6 // the first to checksum a table's footer
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { db.refuse(fmt.Errorf("%s: %w", dir, err)) },
		DataCorruption:  func(damage pebble.DataCorruptionInfo) { db.refuse(fmt.Errorf("%s: %w", damage.Path, damage.Details)) },
	}
	var err error
	if db.DB, err = pebble.Open(dir, options); err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	return db, nil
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

// Flush writes out the tables in memory. Pebble's own would wait for ever on a disk that is full.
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
		return nil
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
	return db.DB.Checkpoint(dir)
}

// Drain refuses new users, and waits for the others.
func (db *DB) Drain() {
	db.refuse(ErrClosed)
	db.users.Wait()
}

// Close drains the database first.
func (db *DB) Close() error {
	db.Drain()
	return db.DB.Close()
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
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// orderedFS makes a new manifest's name durable before Pebble points to it, which Pebble itself does not.
type orderedFS struct{ vfs.FS }

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.manifest.") {
		if err := SyncDir(fs, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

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
