package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// chunksAtOnce bounds what a clone asks of its donor. They are twice a connection's window.
const chunksAtOnce = 8

// mirror is a file system on which one folder has a snapshot's files, each of which is fetched when it is first opened. So the
// rows can be verified while the later tables arrive.
type mirror struct {
	vfs.FS
	ctx     context.Context
	fail    context.CancelCauseFunc
	dir     string
	files   map[string]*mirrored // by name
	read    readChunk
	turn    *semaphore.Weighted // one file asks for its chunks at a time, or all would arrive together, and be verified only then
	window  *semaphore.Weighted
	fetches errgroup.Group
	fetched atomic.Int64 // bytes
}

type readChunk func(ctx context.Context, file string, offset int64) ([]byte, error)

type mirrored struct {
	size    int64
	begun   atomic.Bool
	arrived chan struct{} // closed once the file is whole and synced
}

// newMirror keeps those of the folder's tables that the snapshot has too. Call finish after it.
func newMirror(ctx context.Context, fs vfs.FS, dir string, sizes map[string]int64, read readChunk) (*mirror, error) {
	m := &mirror{FS: fs, dir: dir, files: make(map[string]*mirrored), read: read}
	m.turn, m.window = semaphore.NewWeighted(1), semaphore.NewWeighted(chunksAtOnce)
	var lacking int64
	for name, size := range sizes {
		if name != fs.PathBase(name) {
			return nil, fmt.Errorf("a snapshot has a file %q", name)
		}
		m.files[name], lacking = &mirrored{size: size, arrived: make(chan struct{})}, lacking+size
	}
	err := removeExcept(fs, dir, func(name string) bool {
		f := m.files[name]
		if f == nil || !kv.IsTable(name) {
			return false
		}
		f.begun.Store(true)
		close(f.arrived)
		lacking -= f.size
		return true
	})
	if err != nil {
		return nil, err
	}
	if disk, err := fs.GetDiskUsage(dir); err == nil && disk.AvailBytes < uint64(lacking) {
		return nil, fmt.Errorf("the copy needs %d bytes, and %d are free: %w", lacking, disk.AvailBytes, syscall.ENOSPC)
	}
	m.ctx, m.fail = context.WithCancelCause(ctx)
	return m, nil
}

// removeExcept makes a folder if need be, and removes all in it that is not to be kept.
func removeExcept(fs vfs.FS, dir string, keep func(name string) bool) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	names, err := fs.List(dir)
	for _, name := range names {
		if !keep(name) {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
		}
	}
	return err
}

// finish takes the error of the mirror's readers. Without one it fetches what nobody has opened, and makes the folder durable.
func (m *mirror) finish(readers error) (fetched int64, _ error) {
	defer m.fail(nil)
	if readers != nil {
		m.fail(readers) // unless a fetch has failed, which is then the cause
	}
	var rest errgroup.Group
	rest.SetLimit(2 * chunksAtOnce)
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		rest.Go(func() error { return m.await(name) })
	}
	_, _ = rest.Wait(), m.fetches.Wait() // whose first error is the context's cause
	if err := context.Cause(m.ctx); err != nil {
		return 0, err
	}
	return m.fetched.Load(), lsm.SyncDir(m.FS, m.dir)
}

func (m *mirror) await(name string) error {
	f := m.files[name]
	if m.ctx.Err() == nil && !f.begun.Swap(true) {
		m.fetches.Go(func() error {
			err := m.fetch(name, f.size)
			if err != nil {
				m.fail(err)
			} else {
				close(f.arrived)
			}
			return err
		})
	}
	select {
	case <-f.arrived:
		return nil
	case <-m.ctx.Done():
		return m.ctx.Err()
	}
}

// fetch gives a file its name only once it is whole, synced and checked.
func (m *mirror) fetch(name string, size int64) error {
	path := m.PathJoin(m.dir, name)
	part := path + ".part"
	out, err := m.FS.Create(part, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(m.transfer(name, size, out), out.Sync(), out.Close()); err == nil && kv.IsTable(name) {
		err = kv.CheckTable(m.ctx, m.FS, part)
	}
	if err != nil {
		return err
	}
	m.fetched.Add(size)
	return m.FS.Rename(part, path)
}

func (m *mirror) transfer(name string, size int64, out io.Writer) (err error) {
	if err := m.turn.Acquire(m.ctx, 1); err != nil {
		return err
	}
	chunks, ctx := errgroup.WithContext(m.ctx)
	previous := make(chan struct{}) // the chunks are read side by side, and written in turn
	close(previous)
	for offset := int64(0); offset < size; offset += chunkBytes {
		if err = m.window.Acquire(ctx, 1); err != nil {
			break
		}
		earlier, written := previous, make(chan struct{})
		previous = written
		chunks.Go(func() error {
			defer m.window.Release(1)
			defer close(written)
			data, err := m.read(ctx, name, offset)
			if <-earlier; err == nil && int64(len(data)) != min(size-offset, chunkBytes) {
				err = fmt.Errorf("%s has %d bytes at %d", name, len(data), offset)
			} else if err == nil {
				_, err = out.Write(data)
			}
			return err
		})
	}
	m.turn.Release(1)
	return cmp.Or(chunks.Wait(), err)
}

// inSnapshot gives the name of one of the snapshot's files.
func (m *mirror) inSnapshot(path string) (name string, is bool) {
	name = m.PathBase(path)
	return name, m.files[name] != nil && m.PathDir(path) == m.dir
}

func (m *mirror) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if name, is := m.inSnapshot(path); is {
		if err := m.await(name); err != nil {
			return nil, err
		}
	}
	return m.FS.Open(path, options...)
}

func (m *mirror) List(dir string) ([]string, error) {
	if dir != m.dir {
		return m.FS.List(dir)
	}
	return slices.Sorted(maps.Keys(m.files)), nil
}

// Stat fetches nothing, since Pebble checks the size of every table when it opens a store.
func (m *mirror) Stat(path string) (vfs.FileInfo, error) {
	name, is := m.inSnapshot(path)
	if !is {
		return m.FS.Stat(path)
	}
	folder, err := m.FS.Stat(m.dir)
	return mirroredInfo{folder, m.files[name].size}, err
}

type mirroredInfo struct {
	vfs.FileInfo
	size int64
}

func (i mirroredInfo) Size() int64 { return i.size }
func (mirroredInfo) IsDir() bool   { return false }
