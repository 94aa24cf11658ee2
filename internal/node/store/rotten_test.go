package store

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestASegmentThatAReplayFindsRottenKeepsItsName(t *testing.T) {
	fs, f := vfs.NewMem(), fragment(1, 0, 0, 1000)
	f.Stripe = stripe.Blob{stripe.FirstLedgerByte}.Stripe(stripe.FirstReserved)
	s := open(t, "store", options(fs, 1<<30))
	must(t, s.Write(1, f))
	p, path := whereIs(t, s, f)
	must(t, s.Close())
	flip(t, fs, path, 8*(p.offset+int64(p.headSize)))
	must(t, fs.RemoveAll(s.folder.path(indexFolder)))
	if got := open(t, "store", options(fs, 1<<30)).Rotten()[f.Slot]; got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}

func logSegment(index byte) Fragment {
	f := fragment(1, 0, 0, 1000)
	f.Stripe = stripe.Blob{stripe.FirstLedgerByte, index}.Stripe(stripe.FirstReserved)
	return f
}

// namedAfter spoils the body of a record on a copy of a store's disk, and gives the name that a start from there keeps.
func namedAfter(t *testing.T, s *Store, left *vfs.MemFS, spoilt Fragment) stripe.ID {
	p, path := whereIs(t, s, spoilt)
	flip(t, left, path, 8*(p.offset+int64(p.headSize)))
	return open(t, memDir, options(left, 1<<30)).Rotten()[spoilt.Slot]
}

func afterKill(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestAKilledStoreNamesItsLatestSegmentIfThatHasRotted(t *testing.T) {
	disk := vfs.NewCrashableMem()
	for _, index := range []byte{1, 3, 2} { // the last comes late
		must(t, open(t, memDir, options(disk, 1<<30)).Write(1, logSegment(index)))
		disk = afterKill(disk)
	}
	left, s := afterKill(disk), open(t, memDir, options(disk, 1<<30))
	if got, want := namedAfter(t, s, left, logSegment(3)), logSegment(3).Stripe; got != want {
		t.Errorf("it names %v, want %v", got, want)
	}
}

func TestATornSegmentIsNotCalledRotten(t *testing.T) {
	for name, torn := range map[string]Fragment{"a new one": logSegment(2), "one that is sent again": logSegment(1)} {
		disk := vfs.NewCrashableMem()
		var beforeSync *vfs.MemFS
		watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
				beforeSync = afterKill(disk)
			}
			return nil
		}))
		s := open(t, memDir, options(watched, 1<<30))
		must(t, s.Write(1, logSegment(1)))
		must(t, s.Write(1, torn, logSegment(3))) // so a sound record follows it
		if got := namedAfter(t, s, beforeSync, torn); got != (stripe.ID{}) {
			t.Errorf("after a power cut has torn %s, it names %v", name, got)
		}
	}
}

func TestASegmentThatRotsRightAfterAPowerCutKeepsItsName(t *testing.T) {
	disk, f := vfs.NewCrashableMem(), logSegment(1)
	s := open(t, memDir, options(disk, 1<<30))
	must(t, s.Write(1, f))
	if got := namedAfter(t, s, disk.CrashClone(vfs.CrashCloneCfg{}), f); got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}

func TestARepairedSegmentThatRotsKeepsItsName(t *testing.T) {
	disk, f := vfs.NewCrashableMem(), logSegment(1)
	s := open(t, memDir, options(disk, 1<<30))
	must(t, s.Install(t.Context(), f))
	if got := namedAfter(t, s, disk.CrashClone(vfs.CrashCloneCfg{}), f); got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}

func TestASegmentKeepsItsNameIfNothingIsLeftOfItsRecord(t *testing.T) {
	for name, spoil := range map[string]func(left *vfs.MemFS, path string, p place){
		"head": func(left *vfs.MemFS, path string, p place) { flip(t, left, path, 8*p.offset) },
		"file": func(left *vfs.MemFS, path string, _ place) { must(t, left.Remove(path)) },
	} {
		disk, f := vfs.NewCrashableMem(), logSegment(2)
		s := open(t, memDir, options(disk, 1<<30))
		must(t, s.Write(1, logSegment(1), f))
		left := disk.CrashClone(vfs.CrashCloneCfg{})
		p, path := whereIs(t, s, f)
		spoil(left, path, p)
		if got := open(t, memDir, options(left, 1<<30)).Rotten()[f.Slot]; got != f.Stripe {
			t.Errorf("without its %s it names %v, want %v", name, got, f.Stripe)
		}
	}
}

func TestAnErasedSegmentIsNotCalledRotten(t *testing.T) {
	for name, written := range map[string][]Fragment{"with its file": {logSegment(2)}, "beside another": {logSegment(1), logSegment(2)}} {
		disk, f := vfs.NewCrashableMem(), logSegment(2)
		s := open(t, memDir, options(disk, 1<<30))
		must(t, s.Write(1, written...))
		must(t, s.Delete(f.Slot, f.Stripe))
		_, err := s.tidy()
		must(t, err)
		left := disk.CrashClone(vfs.CrashCloneCfg{})
		must(t, left.RemoveAll(s.folder.path(indexFolder)))
		if got := open(t, memDir, options(left, 1<<30)).Rotten(); len(got) > 0 {
			t.Errorf("after one was erased %s, it names %v", name, got)
		}
	}
}

func TestADiskThatHasNoRoomForTheMarkTakesTheLog(t *testing.T) {
	for _, refused := range []errorfs.OpKind{errorfs.OpRename, errorfs.OpFileSync} {
		full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == refused && !strings.Contains(op.Path, indexFolder) {
				return syscall.ENOSPC
			}
			return nil
		})}
		s := open(t, memDir, options(errorfs.Wrap(vfs.NewMem(), full), 1<<30))
		must(t, s.Write(1, logSegment(1)))
		full.On()
		must(t, s.Write(1, logSegment(2)))
		full.Off()
		must(t, s.Write(1, logSegment(3)))
		if marks, err := s.folder.names(syncedPrefix); err != nil || len(marks) != 1 {
			t.Errorf("the marks are %v: %v", marks, err)
		}
	}
}

// Another program takes the disk's last block while the segment is synced, and the folder needs one for the mark's new name.
func TestTheReserveMakesRoomForTheMark(t *testing.T) {
	disk, f := &blocklessFS{FS: vfs.Default}, logSegment(2)
	s := open(t, t.TempDir(), options(disk, 1<<30))
	must(t, s.Write(1, logSegment(1)))
	s.keepReserve()
	whole := s.reserve.Load()
	disk.full = func() bool { return s.reserve.Load() >= whole }
	must(t, s.Write(1, f))
	p, _ := whereIs(t, s, f)
	want := syncedMark{keyOf(f.Slot, f.Stripe), p.position}.name()
	if marks, err := s.folder.names(syncedPrefix); err != nil || len(marks) != 1 || marks[0] != want {
		t.Errorf("the marks are %v, want %s: %v", marks, want, err)
	}
}

// blocklessFS cannot rename the mark while it is full.
type blocklessFS struct {
	vfs.FS
	full func() bool
}

func (b *blocklessFS) Rename(from, to string) error {
	if strings.Contains(to, syncedPrefix) && b.full != nil && b.full() {
		return syscall.ENOSPC
	}
	return b.FS.Rename(from, to)
}
