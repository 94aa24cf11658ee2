package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	must(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	must(t, err)
	return data
}

func writeFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	t.Helper()
	file, err := fs.Create(path, anyWrite)
	must(t, err)
	_, err = file.WriteAt(data, 0)
	must(t, errors.Join(err, file.Close()))
}

// faultyDisk fails the operations that its current fault picks.
type faultyDisk struct {
	vfs.FS
	memory *vfs.MemFS
	fault  atomic.Pointer[errorfs.InjectorFunc]
}

func newFaultyDisk() *faultyDisk {
	d := &faultyDisk{memory: vfs.NewCrashableMem()}
	d.FS = errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := d.fault.Load(); fault != nil && op.Kind != errorfs.OpFileClose {
			return (*fault)(op)
		}
		return nil
	}))
	return d
}

func (d *faultyDisk) set(fault errorfs.InjectorFunc) { d.fault.Store(&fault) }
func (d *faultyDisk) mend()                          { d.fault.Store(nil) }

// full fails what needs room: new files, and appends. Zeros written in place stand in for holes.
func (d *faultyDisk) full(op errorfs.Op) error {
	switch op.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite:
		return syscall.ENOSPC
	case errorfs.OpFileWriteAt:
		if info, err := d.memory.Stat(op.Path); err != nil || op.Offset >= info.Size() {
			return syscall.ENOSPC
		}
	}
	return nil
}

func TestAFullDiskServesReadsFreesSpaceAndResumes(t *testing.T) {
	t.Parallel()
	disk := newFaultyDisk()
	s := open(t, memDir, options(disk, 8<<20))
	kept, doomed := fragment(1, 1, 1, 300000), fragment(2, 1, 1, 300000)
	must(t, s.Write(0, doomed))
	must(t, s.Write(0, kept))
	disk.set(disk.full)
	for range 2 { // the second time after a restart on the full disk
		wantErr(t, s.Write(0, fragment(1, 2, 1, 100)), ErrFull)
		if u := s.Usage(); !u.Full || u.Room != 0 || u.Failed != nil {
			t.Fatalf("usage: %+v", u)
		}
		must(t, s.Seal(3, 7))
		wantStored(t, s, kept, doomed)
		must(t, s.Close())
		s = open(t, memDir, options(disk, 8<<20))
	}
	before := s.Usage().Used
	must(t, s.DropSlot(doomed.Slot, 0))
	eventually(t, "space is freed", func() bool { return s.Usage().Used < before-300000 })
	model := promises{map[key]int{keyOf(kept.Slot, kept.Stripe): 1}, map[volume.ID]volume.Epoch{3: 7}}
	must(t, model.check(open(t, memDir, options(disk.memory.CrashClone(vfs.CrashCloneCfg{}), 8<<20))))
	disk.mend()
	eventually(t, "writes resume", func() bool { return !s.Usage().Full })
	must(t, s.Write(0, fragment(1, 2, 1, 100)))
	must(t, model.check(s))
}

func TestWritesAreRefusedBeforeTheRealDiskIsFull(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, memDir, options(disk, 1<<40))
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 2 * maxMargin})
	wantErr(t, s.Write(0, fragment(1, 1, 1, 100)), ErrFull)
	must(t, s.Install(t.Context(), fragment(1, 1, 1, 100)))
	if u := s.Usage(); !u.Full || u.Room != maxMargin {
		t.Errorf("usage: %+v", u)
	}
}

// A healer knows the size of fragments, and not of their records. If the store went on offering room that is enough
// for the one and not for the other, the healer would try it for ever.
func TestNoRoomIsOfferedWhileARefusedInstallWouldNotFit(t *testing.T) {
	s := open(t, memDir, options(vfs.NewMem(), 1<<20))
	held := fragment(1, 1, 1, 300_000)
	must(t, s.Install(t.Context(), held))
	tight := fragment(2, 2, 1, int(s.Usage().Room)-1)
	wantErr(t, s.Install(t.Context(), tight), ErrFull)
	if room := s.Usage().Room; room > 0 {
		t.Errorf("%d bytes are still on offer", room)
	}
	must(t, s.DropSlot(held.Slot, 0))
	eventually(t, "room is offered again", func() bool { return s.Usage().Room > 0 })
	must(t, s.Install(t.Context(), tight))
}

