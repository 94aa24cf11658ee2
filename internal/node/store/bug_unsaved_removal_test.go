package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The index has saved neither the write nor the deletion when it meets an error that passes.
func TestAFragmentStaysDeletedWhenTheIndexIsReopenedBeforeItsWriteWasSaved(t *testing.T) {
	bug.Known(t, "unsaved_removal")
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
