package store

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// killedAtSync opens a store whose process dies at its first sync of a segment once armed is set.
func killedAtSync(t *testing.T, armed *atomic.Bool) (*Store, *vfs.MemFS) {
	disk := newFaultyDisk()
	var dead atomic.Bool
	disk.set(func(op errorfs.Op) error {
		if armed.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
			dead.Store(true)
		}
		if dead.Load() {
			return syscall.EINTR
		}
		return nil
	})
	t.Cleanup(func() {
		if !dead.Load() {
			t.Error("no segment was synced")
		}
	})
	return open(t, memDir, options(disk, 1<<30)), disk.memory
}

// lostSyncs is Linux after a failed sync of the segments: it says so once, and their pages stay readable
// and look clean. If it has a platter, then a file whose cache is dropped shows what lies there.
type lostSyncs struct {
	vfs.FS
	t        *testing.T
	platter  vfs.FS
	reported atomic.Bool
}

type lostSync struct {
	vfs.File
	disk *lostSyncs
	name string
}

func (d *lostSyncs) Open(name string, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, o...)
	if err == nil && strings.HasSuffix(name, ".seg") {
		return lostSync{f, d, name}, nil
	}
	return f, err
}

func (f lostSync) SyncData() error {
	if f.disk.reported.Swap(true) {
		return nil
	}
	return syscall.EIO
}

func (f lostSync) Uncache() {
	if d := f.disk; d.platter != nil {
		page := make([]byte, len(readFile(d.t, d.FS, f.name)))
		copy(page, readFile(d.t, d.platter, f.name))
		file, err := d.OpenReadWrite(f.name, anyWrite)
		must(d.t, err)
		_, err = file.WriteAt(page, 0)
		must(d.t, err)
		must(d.t, file.Close())
	}
}

func TestReplayKeepsTheOriginalOfACopyThatWasNeverSynced(t *testing.T) {
	var armed atomic.Bool
	s, memory := killedAtSync(t, &armed)
	var all []Fragment
	for n := range 20 {
		all = append(all, fragment(1, n, 1, 200_000))
	}
	must(t, s.Write(0, all...))
	armed.Store(true)
	for _, f := range all[:8] {
		must(t, s.Delete(f.Slot, f.Stripe))
	}
	_, _ = settle(s), s.Close()
	s = open(t, memDir, options(&lostSyncs{FS: memory}, 1<<30))
	for range 3 {
		must(t, settle(s))
	}
	wantStored(t, open(t, memDir, options(memory.CrashClone(vfs.CrashCloneCfg{}), 1<<30)), all[8:]...)
}

func TestReplayBelievesTheDiskAndNotThePageCache(t *testing.T) {
	var armed atomic.Bool
	s, memory := killedAtSync(t, &armed)
	confirmed := fragment(1, 1, 1, 1000)
	must(t, s.Write(0, confirmed))
	armed.Store(true)
	wantErr(t, s.Write(0, fragment(1, 1, 2, 1000), fragment(1, 2, 1, 1000)), syscall.EINTR)
	_ = s.Close()
	s = open(t, memDir, options(&lostSyncs{FS: memory, t: t, platter: memory.CrashClone(vfs.CrashCloneCfg{})}, 1<<30))
	wantStored(t, s, confirmed)
	if listed := s.Slot(confirmed.Slot).Fragments; listed != 1 {
		t.Errorf("%d fragments are listed, and the disk has one", listed)
	}
}

// rebuilds counts a store's warnings that it is rebuilding its index.
type rebuilds struct{ atomic.Int64 }

func (r *rebuilds) Write(line []byte) (int, error) {
	r.Add(int64(strings.Count(string(line), "rebuilding the index")))
	return len(line), nil
}

