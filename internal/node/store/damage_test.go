package store

import (
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// takeDamage gives the flagged volumes, and clears their flags as repair would.
func takeDamage(s *Store) []volume.ID {
	damage := s.Damage()
	s.Mended(damage)
	return slices.Sorted(maps.Keys(damage))
}

func logSegment(index byte) Fragment {
	f := fragment(1, 0, 0, 1000)
	f.Stripe = stripe.Blob{stripe.FirstLedgerByte, index}.Stripe(stripe.FirstReserved)
	return f
}

func afterPowerCut(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

func afterKill(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestARecordThatRotsBeforeTheIndexHasItFlagsItsVolume(t *testing.T) {
	spoilers := map[string]func(content []byte, p place) []byte{
		"its body":        func(b []byte, p place) []byte { b[p.offset+int64(p.headSize)]++; return b },
		"its head":        func(b []byte, p place) []byte { b[p.offset]++; return b },
		"all of it":       func(b []byte, p place) []byte { clear(b[p.offset:p.end()]); return b },
		"its second half": func(b []byte, p place) []byte { return b[:p.offset+p.size()/2] },
	}
	stores := map[string]func(*Store, ...Fragment) error{
		"written":  func(s *Store, all ...Fragment) error { return s.Write(1, all...) },
		"repaired": func(s *Store, all ...Fragment) error { return s.Install(t.Context(), all...) },
	}
	for part, spoil := range spoilers {
		for how, store := range stores {
			for _, lost := range []Fragment{logSegment(1), logSegment(2)} {
				disk := vfs.NewCrashableMem()
				s := open(t, memDir, options(disk, 1<<30))
				must(t, store(s, logSegment(1), logSegment(2)))
				left := afterPowerCut(disk)
				p, path := whereIs(t, s, lost)
				writeFile(t, left, path, spoil(readFile(t, left, path), p))
				if !open(t, memDir, options(left, 1<<30)).Damaged(1) {
					t.Errorf("segment %v was %s and has lost %s, and there is no flag", lost.Stripe, how, part)
				}
			}
		}
	}
}

func TestASegmentKeepsItsNameIfNothingIsLeftOfItsRecord(t *testing.T) {
	for name, spoil := range map[string]func(left *vfs.MemFS, path string, p place){
		"its head has rotted": func(left *vfs.MemFS, path string, p place) { flip(t, left, path, 8*p.offset) },
		"its file is gone":    func(left *vfs.MemFS, path string, _ place) { must(t, left.Remove(path)) },
		"that ends before it": func(left *vfs.MemFS, path string, p place) {
			writeFile(t, left, path, readFile(t, left, path)[:p.offset])
		},
	} {
		disk, f := vfs.NewCrashableMem(), logSegment(3)
		s := open(t, memDir, options(disk, 1<<30))
		must(t, s.Write(1, logSegment(1), f))
		must(t, s.Write(1, logSegment(2))) // which comes late
		claim := logSegment(4)
		claim.Stripe[0] += 4 // which has a higher id than any segment
		must(t, s.Write(1, claim))
		left := afterPowerCut(disk)
		p, path := whereIs(t, s, f)
		spoil(left, path, p)
		for range 2 {
			s = open(t, memDir, options(left, 1<<30))
			if named := s.LostSegments()[f.Slot]; !s.Damaged(1) || named != f.Stripe {
				t.Errorf("%s, and the flags are %v, and name %v", name, s.Damage(), named)
			}
			must(t, s.Close())
		}
	}
}

// Or ledgers that have kept their disks would stay closed after a plain power cut.
func TestATornSegmentIsDamageButIsNotNamed(t *testing.T) {
	disk, torn := vfs.NewCrashableMem(), logSegment(2)
	var beforeSync *vfs.MemFS
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
			beforeSync = afterKill(disk)
		}
		return nil
	}))
	s := open(t, memDir, options(watched, 1<<30))
	must(t, s.Write(1, logSegment(1)))
	must(t, s.Write(1, torn, logSegment(3)))
	p, path := whereIs(t, s, torn)
	flip(t, beforeSync, path, 8*(p.offset+int64(p.headSize)))
	if s = open(t, memDir, options(beforeSync, 1<<30)); !s.Damaged(1) || len(s.LostSegments()) > 0 {
		t.Errorf("the flags are %v, and name %v", s.Damage(), s.LostSegments())
	}
}

// namedAfter spoils the body of a record on a copy of a store's disk, and gives the name that a start from there keeps.
func namedAfter(t *testing.T, s *Store, left *vfs.MemFS, spoilt Fragment) stripe.ID {
	p, path := whereIs(t, s, spoilt)
	flip(t, left, path, 8*(p.offset+int64(p.headSize)))
	return open(t, memDir, options(left, 1<<30)).LostSegments()[spoilt.Slot]
}

func TestASegmentThatRotsRightAfterAPowerCutKeepsItsName(t *testing.T) {
	disk, f := vfs.NewCrashableMem(), logSegment(1)
	s := open(t, memDir, options(disk, 1<<30))
	must(t, s.Write(1, f))
	if got := namedAfter(t, s, afterPowerCut(disk), f); got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}

func TestASegmentThatSharedARoundAndRotsKeepsItsName(t *testing.T) {
	disk, f := vfs.NewCrashableMem(), logSegment(1)
	s := open(t, memDir, options(disk, 1<<30))
	must(t, s.WriteSmall(1, f))
	if got := namedAfter(t, s, afterPowerCut(disk), f); got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}

