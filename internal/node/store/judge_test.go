package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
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

// The healer knows only what the store lists and reports. So a fragment that the scrub can never read must be given
// up, or else the disk must count as failed. Otherwise the cluster is called healthy without it, for good.
func TestAFragmentThatCanNeverBeReadIsNotCountedForEver(t *testing.T) {
	for name, c := range map[string]struct {
		kind  errorfs.OpKind
		errno error
		full  bool
	}{
		"a bad sector":                   {errorfs.OpFileReadAt, syscall.EIO, false},
		"a bad sector on a full disk":    {errorfs.OpFileReadAt, syscall.EIO, true},
		"an inode that needs cleaning":   {errorfs.OpOpen, syscall.EUCLEAN, false}, // what XFS says of any damaged inode, and ext4 of some
		"a file that belongs to another": {errorfs.OpOpen, syscall.EACCES, false},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newFaultyDisk()
			s, lost := open(t, memDir, options(disk, 8<<20)), fragment(1, 1, 1, 500)
			must(t, s.Write(0, lost))
			takeDamage(s) // a new store may report anything
			_, path := whereIs(t, s, lost)
			disk.set(func(op errorfs.Op) error {
				switch {
				case op.Kind == c.kind && op.Path == path:
					return c.errno
				case c.full:
					return disk.full(op)
				}
				return nil
			})

			var last error
			for range 10 { // passes of the scrub, with the probe and the janitor between them
				if _, last = s.Manifest(lost.Slot, lost.Stripe); last == nil {
					t.Fatal("the fragment was read")
				}
				s.Probe(true)
				_ = settle(s)
			}

			list, err := s.List(lost.Slot, stripe.ID{}, 1)
			must(t, err)
			givenUp := len(list) == 0 && slices.Contains(takeDamage(s), lost.Slot.Volume)
			if failed := s.Unreadable() != nil || s.Usage().Failed != nil; !givenUp && !failed {
				t.Errorf("the fragment is still listed and nothing is reported, though every read of it ends with: %v", last)
			}
		})
	}
}

// When one file's inode has rotted, ext4 refuses to open, stat or remove that file, and all others still work.
// The garbage in them must still be erased.
func TestOneFileThatCannotBeOpenedHoldsUpNoOtherGarbage(t *testing.T) {
	for name, errno := range map[string]error{"a sound inode": nil, "a bad checksum": syscall.EBADMSG, "a bad sector": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			disk := newFaultyDisk()
			s := open(t, memDir, options(disk, 64<<20))
			rotten, kept, dead := fragment(1, 1, 1, 500), fragment(2, 1, 1, 500), fragment(2, 2, 1, 4<<20)
			must(t, s.Write(0, rotten, kept, dead))
			_, path := whereIs(t, s, rotten)
			disk.set(func(op errorfs.Op) error {
				if op.Path == path {
					return errno
				}
				return nil
			})
			if _, err := s.Manifest(rotten.Slot, rotten.Stripe); errno != nil { // the scrub meets it
				wantErr(t, err, ErrCorrupt)
			}

			must(t, s.Delete(dead.Slot, dead.Stripe))
			var err error
			for range 20 {
				err = settle(s)
			}
			if u := s.Usage(); u.Used > 1<<20 {
				t.Errorf("the store still uses %d bytes for a deleted fragment, and says that its disk has failed: %t; upkeep ends with: %v",
					u.Used, u.Failed != nil || s.Unreadable() != nil, err)
			}
			wantStored(t, s, kept)
		})
	}
}

func TestAFileThatIsRefusedIsKeptAndReportedUntilItCanBeRead(t *testing.T) {
	disk := newFaultyDisk()
	s, f := open(t, memDir, options(disk, 8<<20)), fragment(1, 1, 1, 500)
	must(t, s.Write(0, f))
	_, path := whereIs(t, s, f)
	refuse := func() {
		disk.set(func(op errorfs.Op) error {
			if _, err := disk.memory.Stat(path); err == nil && op.Kind == errorfs.OpOpen && op.Path == path {
				return syscall.EACCES
			}
			return nil
		})
		_, err := s.Manifest(f.Slot, f.Stripe)
		wantErr(t, err, syscall.EACCES)
		wantErr(t, settle(s), syscall.EACCES)
		wantErr(t, s.Usage().Failed, syscall.EACCES)
	}
	refuse()
	disk.mend()
	must(t, settle(s))
	must(t, s.Usage().Failed)
	wantStored(t, s, f)

	refuse()
	must(t, s.DropSlot(f.Slot, 0))
	eventually(t, "a store without the file is well", func() bool { return settle(s) == nil && s.Usage().Failed == nil })
}

func TestABadInodeDoesNotKeepAStoreFromStarting(t *testing.T) {
	disk := newFaultyDisk()
	s, rotten, kept := open(t, memDir, options(disk, 8<<20)), fragment(1, 1, 1, 500), fragment(2, 1, 1, 500)
	must(t, s.Write(0, rotten, kept))
	_, path := whereIs(t, s, rotten)
	must(t, s.Close())
	disk.set(func(op errorfs.Op) error {
		if op.Path == path {
			return syscall.EUCLEAN
		}
		return nil
	})
	s = open(t, memDir, options(disk, 8<<20))
	wantStored(t, s, kept)
	if damaged := takeDamage(s); !slices.Equal(damaged, []volume.ID{1}) || len(s.Slots()) != 1 {
		t.Errorf("damaged: %v, slots: %v", damaged, s.Slots())
	}
}

// A file can be read and not written: it is root's with mode 0644, or immutable.
func TestAFileThatCannotBeWrittenHoldsUpNoOtherGarbage(t *testing.T) {
	disk := newFaultyDisk()
	s := open(t, memDir, options(disk, 64<<20))
	a, b, kept, dead := fragment(1, 1, 1, 500), fragment(1, 2, 1, 500), fragment(2, 1, 1, 500), fragment(2, 2, 1, 4<<20)
	must(t, s.Write(0, a, b, kept, dead))
	_, path := whereIs(t, s, a)
	disk.set(func(op errorfs.Op) error {
		if op.Path == path && op.Kind == errorfs.OpFileWriteAt {
			return syscall.EACCES
		}
		return nil
	})
	must(t, s.Delete(a.Slot, a.Stripe))
	must(t, s.Delete(dead.Slot, dead.Stripe))
	var err error
	for range 20 {
		err = settle(s)
	}
	if u := s.Usage(); u.Used > 1<<20 {
		t.Errorf("still uses %d bytes; upkeep: %v", u.Used, err)
	}
}
