package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A powerCut is a disk as a loss of power left it, with what had been confirmed by then.
type powerCut struct {
	before   string
	disk     *vfs.MemFS
	promises promises
}

// cutPowerEverywhere runs a workload, in which the process is also killed now and then. Before each
// change to the disk it cuts the power of two copies: one loses all unsynced writes, and one loses
// half of their pages. It returns the first broken promise, and the number of cuts it checked.
func cutPowerEverywhere(seed uint64, steps, sliceBytes int, wrap func(vfs.FS) vfs.FS) (checked int, err error) {
	disk, model, rng := vfs.NewCrashableMem(), newPromises(), rand.New(rand.NewPCG(seed, 2))
	var mu sync.Mutex
	var cuts []powerCut
	var life atomic.Int64 // changes that the process may still make
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
			return nil
		}
		if life.Add(-1) < 0 {
			return syscall.EINTR
		}
		mu.Lock()
		defer mu.Unlock()
		for _, kept := range []int{0, 50} {
			cuts = append(cuts, powerCut{
				before:   fmt.Sprintf("operation %d on %s, keeping %d%%", op.Kind, op.Path, kept),
				disk:     disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng}),
				promises: model.clone(),
			})
		}
		return nil
	}))
	w := workload{rng: rand.New(rand.NewPCG(seed, 3)), promise: func(f func(*promises)) {
		mu.Lock()
		defer mu.Unlock()
		f(&model)
	}}
	for steps > 0 {
		life.Store(w.rng.Int64N(300))
		o := options(wrap(fs), 8<<20)
		o.SliceBytes = sliceBytes
		s, err := Open(memDir, o)
		if err == nil {
			// What a restarted store lists is durable, so repair may count on it.
			if lengths, err := listed(s); err == nil && life.Load() >= 0 {
				for k := range lengths {
					w.promise(func(p *promises) { p.versions[k] = max(p.versions[k], 0) })
				}
			}
			for ; err == nil && steps > 0 && life.Load() >= 0; steps-- {
				err = w.step(s)
			}
			_ = s.Close()
		}
		if err != nil && life.Load() >= 0 {
			return checked, fmt.Errorf("on a sound disk: %w", err)
		}
		for _, cut := range cuts {
			if err := cut.check(); err != nil {
				return checked, fmt.Errorf("seed %d, power cut before %s: %w", seed, cut.before, err)
			}
		}
		checked, cuts = checked+len(cuts), nil
	}
	return checked, nil
}

func (c powerCut) check() error {
	var log strings.Builder
	o := options(c.disk, 8<<20)
	o.Log = slog.New(slog.NewTextHandler(&log, nil))
	s, err := Open(memDir, o)
	if err != nil {
		return err
	}
	err = c.promises.check(s)
	_ = s.Close()
	if err == nil && strings.Contains(log.String(), "rebuilding") {
		return fmt.Errorf("a power cut cost the whole index: %s", &log)
	}
	return err
}

func TestPowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checked, err := cutPowerEverywhere(seed, 40, 0, func(fs vfs.FS) vfs.FS { return fs })
			must(t, err)
			t.Logf("%d power cuts", checked)
		})
	}
}

func TestPowerCutBetweenTinySlices(t *testing.T) {
	t.Parallel()
	_, err := cutPowerEverywhere(4, 40, 8<<10, func(fs vfs.FS) vfs.FS { return fs })
	must(t, err)
}

func TestARunOfSeveralFullSlicesIsSynced(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	run := []Fragment{fragment(1, 1, 1, 2<<20), fragment(1, 2, 1, 2<<20), fragment(1, 3, 1, 2<<20)}
	must(t, open(t, memDir, options(disk, 1<<30)).Install(t.Context(), run...))
	wantStored(t, open(t, memDir, options(disk.CrashClone(vfs.CrashCloneCfg{}), 1<<30)), run...)
}

// forgetfulFS skips the syncs of the files whose path ends in a suffix.
type forgetfulFS struct {
	vfs.FS
	suffixes []string
}

type forgetfulFile struct{ vfs.File }

func (forgetfulFile) Sync() error     { return nil }
func (forgetfulFile) SyncData() error { return nil }

func (fs forgetfulFS) wrap(name string, file vfs.File, err error) (vfs.File, error) {
	for _, suffix := range fs.suffixes {
		if err == nil && strings.HasSuffix(name, suffix) {
			return forgetfulFile{file}, nil
		}
	}
	return file, err
}

func (fs forgetfulFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, c)
	return fs.wrap(name, file, err)
}

func (fs forgetfulFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, c)
	return fs.wrap(name, file, err)
}

func (fs forgetfulFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return fs.wrap(name, file, err)
}

func TestThePowerCutTestCatchesAMissingSync(t *testing.T) {
	t.Parallel()
	for name, suffixes := range map[string][]string{
		"segments": {".seg"}, "seals": sealFiles[:], "folder": {memDir}, "parent": {"/disk"}, "index": {".sst"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := cutPowerEverywhere(0, 40, 0, func(fs vfs.FS) vfs.FS { return forgetfulFS{fs, suffixes} })
			if err == nil || !strings.Contains(err.Error(), "power cut before") {
				t.Fatalf("the missing sync was not caught: %v", err)
			}
			t.Log(err)
		})
	}
}

// The crashable file system tears pages. This tears the last group at each byte, with nothing or
// with zeros after the tear.
func TestAGroupTornAtAnyByte(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, memDir, options(disk, 8<<20))
	first, model := fragment(1, 0, 1, 30), newPromises()
	must(t, s.Write(0, first))
	model.versions[keyOf(first.Slot, first.Stripe)] = 1
	from, path := whereIs(t, s, first)
	before := disk.CrashClone(vfs.CrashCloneCfg{})
	s.upkeep.Lock() // the janitor would erase the first copy
	defer s.upkeep.Unlock()
	must(t, s.Write(0, fragment(1, 0, 2, 30), fragment(1, 1, 2, 60)))
	whole := readFile(t, disk, path)
	for size := int(from.end()); size < len(whole); size++ {
		torn := before.CrashClone(vfs.CrashCloneCfg{})
		writeFile(t, torn, path, append(whole[:size:size], make([]byte, size%2*(len(whole)-size))...))
		s := open(t, memDir, options(torn, 8<<20))
		if err := model.check(s); err != nil {
			t.Fatalf("torn at %d: %v", size, err)
		}
		must(t, s.Write(0, fragment(1, 2, 3, 30)))
		wantStored(t, s, fragment(1, 2, 3, 30))
		must(t, s.Close())
	}
}