// Any operation may fail, reads too. Nothing confirmed is lost, then or in a later power cut.
func TestRandomErrorsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			disk, model := newFaultyDisk(), newPromises()
			s := open(t, memDir, options(disk, 8<<20))
			w := workload{rng: rand.New(rand.NewPCG(seed, 4)), promise: func(f func(*promises)) { f(&model) }}
			for range 12 {
				var count atomic.Int64
				from := w.rng.Int64N(120)
				until := from + []int64{1, 1, 5, 1 << 30}[w.rng.IntN(4)]
				errno := []error{syscall.EIO, syscall.ENOSPC, syscall.EMFILE}[w.rng.IntN(3)]
				disk.set(func(errorfs.Op) error {
					if n := count.Add(1); n >= from && n < until {
						return errno
					}
					return nil
				})
				for range 15 {
					_ = w.step(s)
					_, _ = readBack(s, keyOf(slotOf(1), stripeOf(w.rng.IntN(24))), 1)
				}
				disk.mend()
				cut := disk.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: w.rng})
				must(t, model.check(open(t, memDir, options(cut, 8<<20))))
				eventually(t, "writes resume", func() bool { return settle(s) == nil && w.write(s, 1) == nil })
				must(t, model.check(s))
			}
		})
	}
}

func TestABadSectorCostsOneFragmentAndADeadDiskNone(t *testing.T) {
	t.Parallel()
	disk := newFaultyDisk()
	s := open(t, memDir, options(disk, 8<<20))
	bad, neighbour, good := fragment(1, 1, 1, 100), fragment(1, 2, 1, 100), fragment(2, 1, 1, 100)
	must(t, s.Write(0, bad, neighbour, good))
	_, path := whereIs(t, s, bad)
	disk.set(func(errorfs.Op) error { return syscall.EIO })
	_, err := s.Manifest(bad.Slot, bad.Stripe)
	wantErr(t, err, syscall.EIO)
	wantErr(t, s.Write(0, good), syscall.EIO)
	wantErr(t, s.Usage().Failed, syscall.EIO)
	disk.mend()
	wantStored(t, s, bad, good)

	disk.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == path {
			return syscall.EIO
		}
		return nil
	})
	both := []Want{{Stripe: bad.Stripe, WithManifest: true}, {Stripe: neighbour.Stripe, WithManifest: true}}
	must(t, s.Sweep(nil, bad.Slot, both))
	wantErr(t, both[0].Err, ErrCorrupt)
	must(t, both[1].Err)
	wantStored(t, s, neighbour, good)
	if damaged := takeDamage(s); !slices.Equal(damaged, []volume.ID{1}) || s.Slots()[0].Fragments != 1 {
		t.Errorf("damaged: %v, slots: %v", damaged, s.Slots())
	}
}

func TestEveryBitOfARecordIsChecked(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s, f := open(t, memDir, options(disk, 8<<20)), fragment(1, 2, 1, 900)
	s.upkeep.Lock() // or a compaction may find the rot before the read does
	defer s.upkeep.Unlock()
	k := keyOf(f.Slot, f.Stripe)
	for bit := 0; bit < 8*f.size(); bit += 3 {
		must(t, s.Install(t.Context(), f))
		p, path := whereIs(t, s, f)
		flip(t, disk, path, 8*p.offset+int64(bit))
		_, err := readBack(s, k, len(f.Data))
		wantErr(t, err, ErrCorrupt)
		list, err := s.List(f.Slot, stripe.ID{}, 1)
		if err != nil || len(list) > 0 || !slices.Equal(takeDamage(s), []volume.ID{1}) {
			t.Fatalf("bit %d: the fragment is still listed, or was not reported: %v", bit, err)
		}
	}
}

