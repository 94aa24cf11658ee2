package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errDetached = errors.New("the index is detached from the disk")

// indexFS keeps write errors from Pebble, which answers them by ending the process or by retrying
// without rest. At the first one the index is detached: its files on the disk stay as a crash would
// have left them, and new ones are made in memory. Reads and deletions go on. The store takes no
// more fragments, which bounds that memory, and reopens the index once the disk works again.
type indexFS struct {
	vfs.FS
	memory   *vfs.MemFS
	cause    atomic.Pointer[error]
	listed   atomic.Bool
	onDetach func()
	closing  chan struct{}
}

func newIndexFS(disk vfs.FS, onDetach func()) *indexFS {
	return &indexFS{FS: disk, memory: vfs.NewMem(), onDetach: onDetach, closing: make(chan struct{})}
}

// detached returns the error that detached the index, if one has.
func (x *indexFS) detached() error {
	if err := x.cause.Load(); err != nil {
		return *err
	}
	return nil
}

// onDisk runs a change unless the index is detached, and says whether the change was made.
func (x *indexFS) onDisk(change func() error) bool {
	if x.detached() != nil {
		return false
	}
	err := change()
	if err != nil && x.cause.CompareAndSwap(nil, &err) {
		x.onDetach()
	}
	return err == nil
}

func (x *indexFS) fsOf(name string) vfs.FS {
	if info, err := x.memory.Stat(name); err == nil && !info.IsDir() {
		return x.memory
	}
	return x.FS
}

func (x *indexFS) MkdirAll(dir string, perm os.FileMode) error {
	x.onDisk(func() error { return x.FS.MkdirAll(dir, perm) })
	return x.memory.MkdirAll(dir, perm)
}

func (x *indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(x.PathBase(name), "marker.manifest.") {
		// Pebble points to a new manifest before that one's name is durable.
		x.onDisk(folder{fs: x.FS, dir: x.PathDir(name)}.sync)
	}
	var file vfs.File
	if x.onDisk(func() (err error) { file, err = x.FS.Create(name, category); return err }) {
		return &indexFile{File: file, fs: x, table: strings.HasSuffix(name, ".sst")}, nil
	}
	if category == "pebble-compaction" { // it could pull the whole index into memory
		select {
		case <-time.After(time.Second): // Pebble tries again at once
		case <-x.closing:
		}
		return nil, errDetached
	}
	return x.memory.Create(name, category)
}

func (x *indexFS) OpenDir(name string) (vfs.File, error) {
	var dir vfs.File
	if x.onDisk(func() (err error) { dir, err = x.FS.OpenDir(name); return err }) {
		return &indexFile{File: dir, fs: x}, nil
	}
	return x.memory.OpenDir("")
}

func (x *indexFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return x.fsOf(name).Open(name, opts...)
}

func (x *indexFS) Stat(name string) (vfs.FileInfo, error) { return x.fsOf(name).Stat(name) }

// List fails only until it has once succeeded. Pebble lists again for files to clear away, by when it
// may have begun a compaction, and an Open that fails then ends the process.
func (x *indexFS) List(dir string) ([]string, error) {
	names, err := x.FS.List(dir)
	if err == nil {
		x.listed.Store(true)
	} else if x.listed.Load() || errors.Is(err, os.ErrNotExist) && x.detached() != nil {
		return nil, nil
	}
	return names, err
}

func (x *indexFS) Remove(name string) error {
	if x.memory.Remove(name) != nil {
		x.onDisk(func() error { return folder{fs: x.FS}.remove(name) })
	}
	return nil
}

func (x *indexFS) Rename(from, to string) error {
	if x.fsOf(from) == vfs.FS(x.memory) {
		return x.memory.Rename(from, to)
	}
	x.onDisk(func() error { return x.FS.Rename(from, to) })
	return nil
}

// Lock needs no file, since the store's own lock covers the index.
func (x *indexFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// An indexFile is being written to the disk.
type indexFile struct {
	vfs.File
	fs    *indexFS
	table bool // Pebble will read it back, and copes with failing to write it
}

func (f *indexFile) change(change func() error) error {
	if !f.fs.onDisk(change) && f.table {
		return fmt.Errorf("%w: %w", errDetached, f.fs.detached())
	}
	return nil
}

func (f *indexFile) Write(p []byte) (int, error) {
	if err := f.change(func() error { _, err := f.File.Write(p); return err }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *indexFile) Sync() error     { return f.change(f.File.Sync) }
func (f *indexFile) SyncData() error { return f.change(f.File.SyncData) }

// SyncTo and Preallocate are hints, and these files are small.
func (f *indexFile) SyncTo(int64) (bool, error)     { return false, nil }
func (f *indexFile) Preallocate(int64, int64) error { return nil }

func (f *indexFile) Close() error {
	_ = f.File.Close() // all that counts was synced
	return nil
}
