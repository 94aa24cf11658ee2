package store

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
)

func TestASmallWriteThatIsRefusedSaysSo(t *testing.T) {
	s := open(t, memDir, options(vfs.NewMem(), 8<<20))
	for range 1024 { // the disk's queue takes no more
		began := make(chan struct{})
		go s.queue.Do(t.Context(), queue.Repair, 0, func() error { close(began); <-t.Context().Done(); return nil })
		<-began
	}
	wantErr(t, s.WriteSmall(anyEpoch, fragment(1, 1, 1, 100)), queue.ErrBusy)
	s.rounds.total = mostWaiting
	wantErr(t, s.WriteSmall(anyEpoch, fragment(1, 1, 1, 100)), queue.ErrBusy)
}

func TestCompactionUndoesNoWriteOrDeleteThatOvertookIt(t *testing.T) {
	s := open(t, memDir, options(vfs.NewMem(), 8<<20))
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	deleted, replaced, newer := fragment(1, 1, 1, 500), fragment(1, 2, 1, 500), fragment(1, 2, 2, 500)
	must(t, s.Write(0, deleted, replaced))
	last, _ := whereIs(t, s, replaced)
	b, from, err := s.readLive(&scanner{folder: s.folder, name: last.segment.name(replaced.Slot), at: position{last.segment, 0}, size: last.end()})
	if err != nil || len(from) != 2 {
		t.Fatalf("%d records are live: %v", len(from), err)
	}
	must(t, s.Delete(deleted.Slot, deleted.Stripe))
	must(t, s.Write(0, newer))
	must(t, s.appendRun(s.index.Load(), compaction, b, func(c *change, i int) { c.move(b.records[i].key(), from[i], b.places[i]) }))
	if wantStored(t, s, newer); s.Slot(newer.Slot).Fragments != 1 {
		t.Errorf("the slot has %+v", s.Slot(newer.Slot))
	}
}

// failing is an error that says nothing of the disk, for some calls on some files.
func failing(name string, kinds ...errorfs.OpKind) errorfs.InjectorFunc {
	return func(op errorfs.Op) error {
		if strings.Contains(op.Path, name) && slices.Contains(kinds, op.Kind) {
			return syscall.EMFILE
		}
		return nil
	}
}

func TestUpkeepThatFailsGivesNothingUp(t *testing.T) {
	for name, c := range map[string]struct {
		fault  errorfs.InjectorFunc
		erases bool
	}{
		"compaction cannot read":          {failing(".seg", errorfs.OpFileReadAt), true},
		"the deletion cannot be recorded": {failing(erasedPrefix, errorfs.OpRename, errorfs.OpCreate), false},
	} {
		d := newFaultyDisk()
		s := open(t, memDir, options(d, 8<<20))
		sound, dead := fragment(1, 1, 1, 500), fragment(1, 2, 1, 2*minWaste)
		must(t, s.Write(0, sound, dead))
		at, path := whereIs(t, s, dead)
		d.set(c.fault)
		must(t, s.Delete(dead.Slot, dead.Stripe))
		err := settle(s)
		if erased := allZero(readFile(t, d.memory, path)[at.offset:at.end()]); err == nil || erased != c.erases {
			t.Errorf("if %s, erased is %t: %v", name, erased, err)
		}
		d.mend()
		wantStored(t, s, sound)
	}
}

func TestAStoreDoesNotOpenWithoutItsSeals(t *testing.T) {
	d := newFaultyDisk()
	s := open(t, memDir, options(d, 8<<20))
	must(t, s.Seal(1, 5))
	must(t, s.Close())
	d.set(failing("seals", errorfs.OpFileRead, errorfs.OpFileReadAt))
	if s, err := Open(memDir, options(d, 8<<20)); err == nil {
		t.Errorf("it opened, with a seal of %d", s.Sealed(1))
		must(t, s.Close())
	}
}

func TestAFragmentWhoseFileWasCutShortIsReportedAndNotListed(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, options(nil, 8<<20))
	kept, cut := fragment(1, 1, 1, 500), fragment(1, 2, 1, 500)
	must(t, s.Write(0, kept, cut))
	at, path := whereIs(t, s, cut)
	x := s.index.Load()
	must(t, x.use(x.flush))
	must(t, s.Close())
	must(t, os.Truncate(path, at.offset+100))
	s = open(t, dir, options(nil, 8<<20))
	if wantStored(t, s, kept); s.Slot(cut.Slot).Fragments != 1 || len(takeDamage(s)) != 1 {
		t.Errorf("the slot has %+v", s.Slot(cut.Slot))
	}
}

