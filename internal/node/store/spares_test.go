package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
)

func spareSlot(v, spare int) volume.Slot {
	return volume.Slot{Volume: volume.ID(v), Position: uint8(128 + spare)}
}

func spare(v, which, n, length int) Fragment {
	f := fragment(v, n, 1, length)
	f.Slot = spareSlot(v, which)
	f.Data = contents(keyOf(f.Slot, f.Stripe), f.Manifest, length)
	return f
}

// fillWithSpares adds both spares of some volumes, in turn, until one is refused.
func fillWithSpares(t *testing.T, s *Store, volumes, length int) {
	t.Helper()
	for n := int(s.serial.Load()); ; n++ {
		err := s.AddSpares(t.Context(), spare(1+n/2%volumes, n%2, n, length))
		if errors.Is(err, ErrFull) {
			return
		}
		must(t, err)
	}
}

// checkSpares reads all that the store lists of them, and gives their bytes.
func checkSpares(t *testing.T, s *Store) (bytes int64) {
	t.Helper()
	for _, u := range s.Spares() {
		entries, err := s.List(u.Slot, stripe.ID{}, 1<<20)
		must(t, err)
		for _, e := range entries {
			_, err := readBack(s, keyOf(u.Slot, e.ID), int(e.Length))
			must(t, err)
		}
		if bytes += u.Bytes; int64(len(entries)) != u.Fragments {
			t.Fatalf("%d are listed of %+v", len(entries), u)
		}
	}
	return bytes
}

// The one store is kept as full of spares as it will be. Both fill to their limits and empty again, several times.
func TestAStoreWithSparesActsLikeItsTwinWithout(t *testing.T) {
	t.Parallel()
	const capacity = 8 << 20
	rng := rand.New(rand.NewPCG(1, 1))
	disks := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem()}
	stores := []*Store{open(t, memDir, options(disks[0], capacity)), open(t, memDir, options(disks[1], capacity))}
	both := func(what string, call func(*Store) error) error {
		t.Helper()
		with, without := call(stores[0]), call(stores[1])
		if errors.Is(with, ErrFull) != errors.Is(without, ErrFull) || (with == nil) != (without == nil) {
			t.Fatalf("%s gives %v with spares, and %v without", what, with, without)
		}
		return with
	}
	var stored []Fragment
	refusals, evicted := 0, false
	for n := range 1500 {
		before := spareBytes(stores[0])
		f := fragment(1+rng.IntN(3), n, 1, 1+rng.IntN(120<<10))
		var err error
		switch choice := rng.IntN(100); {
		case choice < 70:
			err = both("a write", func(s *Store) error { return s.Write(anyEpoch, f) })
		case choice < 98:
			err = both("an install", func(s *Store) error { return s.Install(t.Context(), f) })
		default:
			must(t, both("upkeep", settle))
			for i, s := range stores {
				must(t, s.index.Load().use(s.index.Load().flush)) // or the twins would bring different deleted fragments back
				disks[i] = disks[i].CrashClone(vfs.CrashCloneCfg{})
				stores[i] = open(t, memDir, options(disks[i], capacity))
				_ = s.Close()
			}
			checkSpares(t, stores[0])
			continue
		}
		evicted = evicted || spareBytes(stores[0]) < before
		if err == nil {
			stored = append(stored, f)
		} else if refusals++; refusals%20 == 0 {
			for v := range 3 {
				must(t, both("a drop", func(s *Store) error { return s.DropSlot(slotOf(1+v), anyEpoch) }))
			}
			stored = nil
			must(t, both("upkeep", settle))
		}
		fillWithSpares(t, stores[0], 4, 60<<10)
		with, without := stores[0].Usage(), stores[1].Usage()
		with.SpareRoom, without.SpareRoom = 0, 0
		if with != without || !slices.Equal(stores[0].Slots(), stores[1].Slots()) || len(stores[0].Damage()) > 0 {
			t.Fatalf("after step %d the usage is %+v with spares, and %+v without; damage: %v", n, with, without, stores[0].Damage())
		}
		if sp := stores[0].space(); sp.spares > 0 && sp.used+sp.spares > capacity/100*placement.EvictPercent+2*pageSize {
			t.Fatalf("after step %d the store holds %+v", n, sp)
		}
	}
	wantStored(t, stores[0], stored...)
	if refusals < 100 || !evicted {
		t.Errorf("the test refused %d calls, and evicted: %v", refusals, evicted)
	}
}

func spareBytes(s *Store) (bytes int64) {
	for _, u := range s.Spares() {
		bytes += u.Bytes
	}
	return bytes
}

// The index has not saved the evictions, so it names files that have gone.
func TestAPowerCutAfterEvictionsFlagsNothing(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, memDir, options(disk, 8<<20))
	fillWithSpares(t, s, 4, 60<<10)
	must(t, s.index.Load().use(s.index.Load().flush))
	before := spareBytes(s)
	var stored []Fragment
	s.upkeep.Lock() // the janitor would save the index
	for n := range 40 {
		stored = append(stored, fragment(1, n, 1, 100<<10))
		must(t, s.Write(anyEpoch, stored[n]))
	}
	after := open(t, memDir, options(disk.CrashClone(vfs.CrashCloneCfg{}), 8<<20))
	s.upkeep.Unlock()
	wantStored(t, after, stored...)
	if left := checkSpares(t, after); left == 0 || left > before-3<<20 || len(after.Damage()) > 0 {
		t.Errorf("%d of %d bytes of spares are left, and the damage is %v", left, before, after.Damage())
	}
}

