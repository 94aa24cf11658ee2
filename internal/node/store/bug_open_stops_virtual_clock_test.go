package store

import (
	"context"
	"os"
	"os/exec"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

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
	bug.Known(t, "open_stops_virtual_clock")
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
