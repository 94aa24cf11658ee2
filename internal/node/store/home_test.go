package store

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A folder that is unmounted or moved makes every file "not exist". That says nothing of the fragments in it: like
// a loose cable, it must not be taken for the loss of everything behind it.
func TestAFolderThatIsAwayForAMomentCostsNoFragment(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "node")
	f := fragment(1, 1, 1, 5000)
	s := open(t, dir, options(nil, 8<<20))
	must(t, s.Write(0, f))
	x := s.index.Load()
	must(t, x.use(x.flush))
	wantStored(t, s, f) // so that the index has its table open, as in any node that has run for a while

	must(t, os.Rename(dir, dir+".away"))
	if _, err := s.Manifest(f.Slot, f.Stripe); err == nil { // as a client, a repair or the scrub would
		t.Fatal("a fragment was read from a folder that is not there")
	}
	if s.Probe(true); s.Unreadable() == nil {
		t.Error("the store does not know that its disk is away")
	}
	must(t, os.Rename(dir+".away", dir))
	s.Probe(true)
	must(t, s.Unreadable())
	must(t, settle(s))

	if segments, _ := filepath.Glob(filepath.Join(dir, "*.seg")); len(segments) == 0 {
		t.Error("the store has removed the file of a sound fragment")
	}
	wantStored(t, s, f)
}

// A disk that is unmounted under a running node leaves its mount point behind: an empty folder on the system's disk.
// That is not the store's folder. It has neither its lock nor its owner's mark, and whatever is written there is hidden
// when the disk is mounted again. So the store must say that its disk has failed, and acknowledge nothing.
func TestAStoreDoesNotMoveToTheMountPointOfItsDisk(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "node")
	s := open(t, dir, options(nil, 8<<20))
	old, later := fragment(1, 1, 1, 5000), fragment(2, 2, 1, 5000)
	must(t, s.Write(0, old))
	must(t, settle(s))

	must(t, os.Rename(dir, dir+".unmounted"))
	must(t, os.Mkdir(dir, 0o700))
	s.Probe(true) // as the node does every second
	if s.Unreadable() == nil && s.Usage().Failed == nil {
		t.Error("the disk is gone, and the store reports no failure")
	}
	acknowledged := s.Write(0, later) == nil
	if stray, _ := filepath.Glob(filepath.Join(dir, "*.seg")); acknowledged && len(stray) > 0 {
		t.Errorf("a fragment was acknowledged, and lies on the disk under the mount point: %s", filepath.Base(stray[0]))
	}
}

// unmountable is a disk that can be taken from under its mount point, before any one call.
type unmountable struct {
	vfs.FS
	t    *testing.T
	dir  string
	mu   sync.Mutex
	away bool
}

func (u *unmountable) set(away bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	from, to := u.dir+".disk", u.dir+".point"
	if away {
		from, to = to, from
	}
	if away != u.away {
		u.away = away
		if err := errors.Join(os.Rename(u.dir, to), os.Rename(from, u.dir)); err != nil {
			u.t.Error(err)
		}
	}
}

// The disk goes at any point of writes, deletions, erasing and compaction.
func TestADiskMayBeUnmountedAtAnyCall(t *testing.T) {
	t.Parallel()
	disk := &unmountable{t: t, dir: filepath.Join(t.TempDir(), "node")}
	must(t, os.Mkdir(disk.dir+".point", 0o700))
	var calls, from, until atomic.Int64
	disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		n := calls.Add(1)
		disk.set(n >= from.Load() && n < until.Load())
		return nil
	}))
	model, log := newPromises(), new(rebuilds)
	o := options(disk, 8<<20)
	o.Log = slog.New(slog.NewTextHandler(log, nil))
	s := open(t, disk.dir, o)
	w := workload{rng: rand.New(rand.NewPCG(8, 8)), promise: func(f func(*promises)) { f(&model) }}
	for range 40 {
		from.Store(calls.Load() + w.rng.Int64N(100))
		until.Store(math.MaxInt64)
		for range 8 {
			_ = w.step(s)
			_, _ = s.Manifest(slotOf(1), stripeOf(w.rng.IntN(24)))
			s.Probe(w.rng.IntN(2) == 0)
		}
		until.Store(0)
		eventually(t, "writes resume", func() bool { s.Probe(true); return settle(s) == nil && w.write(s, 1) == nil })
		must(t, model.check(s))
	}
	must(t, s.Close())
	must(t, model.check(open(t, disk.dir, o)))
	if log.Load() > 0 {
		t.Errorf("the index was rebuilt %d times", log.Load())
	}
}

// Another node's folder has a lock too.
func TestAStoreDoesNotTakeOverAnotherFolderAtItsPath(t *testing.T) {
	dir, other := filepath.Join(t.TempDir(), "node"), filepath.Join(t.TempDir(), "other")
	o := options(nil, 8<<20)
	s := open(t, dir, o)
	o.Node = "other"
	must(t, open(t, other, o).Close())
	must(t, os.Rename(dir, dir+".away"))
	must(t, os.Rename(other, dir))
	wantErr(t, s.Write(0, fragment(1, 1, 1, 100)), errAway)
	wantErr(t, s.Seal(1, 5), errAway)
	s.Probe(false)
	wantErr(t, s.Unreadable(), errAway)
}
