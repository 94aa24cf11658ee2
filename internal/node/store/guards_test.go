package store

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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
	s.small.waiting = make([]*request, mostSmall)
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
	if wantStored(t, s, kept); s.Slot(cut.Slot).Fragments != 1 || len(s.Damaged()) != 1 {
		t.Errorf("the slot has %+v", s.Slot(cut.Slot))
	}
}