func TestMisdirectedBlocksAreCaught(t *testing.T) {
	a, b := fragment(1, 1, 1, 2000), fragment(1, 1, 1, 2000)
	b.Slot.Position++
	copy(a.Data[1000:], a.Data)
	b.Data = a.Data
	sum := func(f Fragment, block int) string {
		return string(appendRecord(nil, &f)[headerSize+len(f.Manifest)+block*(1000+crcSize)+1000:][:crcSize])
	}
	if sum(a, 0) == sum(a, 1) || sum(a, 0) == sum(b, 0) {
		t.Error("the same bytes have the same checksum in another block or position")
	}
	h := appendRecord(nil, &a)
	h.bind(position{7, 100})
	if !h.valid(position{7, 100}) || h.valid(position{7, 101}) || h.valid(position{8, 100}) {
		t.Error("a head is not bound to its place")
	}
}

func TestCompactionDropsRotAndReportsIt(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, memDir, options(disk, 8<<20))
	rotten, sound, dead := fragment(1, 1, 1, 500), fragment(1, 2, 1, 500), fragment(1, 3, 1, 2*minWaste)
	must(t, s.Write(0, rotten, sound, dead, fragment(2, 1, 1, 500)))
	_, path := whereIs(t, s, rotten)
	flip(t, disk, path, 8*keyAt)
	must(t, s.Delete(dead.Slot, dead.Stripe))
	must(t, settle(s))
	wantStored(t, s, sound)
	if damaged := takeDamage(s); !slices.Equal(damaged, []volume.ID{1}) || s.log.allocated() > pageSize {
		t.Errorf("damaged: %v, and the log takes %d bytes", damaged, s.log.allocated())
	}
}

func flip(t testing.TB, fs vfs.FS, path string, bit int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, anyWrite)
	must(t, err)
	defer file.Close()
	b := make([]byte, 1)
	if readFull(file, b, bit/8) == nil {
		b[0] ^= 1 << (bit % 8)
		_, err = file.WriteAt(b, bit/8)
		must(t, err)
	}
}

func files(dir string) (paths []string) {
	top, _ := filepath.Glob(filepath.Join(dir, "*"))
	index, _ := filepath.Glob(filepath.Join(dir, indexFolder, "*"))
	return slices.DeleteFunc(append(top, index...), func(p string) bool { return filepath.Base(p) == indexFolder })
}

var vandals = map[string]func(t *testing.T, path string, size int64, rng *rand.Rand){
	"flip": func(t *testing.T, path string, size int64, rng *rand.Rand) {
		for range 1 + rng.IntN(3) {
			flip(t, vfs.Default, path, rng.Int64N(8*size+1))
		}
	},
	"truncate": func(_ *testing.T, path string, size int64, rng *rand.Rand) { _ = os.Truncate(path, rng.Int64N(size+1)) },
	"remove":   func(_ *testing.T, path string, _ int64, _ *rand.Rand) { _ = os.Remove(path) },
}

// Each file in turn is damaged, in a stopped store and in a running one. Only damage to a segment
// may cost fragments, and then their volumes are reported.
func TestDamageToAnyFile(t *testing.T) {
	t.Parallel()
	original, model := t.TempDir(), newPromises()
	s := open(t, original, options(nil, 8<<20))
	w := workload{rng: rand.New(rand.NewPCG(5, 5)), promise: func(f func(*promises)) { f(&model) }}
	for range 60 {
		must(t, w.step(s))
	}
	must(t, s.Close())
	for name, vandal := range vandals {
		for _, running := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",running=", running), func(t *testing.T) {
				t.Parallel()
				rng := rand.New(rand.NewPCG(6, 6))
				for i := range files(original) {
					dir := t.TempDir()
					must(t, os.CopyFS(dir, os.DirFS(original)))
					var s *Store
					if running {
						s = open(t, dir, options(nil, 8<<20))
					}
					paths := files(dir)
					path := paths[i%len(paths)]
					if info, err := os.Stat(path); err == nil {
						vandal(t, path, info.Size(), rng)
					}
					if !running {
						s = open(t, dir, options(nil, 8<<20))
					}
					checkAfterDamage(t, s, path, model.clone())
				}
			})
		}
	}
}

