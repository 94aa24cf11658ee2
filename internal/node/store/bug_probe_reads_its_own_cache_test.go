package store

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// readlessDisk is a page cache above a disk that, while it is broken, takes writes and fails every read.
// A file is in the cache from when it is written until it is dropped.
type readlessDisk struct {
	vfs.FS
	broken atomic.Bool
	cached sync.Map // by path
}

type readlessFile struct {
	vfs.File
	disk *readlessDisk
	path string
}

func (d *readlessDisk) wrap(path string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return readlessFile{f, d, path}, nil
}

func (d *readlessDisk) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.cached.Store(path, true)
	f, err := d.FS.Create(path, c)
	return d.wrap(path, f, err)
}

func (d *readlessDisk) Open(path string, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, o...)
	return d.wrap(path, f, err)
}

func (f readlessFile) Uncache() { f.disk.cached.Delete(f.path) }

func (f readlessFile) ReadAt(p []byte, offset int64) (int, error) {
	if _, cached := f.disk.cached.Load(f.path); !cached && f.disk.broken.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// The probe reads back the page that it has just written. If that comes from the page cache, it proves nothing.
func TestADiskThatFailsEveryReadHasFailedAndLosesNothing(t *testing.T) {
	bug.Known(t, "probe_reads_its_own_cache")
	disk := &readlessDisk{FS: vfs.NewMem()}
	s, f := open(t, memDir, options(disk, 8<<20)), fragment(1, 1, 1, 5000)
	must(t, s.Write(0, f))
	x := s.index.Load()
	must(t, x.use(x.flush))
	wantStored(t, s, f) // so that the index answers from memory, as in any node that has run for a while

	disk.cached.Clear() // time passes
	disk.broken.Store(true)
	if s.Probe(true); s.Unreadable() == nil {
		t.Error("a disk that cannot be read at all has not failed")
	}
	if _, err := s.Manifest(f.Slot, f.Stripe); err == nil {
		t.Fatal("a fragment was read from it")
	}

	disk.broken.Store(false)
	s.Probe(true)
	must(t, settle(s))
	wantStored(t, s, f)
}
