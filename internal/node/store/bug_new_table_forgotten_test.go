package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A table is written a moment before the index lists it. The end of another flush or compaction may come in between.
func TestANewTableStaysInMemoryUntilTheIndexListsIt(t *testing.T) {
	bug.Known(t, "new_table_forgotten")
	synctest.Test(t, func(t *testing.T) {
		var holding atomic.Bool
		var reads atomic.Int32
		listed := make(chan struct{})
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") && holding.Load() {
				<-listed
			}
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
				reads.Add(1)
			}
			return nil
		}))
		o := options(files, 1<<30)
		o.IndexMemory = 1 << 30
		s, f := open(t, memDir, o), fragment(1, 1, 1, 100)
		must(t, s.Write(0, f))
		synctest.Wait()

		holding.Store(true)
		flushed := make(chan error)
		go func() { flushed <- s.index.Load().flush() }()
		synctest.Wait()
		s.tablesChanged()
		synctest.Wait()
		close(listed)
		must(t, <-flushed)
		synctest.Wait()

		wantStored(t, s, f)
		if n := reads.Load(); n > 0 {
			t.Errorf("the new table was read back from the disk, in %d calls", n)
		}
	})
}