func TestTheMarkOfWhatIsErasedOutlastsAPowerCut(t *testing.T) {
	d := newFaultyDisk()
	s := open(t, memDir, options(d, 8<<20))
	want := func(when string, mark uint64) {
		t.Helper()
		afterCut := folder{fs: d.memory.CrashClone(vfs.CrashCloneCfg{}), dir: memDir}
		if got, err := afterCut.erased(); err != nil || got != mark {
			t.Fatalf("%s, the mark is %d, want %d: %v", when, got, mark, err)
		}
	}
	dead := fragment(1, 2, 1, 500)
	must(t, s.Write(0, fragment(1, 1, 1, 500), dead))
	must(t, s.Delete(dead.Slot, dead.Stripe))
	must(t, settle(s))
	must(t, s.Close())
	want("after erasing", 1)

	// A process was killed between the rename and the sync. The next one erases up to the mark that it finds.
	must(t, d.Rename(s.folder.path(erasedName(1)), s.folder.path(erasedName(2))))
	d.set(failing(indexFolder, errorfs.OpMkdirAll)) // an index that is not detached would sync the folder too
	open(t, memDir, options(d, 8<<20))
	want("after a start", 2)
}

func TestADeletionThatCouldNotBeFlushedIsNotMarkedAndNotForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in which the janitor does not stir
		s, dead := open(t, memDir, options(vfs.NewMem(), 8<<20)), fragment(1, 1, 1, 500)
		must(t, s.Write(0, dead))
		x := s.index.Load()
		must(t, x.use(x.flush))
		must(t, s.Delete(dead.Slot, dead.Stripe))
		_ = x.failed(syscall.EMFILE)
		wantErr(t, s.markErased(x, x.progress.nextGarbage, len(x.unsaved)), syscall.EMFILE)
		_, err := s.Manifest(dead.Slot, dead.Stripe) // which reopens the index
		if wantErr(t, err, ErrNotFound); s.erased != 0 {
			t.Errorf("the mark is %d", s.erased)
		}
	})
}

func TestCompactionTakesNoRecordForDeadThatItCannotLookUp(t *testing.T) {
	s, f := open(t, memDir, options(vfs.NewMem(), 8<<20)), fragment(1, 1, 1, 500)
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	must(t, s.Write(0, f))
	at, _ := whereIs(t, s, f)
	_ = s.index.Load().failed(syscall.EMFILE)
	_, _, err := s.readLive(&scanner{folder: s.folder, name: at.segment.name(f.Slot), at: at.position, size: at.end()})
	wantErr(t, err, syscall.EMFILE)
}

func TestAReplayReportsRotAndTakesNoOtherErrorForIt(t *testing.T) {
	d := newFaultyDisk()
	s, rotten, sound := open(t, memDir, options(d, 8<<20)), fragment(1, 1, 1, 500), fragment(2, 1, 1, 500)
	must(t, s.Write(0, rotten, sound))
	at, path := whereIs(t, s, rotten)
	afterCut := d.memory.CrashClone(vfs.CrashCloneCfg{})
	flip(t, afterCut, path, 8*(at.end()-100))

	if s, err := Open(memDir, options(errorfs.Wrap(afterCut, failing(".seg", errorfs.OpFileReadAt)), 8<<20)); err == nil {
		t.Errorf("it opened without reading its log, and has %v", s.Slots())
		must(t, s.Close())
	}
	s = open(t, memDir, options(afterCut, 8<<20))
	wantStored(t, s, sound)
	if damaged := takeDamage(s); !slices.Equal(damaged, []volume.ID{1}) {
		t.Errorf("the damaged volumes are %v", damaged)
	}
}

func TestAStoreThatCannotSaveItsSealsHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in which the janitor does not stir
		d := newFaultyDisk()
		s := open(t, memDir, options(d, 8<<20))
		d.set(failing("seals", errorfs.OpFileSyncData))
		wantErr(t, s.Seal(1, 5), syscall.EMFILE)
		wantErr(t, s.Usage().Failed, syscall.EMFILE)
		must(t, s.Close())
		wantErr(t, open(t, memDir, options(d, 8<<20)).Usage().Failed, syscall.EMFILE)
	})
}
