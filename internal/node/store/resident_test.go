package store

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

func TestTheIndexIsStreamedIntoMemoryAsFarAsItFits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 40_000
		panel := disk.Reference()
		d, err := disk.Open(vfs.NewMem(), disk.Options{Dir: "/d", Panel: panel})
		must(t, err)
		start := func(room int64) *Store {
			o := options(d, 1<<40)
			o.IndexMemory = room
			return open(t, "/d", o)
		}
		lookUp := func(s *Store) (read int64) {
			time.Sleep(time.Minute)
			before := panel.Counters()
			for n := 0; n < count; n += 97 {
				_, err := s.find(keyOf(slotOf(0), fragment(0, n, 1, 1).Stripe))
				must(t, err)
			}
			return panel.Counters().Since(before).Read
		}

		s := start(1 << 30)
		opened := panel.Counters()
		for n := 0; n < count; {
			run := make([]Fragment, 1000)
			for i := range run {
				run[i], n = fragment(0, n, 1, 1), n+1
			}
			must(t, s.Install(t.Context(), run...))
		}
		lookUp(s)
		if read := panel.Counters().Since(opened).Read; read > 0 {
			t.Errorf("%d bytes of new tables were read back", read)
		}
		must(t, s.Close())

		s = start(1 << 30)
		before := panel.Counters()
		read, warming := lookUp(s), panel.Counters().Since(before)
		if read > 0 || warming.Read < 20*count || warming.Accesses+warming.Skips > 20 {
			t.Errorf("after a restart, warming took %+v, and lookups then read %d bytes", warming, read)
		}
		must(t, s.Close())

		s = start(warming.Read / 2)
		if lookUp(s) == 0 {
			t.Error("the whole index is in half the room that it needs")
		}
		must(t, s.Close())
	})
}

// killedAtCompaction keeps the files as a kill would leave them when the index begins its first compaction.
type killedAtCompaction struct {
	*vfs.MemFS
	once sync.Once
	left chan *vfs.MemFS
}

func (k *killedAtCompaction) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		k.once.Do(func() { k.left <- k.CrashClone(vfs.CrashCloneCfg{}) })
	}
	return k.MemFS.Create(name, category)
}

// Pebble syncs files under its mutex while it opens. A compaction that has begun by then waits for that mutex, and so a
// virtual clock never reaches the end of the sync. Such a bubble cannot be ended, so this runs in a process of its own.
func TestAnIndexThatIsDueForCompactionOpensInVirtualTime(t *testing.T) {
	const inChild = "REGROW_TEST_DUE_FOR_COMPACTION"
	if os.Getenv(inChild) == "" {
		t.Parallel()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if out, err := child.CombinedOutput(); ctx.Err() != nil {
			t.Fatal("the virtual clock stopped while the store opened its index")
		} else if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	synctest.Test(t, func(t *testing.T) {
		for range 5 {
			files := &killedAtCompaction{MemFS: vfs.NewCrashableMem(), left: make(chan *vfs.MemFS, 1)}
			s := open(t, memDir, options(files, 1<<30))
			var stored []Fragment
			for len(files.left) == 0 {
				f := fragment(1, len(stored), 1, 100)
				must(t, s.Write(0, f))
				stored = append(stored, f)
				must(t, s.index.Load().flush())
				synctest.Wait()
			}
			must(t, s.Close())

			spinning, err := disk.Open(<-files.left, disk.Options{Dir: memDir, Panel: disk.Reference()})
			must(t, err)
			s = open(t, memDir, options(spinning, 1<<30))
			wantStored(t, s, stored...)
			must(t, s.Close())
		}
	})
}

// A table is written a moment before the index lists it. The end of another flush or compaction may come in between.
func TestANewTableStaysInMemoryUntilTheIndexListsIt(t *testing.T) {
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