// readable gives the fragments that are listed and not corrupt. A compaction also drops what a damaged
// segment has lost, and must not do so between the list and the reads.
func readable(t *testing.T, s *Store, path string) map[key]int {
	if strings.HasSuffix(path, ".seg") {
		s.upkeep.Lock()
		defer s.upkeep.Unlock()
	}
	lengths, err := listed(s)
	must(t, err)
	for k, length := range lengths {
		if _, err := readBack(s, k, length); errors.Is(err, ErrCorrupt) {
			delete(lengths, k)
		}
	}
	return lengths
}

func checkAfterDamage(t *testing.T, s *Store, path string, model promises) {
	lengths := readable(t, s, path)
	damaged := takeDamage(s)
	for k := range model.versions {
		if lengths[k] == 0 && strings.HasSuffix(path, ".seg") && slices.Contains(damaged, k.slot().Volume) {
			delete(model.versions, k)
		}
	}
	f := fragment(9, 1, 1, 100)
	must(t, s.Install(t.Context(), f))
	must(t, settle(s))
	must(t, s.Close())
	s = open(t, s.folder.dir, options(nil, 8<<20))
	if err := model.check(s); err != nil {
		t.Fatalf("after damage to %s: %v", path, err)
	}
	wantStored(t, s, f)
	must(t, s.Close())
}

// The old copy takes the folder's place or is copied over it, with the store running or stopped.
// Fragments may be lost. But no answer is wrong, the store opens, and what it then confirms, it keeps.
func TestAnOldCopyOfTheFolder(t *testing.T) {
	t.Parallel()
	for way := range uint64(4) {
		running, replace := way&1 != 0, way&2 != 0
		t.Run(fmt.Sprint("running=", running, ",replace=", replace), func(t *testing.T) {
			t.Parallel()
			dir, old, model := t.TempDir(), t.TempDir(), newPromises()
			w := workload{rng: rand.New(rand.NewPCG(way, 7)), promise: func(f func(*promises)) { f(&model) }}
			s := open(t, dir, options(nil, 8<<20))
			work := func() (err error) {
				for range 30 {
					err = errors.Join(err, w.step(s))
				}
				lengths, listErr := listed(s)
				for k, length := range lengths {
					if _, err := readBack(s, k, length); errors.Is(err, errWrongBytes) {
						t.Fatal(err)
					}
				}
				return errors.Join(err, listErr)
			}
			must(t, work())
			copyOver(t, old, dir)
			must(t, work())
			if !running {
				must(t, s.Close())
			}
			if replace {
				for _, path := range files(dir) {
					_ = os.Remove(path)
				}
			}
			copyOver(t, dir, old)
			if running {
				_ = work()
				must(t, s.Close())
			}
			s, model = open(t, dir, options(nil, 8<<20)), newPromises()
			must(t, work())
			must(t, model.check(s))
		})
	}
}

func copyOver(t *testing.T, to, from string) {
	must(t, os.MkdirAll(filepath.Join(to, indexFolder), 0o700))
	for _, path := range files(from) {
		if data, err := os.ReadFile(path); err == nil { // a running store may have removed it
			must(t, os.WriteFile(filepath.Join(to, strings.TrimPrefix(path, from)), data, 0o600))
		}
	}
}

// The process does not restart, so nothing else would have the healer look at the slot.
func TestAReopenedIndexReportsWhatItHasLost(t *testing.T) {
	t.Parallel()
	dir, old := t.TempDir(), t.TempDir()
	s := open(t, dir, options(nil, 8<<20))
	must(t, s.Write(0, fragment(1, 1, 1, 100), fragment(2, 1, 1, 100)))
	copyOver(t, old, dir)
	must(t, s.Write(0, fragment(2, 2, 1, 100), fragment(3, 1, 1, 100)))
	for _, path := range files(dir) {
		must(t, os.Remove(path))
	}
	copyOver(t, dir, old)
	must(t, s.mend(s.index.Load()))
	if damaged := takeDamage(s); !slices.Equal(damaged, []volume.ID{2, 3}) {
		t.Errorf("damaged: %v, slots: %v", damaged, s.Slots())
	}
}

