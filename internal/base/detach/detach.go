// Package detach keeps write errors from Pebble, which answers them by ending the process or by retrying without rest.
//
// At the first one the database is detached: its files on the disk stay as a crash would have left them, and new ones are
// made in memory. Reads and deletions go on. Its owner must ask Err before it counts on anything being durable, must bound
// what it still writes, and reopens the database once the disk works again.
package detach

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDetached is what Pebble gets for a table that it cannot write.
var ErrDetached = errors.New("the database is detached from the disk")

// Compaction is the category of the tables that compactions write.
const Compaction vfs.DiskWriteCategory = "pebble-compaction"

// FS is the file system of one database.
type FS struct {
	vfs.FS
	Hints bool // Preallocate and SyncTo reach the disk, which pays only for large files

	memory   *vfs.MemFS
	cause    atomic.Pointer[error]
	listed   atomic.Bool
	onDetach func()
	closing  chan struct{}
}

// New calls onDetach at the first error.
func New(disk vfs.FS, onDetach func()) *FS {
	return &FS{FS: disk, memory: vfs.NewMem(), onDetach: onDetach, closing: make(chan struct{})}
}

// Closing comes before the database is closed.
func (x *FS) Closing() { close(x.closing) }

// Rest comes before a compaction is refused, since Pebble tries again at once.
func (x *FS) Rest() {
	select {
	case <-time.After(time.Second):
	case <-x.closing:
	}
}

// Detach does what a write error would.
func (x *FS) Detach(cause error) {
	if x.cause.CompareAndSwap(nil, &cause) {
		x.onDetach()
	}
}

// Err returns the error that detached the database, if one has.
func (x *FS) Err() error {
	if err := x.cause.Load(); err != nil {
		return *err
	}
	return nil
}

// onDisk runs a change unless the database is detached, and says whether the change was made.
func (x *FS) onDisk(change func() error) bool {
	if x.Err() != nil {
		return false
	}
	err := change()
	if err != nil {
		x.Detach(err)
	}
	return err == nil
}

func (x *FS) fsOf(name string) vfs.FS {
	if info, err := x.memory.Stat(name); err == nil && !info.IsDir() {
		return x.memory
	}
	return x.FS
}

func (x *FS) MkdirAll(dir string, perm os.FileMode) error {
	x.onDisk(func() error { return x.FS.MkdirAll(dir, perm) })
	return x.memory.MkdirAll(dir, perm)
}

func (x *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(x.PathBase(name), "marker.manifest.") {
		// Pebble points to a new manifest before that one's name is durable.
		x.onDisk(func() error { return SyncDir(x.FS, x.PathDir(name)) })
	}
	var f vfs.File
	if x.onDisk(func() (err error) { f, err = x.FS.Create(name, category); return err }) {
		return &file{File: f, fs: x, table: strings.HasSuffix(name, ".sst")}, nil
	}
	if category == Compaction { // it could pull the whole database into memory
		x.Rest()
		return nil, ErrDetached
	}
	return x.memory.Create(name, category)
}

func (x *FS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var f vfs.File
	if x.onDisk(func() (err error) { f, err = x.FS.ReuseForWrite(old, name, category); return err }) {
		return &file{File: f, fs: x}, nil
	}
	return x.memory.Create(name, category)
}

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (x *FS) OpenDir(name string) (vfs.File, error) {
	var dir vfs.File
	if x.onDisk(func() (err error) { dir, err = x.FS.OpenDir(name); return err }) {
		return &file{File: dir, fs: x}, nil
	}
	return x.memory.OpenDir("")
}

func (x *FS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return x.fsOf(name).Open(name, opts...)
}

func (x *FS) Stat(name string) (vfs.FileInfo, error) { return x.fsOf(name).Stat(name) }

// List fails only until it has once succeeded. Pebble lists again for files to clear away, by when it
// may have begun a compaction, and an Open that fails then ends the process.
func (x *FS) List(dir string) ([]string, error) {
	names, err := x.FS.List(dir)
	if err == nil {
		x.listed.Store(true)
	} else if x.listed.Load() || errors.Is(err, os.ErrNotExist) && x.Err() != nil {
		return nil, nil
	}
	return names, err
}

func (x *FS) Remove(name string) error {
	if x.memory.Remove(name) != nil {
		x.onDisk(func() error {
			if err := x.FS.Remove(name); !errors.Is(err, os.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	return nil
}

func (x *FS) Rename(from, to string) error {
	if x.fsOf(from) == vfs.FS(x.memory) {
		return x.memory.Rename(from, to)
	}
	x.onDisk(func() error { return x.FS.Rename(from, to) })
	return nil
}

// A file is being written to the disk.
type file struct {
	vfs.File
	fs    *FS
	table bool // Pebble will read it back, and copes with failing to write it
}

func (f *file) change(change func() error) error {
	if !f.fs.onDisk(change) && f.table {
		return fmt.Errorf("%w: %w", ErrDetached, f.fs.Err())
	}
	return nil
}

func (f *file) Write(p []byte) (int, error) {
	if err := f.change(func() error { _, err := f.File.Write(p); return err }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) Sync() error     { return f.change(f.File.Sync) }
func (f *file) SyncData() error { return f.change(f.File.SyncData) }

func (f *file) SyncTo(length int64) (full bool, err error) {
	if f.fs.Hints { // an error here may be the only sign of a write that was lost
		err = f.change(func() (err error) { full, err = f.File.SyncTo(length); return err })
	}
	return full, err
}

func (f *file) Preallocate(offset, length int64) error {
	if f.fs.Hints && f.fs.Err() == nil {
		_ = f.File.Preallocate(offset, length) // the writes may fit all the same
	}
	return nil
}

func (f *file) Close() error {
	_ = f.File.Close() // all that counts was synced
	return nil
}