func TestARepairedSegmentThatRotsKeepsItsName(t *testing.T) {
	disk, f := vfs.NewCrashableMem(), logSegment(1)
	s := open(t, memDir, options(disk, 1<<30))
	must(t, s.Install(t.Context(), f))
	if got := namedAfter(t, s, afterPowerCut(disk), f); got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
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

// The power is cut at every step from the read that finds the rot until the janitor has erased the record.
func TestNoCrashKeepsALossWithoutItsFlag(t *testing.T) {
	disk, f := vfs.NewCrashableMem(), logSegment(1)
	cuts := make(chan *vfs.MemFS, 10_000)
	watch := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if errorfs.Writes.Evaluate(op) {
			cuts <- afterPowerCut(disk)
			cuts <- afterKill(disk)
		}
		return nil
	})}
	s := open(t, memDir, options(errorfs.Wrap(disk, watch), 1<<30))
	must(t, s.Write(1, f, logSegment(2)))
	must(t, s.withIndex(func(x *index) error { return x.use(x.flush) }))
	p, path := whereIs(t, s, f)
	flip(t, disk, path, 8*(p.offset+int64(p.headSize)))
	watch.On()
	must(t, s.retry(nil, &target{key: keyOf(f.Slot, f.Stripe), place: p, Want: &Want{
		Stripe: f.Stripe, Spans: []Span{{0, len(f.Data)}}, Dst: make([]byte, len(f.Data)), Err: ErrCorrupt,
	}}))
	_, err := s.tidy()
	must(t, err)
	must(t, s.Close())
	close(cuts)
	lost := 0
	for left := range cuts {
		if again := open(t, memDir, options(left, 1<<30)); again.Slot(f.Slot).Fragments < 2 {
			lost++
			if !again.Damaged(1) {
				t.Fatal("a fragment is gone, and there is no flag")
			}
		}
	}
	if lost == 0 {
		t.Error("no cut came after the loss")
	}
}

func TestAFlagStaysUntilItsLatestLossIsMended(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, memDir, options(fs, 1<<30))
	restart := func() {
		must(t, s.Close())
		s = open(t, memDir, options(fs, 1<<30))
	}
	s.MarkDamaged(1)
	first := s.Damage()
	if restart(); !maps.Equal(s.Damage(), first) {
		t.Fatalf("after a restart the flags are %v, want %v", s.Damage(), first)
	}
	s.MarkDamaged(1)
	if s.Mended(first); !s.Damaged(1) {
		t.Fatal("a comparison from before the second loss has cleared the flag")
	}
	s.Mended(s.Damage())
	if restart(); s.Damaged(1) {
		t.Error("the flag is back after a restart")
	}
}

func TestWhatTheStoreHasErasedIsNoDamage(t *testing.T) {
	for name, written := range map[string][]Fragment{"with its file": {logSegment(2)}, "beside another": {logSegment(1), logSegment(2)}} {
		disk, f := vfs.NewCrashableMem(), logSegment(2)
		s := open(t, memDir, options(disk, 1<<30))
		must(t, s.Write(1, written...))
		must(t, s.Delete(f.Slot, f.Stripe))
		_, err := s.tidy()
		must(t, err)
		for _, left := range []*vfs.MemFS{afterKill(disk), afterPowerCut(disk)} {
			if got := open(t, memDir, options(left, 1<<30)).Damage(); len(got) > 0 {
				t.Errorf("after one was erased %s, it flags %v", name, got)
			}
		}
	}
}

func TestASegmentOfTheLogTakesOneSyncAndItsMarkAnother(t *testing.T) {
	syncs := 0
	count := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && !strings.Contains(op.Path, indexFolder) {
			syncs++
		}
		return nil
	})}
	s := open(t, memDir, options(errorfs.Wrap(vfs.NewMem(), count), 1<<30))
	must(t, s.Write(1, logSegment(1)))
	count.On()
	must(t, s.Write(1, logSegment(2)))
	if count.Off(); syncs != 2 {
		t.Errorf("it takes %d", syncs)
	}
}

func TestTheMarksOfAnEarlierReleaseBecomeFlags(t *testing.T) {
	kept, lost := logSegment(1), logSegment(2)
	rotten := func(f Fragment) func(place) string {
		k := keyOf(f.Slot, f.Stripe)
		return func(place) string { return "rotten-" + hex.EncodeToString(k[:]) }
	}
	synced := func(f Fragment, at func(place) position) func(place) string {
		k := keyOf(f.Slot, f.Stripe)
		return func(p place) string { return fmt.Sprintf("synced-%x-%x-%d", k[:], uint64(at(p).segment), at(p).offset) }
	}
	for name, k := range map[string]struct {
		mark    func(ofKept place) string
		damaged bool
	}{
		"a segment has rotted":       {rotten(lost), true},
		"repair has put it back":     {rotten(kept), false},
		"a synced segment is there":  {synced(kept, func(p place) position { return p.position }), false},
		"its file is cut before it":  {synced(lost, func(p place) position { return position{p.segment, p.end()} }), true},
		"its file has gone entirely": {synced(lost, func(p place) position { return position{p.segment + 1, 0} }), true},
	} {
		disk := vfs.NewCrashableMem()
		s := open(t, memDir, options(disk, 1<<30))
		must(t, s.Write(1, kept))
		p, _ := whereIs(t, s, kept)
		must(t, s.Close())
		must(t, s.folder.touch(k.mark(p)))
		must(t, open(t, memDir, options(disk, 1<<30)).folder.sync())
		left := afterPowerCut(disk)
		s = open(t, memDir, options(left, 1<<30))
		if got := len(takeDamage(s)) > 0; got != k.damaged {
			t.Errorf("if %s, the flag is %t", name, got)
		}
		must(t, s.Close())
		if open(t, memDir, options(left, 1<<30)).Damaged(1) {
			t.Errorf("if %s, the flag comes back after repair has cleared it", name)
		}
	}
}