func TestOnlyCorruptionCostsTheIndex(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind     errorfs.OpKind
		errno    error
		times    int64 // that it fails, on the first table that it is tried on
		rebuilds int64
	}{
		"one failed read":  {errorfs.OpFileReadAt, syscall.EIO, 1, 0},
		"one failed sync":  {errorfs.OpFileSyncData, syscall.EIO, 1, 0},
		"no file to spare": {errorfs.OpCreate, syscall.EMFILE, 1, 0},
		"no room":          {errorfs.OpCreate, syscall.ENOSPC, 1, 0},
		"a bad sector":     {errorfs.OpFileReadAt, syscall.EIO, 1000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, log := newFaultyDisk(), new(rebuilds)
			o := options(disk, 1<<30)
			o.Log = slog.New(slog.NewTextHandler(log, nil))
			s := open(t, memDir, o)
			var all []Fragment
			for n := range 500 {
				all = append(all, fragment(1+n%4, n, 1, 2000))
			}
			must(t, s.Write(0, all...))
			must(t, s.Close())
			s = open(t, memDir, o)
			var table atomic.Value
			var failed atomic.Int64
			disk.set(func(op errorfs.Op) error {
				if kind := op.Kind; kind != c.kind && (kind != errorfs.OpFileRead || c.kind != errorfs.OpFileReadAt) || !strings.HasSuffix(op.Path, ".sst") {
					return nil
				}
				table.CompareAndSwap(nil, op.Path)
				if table.Load() == op.Path && log.Load() == 0 && failed.Add(1) <= c.times {
					return c.errno
				}
				return nil
			})
			must(t, s.Delete(all[0].Slot, all[0].Stripe))
			eventually(t, "the fault is met and passes", func() bool { return settle(s) == nil && failed.Load() > 0 && s.writable() == nil })
			o.FS = disk.memory.CrashClone(vfs.CrashCloneCfg{})
			for _, s := range []*Store{s, open(t, memDir, o)} {
				wantStored(t, s, all[1:]...)
				_, err := s.Length(all[0].Slot, all[0].Stripe)
				wantErr(t, err, ErrNotFound)
			}
			if log.Load() != c.rebuilds {
				t.Errorf("the index was rebuilt %d times", log.Load())
			}
		})
	}
}

func TestTheIndexOpensAlthoughItsLaterListingsFail(t *testing.T) {
	disk := newFaultyDisk()
	s, f := open(t, memDir, options(disk, 8<<20)), fragment(1, 1, 1, 100)
	must(t, s.Write(0, f))
	must(t, s.Close())
	var listings atomic.Int64
	disk.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && strings.HasSuffix(op.Path, indexFolder) && listings.Add(1) > 1 {
			return syscall.EMFILE
		}
		return nil
	})
	wantStored(t, open(t, memDir, options(disk, 8<<20)), f)
}

// The index has saved neither the write nor the deletion when it meets an error that passes.
func TestAFragmentStaysDeletedWhenTheIndexIsReopenedBeforeItsWriteWasSaved(t *testing.T) {
	disk := newFaultyDisk()
	s := open(t, memDir, options(disk, 1<<30))
	var failed atomic.Int64
	disk.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && failed.Add(1) == 1 {
			return syscall.ENOSPC
		}
		return nil
	})
	gone, kept := fragment(1, 1, 1, 2000), fragment(1, 2, 1, 2000)
	s.upkeep.Lock() // so that the janitor erases nothing meanwhile
	must(t, s.Write(0, gone, kept))
	must(t, s.Delete(gone.Slot, gone.Stripe))
	x := s.index.Load()
	err := x.use(x.flush)
	s.upkeep.Unlock()
	must(t, err)
	eventually(t, "the index is reopened", func() bool { return settle(s) == nil && s.index.Load() != x && s.writable() == nil })
	wantStored(t, s, kept)
	_, err = s.Length(gone.Slot, gone.Stripe)
	wantErr(t, err, ErrNotFound)
}

// A compaction has copied a fragment, and the index has saved neither it nor the copy. Its first reopening saves
// what it has replayed, and then fails.
func TestAReopeningThatFailsCostsNoCompactedFragment(t *testing.T) {
	disk := newFaultyDisk()
	s, f := open(t, memDir, options(disk, 1<<30)), fragment(1, 1, 1, 2000)
	func() {
		s.upkeep.Lock() // so that the janitor erases nothing meanwhile
		defer s.upkeep.Unlock()
		must(t, s.Write(0, f))
		x := s.index.Load()
		p, _ := whereIs(t, s, f)
		s.compacting.segment = p.segment
		_, err := s.compact(x)
		must(t, err)
		if now, _ := whereIs(t, s, f); now == p {
			t.Fatal("the fragment was not copied")
		}

		must(t, s.replace(x))
		first := s.index.Swap(x) // a reopening that fails leaves the old index in place
		must(t, first.use(first.flush))
		first.close()
		must(t, s.replace(x))
	}()
	must(t, settle(s))
	wantStored(t, s, f)
}