// To zero part of a page, a file system has to read it. So a bad sector may fail an erasure for ever.
func TestABadSectorDoesNotStopSpaceFromComingBack(t *testing.T) {
	t.Parallel()
	disk := newFaultyDisk()
	s := open(t, memDir, options(disk, 8<<20))
	bad, kept, dead := fragment(1, 1, 1, 100), fragment(1, 2, 1, 2*minWaste), fragment(1, 3, 1, 2*minWaste)
	must(t, s.Write(0, bad, kept, dead))
	_, path := whereIs(t, s, bad)
	disk.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && op.Offset == 0 && op.Path == path {
			return syscall.EIO
		}
		return nil
	})
	must(t, s.Delete(bad.Slot, bad.Stripe, dead.Stripe))
	must(t, settle(s))
	wantStored(t, s, kept)
	if used := s.log.allocated(); used > int64(kept.size()) {
		t.Errorf("the log still takes %d bytes", used)
	}
}

func TestASegmentThatMayNotBeReadHoldsUpNoOtherCompaction(t *testing.T) {
	t.Parallel()
	disk := newFaultyDisk()
	s := open(t, memDir, options(disk, 64<<20))
	locked, kept := fragment(1, 1, 1, 100), fragment(2, 1, 1, 100)
	dead := []Fragment{fragment(1, 2, 1, 3*minWaste), fragment(2, 2, 1, 2*minWaste)}
	must(t, s.Install(t.Context(), locked, dead[0]))
	must(t, s.Install(t.Context(), kept, dead[1]))
	_, path := whereIs(t, s, locked)
	was, other := whereIs(t, s, kept)
	if path == other {
		t.Fatal("the two share a segment")
	}
	disk.set(func(op errorfs.Op) error {
		if op.Path == path {
			return syscall.EACCES
		}
		return nil
	})
	for _, f := range dead {
		must(t, s.Delete(f.Slot, f.Stripe))
	}
	for range 5 {
		_ = settle(s) // which fails whenever it is that segment's turn
	}
	if now, _ := whereIs(t, s, kept); now == was {
		t.Error("the other segment was not compacted")
	}
	disk.mend()
	wantStored(t, s, locked, kept)
}

func TestOnlyADiskThatCannotBeReadHasFailed(t *testing.T) {
	disk := newFaultyDisk()
	s, f := open(t, memDir, options(disk, 8<<20)), fragment(1, 1, 1, 100)
	must(t, s.Write(0, f))
	for name, fault := range map[string]errorfs.InjectorFunc{
		"full":           disk.full,
		"short of files": func(errorfs.Op) error { return syscall.EMFILE },
		"read-only": func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.EROFS
			}
			return nil
		},
		"bad under the seals": func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && slices.Contains(sealFiles[:], filepath.Base(op.Path)) {
				return syscall.EIO
			}
			return nil
		},
	} {
		disk.set(fault)
		s.Probe(true)
		if err := s.Unreadable(); err != nil {
			t.Errorf("a disk that is %s has failed: %v", name, err)
		}
	}
	disk.set(func(errorfs.Op) error { return syscall.EIO })
	_, err := s.Manifest(f.Slot, f.Stripe)
	wantErr(t, err, syscall.EIO)
	s.Probe(false) // as on a disk that its failing calls keep busy
	wantErr(t, s.Unreadable(), syscall.EIO)
	disk.mend()
	s.Probe(false)
	must(t, s.Unreadable())
	if damaged := takeDamage(s); !slices.Equal(damaged, []volume.ID{1}) {
		t.Errorf("of a disk that has come back, the volumes %v are to be compared", damaged)
	}
}