func TestSparesYieldTheRealDisk(t *testing.T) {
	t.Parallel()
	const size = 2*(1<<30)/50 + 12<<20 // two margins, and some more
	disk := &crowdedFS{FS: vfs.Default, t: t, dir: t.TempDir()}
	disk.ours.Store(size)
	s := open(t, disk.dir, options(disk, 64<<20))
	s.Probe(false)
	room := s.Usage().WriteRoom
	fillWithSpares(t, s, 2, 200<<10)
	s.Probe(false)
	full := spareBytes(s)
	if now := s.Usage().WriteRoom; full < 7<<20 || full > 9<<20 || now < room-100<<10 {
		t.Fatalf("%d bytes of spares have taken the clients' room from %d to %d", full, room, now)
	}
	disk.ours.Store(size - 4<<20) // another program
	s.Probe(false)
	must(t, settle(s))
	if left := checkSpares(t, s); left == 0 || left > full-3<<20 {
		t.Errorf("%d of %d bytes of spares are left", left, full)
	}
	written := 0
	for n := 0; s.Write(anyEpoch, fragment(1, n, 1, 200<<10)) == nil; n++ {
		written += 200 << 10
	}
	if left := spareBytes(s); int64(written) < room-4<<20-400<<10 || left > 0 || du(t, disk.dir) > 8<<20+100<<10 {
		t.Errorf("clients wrote %d bytes, %d of spares are left, and the folder has %d", written, left, du(t, disk.dir))
	}
}

func TestSparesAreEvictedInTheGivenOrderAndThenTheSecondsFirst(t *testing.T) {
	t.Parallel()
	s := open(t, memDir, options(vfs.NewMem(), 8<<20))
	fillWithSpares(t, s, 2, 60<<10)
	s.OrderSpares([]volume.Slot{spareSlot(2, 0), spareSlot(9, 0)})
	var gone []volume.Slot
	for n := 0; s.Write(anyEpoch, fragment(1, n, 1, 100<<10)) == nil; n++ {
		for _, slot := range []volume.Slot{spareSlot(1, 0), spareSlot(1, 1), spareSlot(2, 0), spareSlot(2, 1)} {
			if s.Slot(slot).Fragments == 0 && !slices.Contains(gone, slot) {
				gone = append(gone, slot)
			}
		}
	}
	if want := []volume.Slot{spareSlot(2, 0), spareSlot(1, 1), spareSlot(2, 1), spareSlot(1, 0)}; !slices.Equal(gone, want) {
		t.Errorf("they went in the order %v, want %v", gone, want)
	}
}

func TestARottenSpareIsDroppedAndFlagsNothing(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), options(nil, 8<<20))
	f := spare(1, 0, 1, 5000)
	must(t, s.AddSpares(t.Context(), f))
	p, path := whereIs(t, s, f)
	bytes, err := os.ReadFile(path)
	must(t, err)
	bytes[p.end()-100]++
	must(t, os.WriteFile(path, bytes, 0o600))
	_, err = readBack(s, keyOf(f.Slot, f.Stripe), len(f.Data))
	if wantErr(t, err, ErrCorrupt); len(s.Spares()) > 0 || len(s.Damage()) > 0 {
		t.Errorf("the spares are %v, and the damage is %v", s.Spares(), s.Damage())
	}
}

func TestSparesAndPromisedFragmentsCannotPassForEachOther(t *testing.T) {
	t.Parallel()
	s := open(t, memDir, options(vfs.NewMem(), 8<<20))
	wantErr(t, s.Write(anyEpoch, spare(1, 0, 1, 100)), errSpareSlot)
	wantErr(t, s.Install(t.Context(), spare(1, 0, 1, 100)), errSpareSlot)
	wantErr(t, s.AddSpares(t.Context(), fragment(1, 1, 1, 100)), errSpareSlot)
	wantErr(t, s.DropSpare(slotOf(1)), errSpareSlot)
}

// Its caller holds memory that repair may be waiting for.
func TestSparesThatWaitBehindRepairHoldUpNoInstallAndEndWithTheirCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := open(t, memDir, options(vfs.NewMem(), 8<<20))
		turn, err := s.queue.Take(t.Context(), queue.Priority{Class: queue.Repair})
		must(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		added, installed := make(chan error, 1), make(chan error, 1)
		go func() { added <- s.AddSpares(ctx, spare(1, 0, 1, 100)) }()
		synctest.Wait()
		cancel()
		synctest.Wait()
		if len(added) == 0 || <-added == nil {
			t.Fatal("the call goes on")
		}
		go func() { added <- s.AddSpares(t.Context(), spare(1, 0, 1, 100)) }()
		synctest.Wait()
		go func() { installed <- s.Install(t.Context(), fragment(1, 1, 1, 100)) }()
		synctest.Wait()
		turn.End()
		must(t, errors.Join(<-installed, <-added, s.Usage().Failed))
		first, _ := whereIs(t, s, fragment(1, 1, 1, 100))
		if second, _ := whereIs(t, s, spare(1, 0, 1, 100)); second.segment < first.segment {
			t.Error("the spare was written before the install")
		}
	})
}
