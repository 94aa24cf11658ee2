package store

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Without a crash, the store holds exactly what a map would.
func TestAgainstAModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		dir, o := memDir, options(vfs.NewMem(), 8<<20)
		if seed == 0 {
			dir, o.FS = t.TempDir(), nil
		}
		s, model := open(t, dir, o), newPromises()
		w := workload{rng: rand.New(rand.NewPCG(seed, 1)), promise: func(f func(*promises)) { f(&model) }}
		for i := range 400 {
			must(t, w.step(s))
			if damaged := takeDamage(s); len(damaged) > 0 {
				t.Fatalf("seed %d, step %d: volumes %v are damaged", seed, i, damaged)
			}
			if w.rng.IntN(40) == 0 {
				must(t, s.Close())
				s = open(t, dir, o)
			}
			if i%10 == 0 {
				must(t, model.check(s))
				if lengths, _ := listed(s); len(lengths) != len(model.versions) {
					t.Fatalf("seed %d, step %d: %d fragments, want %d", seed, i, len(lengths), len(model.versions))
				}
			}
		}
	}
}

func TestReadsAnySpans(t *testing.T) {
	t.Parallel()
	s, rng := open(t, memDir, options(vfs.NewMem(), 1<<30)), rand.New(rand.NewPCG(1, 2))
	for n, shape := range [][2]int{
		{1, 1}, {1, 64}, {3, 1000}, {255, 16320}, {8192, 1 << 19}, {8193, 64 * 8193}, {700000, 700000},
		{5000, 12345}, {9, 5}, {MaxData / 64, MaxData},
	} {
		f := fragment(1, n, 1, shape[1])
		f.PartSize = shape[0]
		must(t, s.Write(0, f))
		wantStored(t, s, f)
		for range 50 {
			cuts := make([]int, 2*rng.IntN(6))
			for i := range cuts {
				if cuts[i] = rng.IntN(min(len(f.Data), 1<<20) + 1); rng.IntN(2) == 0 {
					cuts[i] -= cuts[i] % f.PartSize
				}
			}
			slices.Sort(cuts)
			var spans []Span
			var want []byte
			for c := range slices.Chunk(cuts, 2) {
				spans, want = append(spans, Span{c[0], c[1] - c[0]}), append(want, f.Data[c[0]:c[1]]...)
			}
			got := make([]byte, len(want))
			if err := s.Read(got, f.Slot, f.Stripe, len(f.Data), spans); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("shape %v, spans %v: wrong bytes or %v", shape, spans, err)
			}
		}
	}
}

func TestBadCallsLoseNothing(t *testing.T) {
	s, f := open(t, memDir, options(vfs.NewMem(), 1<<30)), fragment(1, 1, 1, 100)
	must(t, s.Write(0, f))
	dst := make([]byte, 50)
	for _, spans := range [][]Span{{{-1, 5}}, {{0, -1}}, {{90, 11}}, {{10, 10}, {15, 1}}, {{0, 51}}} {
		if s.Read(dst, f.Slot, f.Stripe, 100, spans) == nil {
			t.Errorf("spans %v were read", spans)
		}
	}
	wantErr(t, s.Read(dst, f.Slot, f.Stripe, 101, []Span{{0, 5}}), ErrNotFound)
	wantErr(t, s.Read(dst, f.Slot, stripeOf(2), 100, nil), ErrNotFound)
	for _, bad := range []Fragment{
		{PartSize: 1}, {Data: dst}, {PartSize: 1, Data: make([]byte, MaxData+1)},
		{PartSize: 1, Data: dst, Manifest: make([]byte, MaxManifest+1)},
	} {
		if s.Install(t.Context(), fragment(1, 1, 2, 100), bad) == nil {
			t.Error("a malformed fragment was stored")
		}
	}
	wantStored(t, s, f)
	must(t, s.Close())
	wantErr(t, s.Write(0, f), ErrClosed)
	wantErr(t, s.Seal(1, 1), ErrClosed)
	wantErr(t, s.Delete(f.Slot, f.Stripe), ErrClosed)
	wantErr(t, s.Read(dst, f.Slot, f.Stripe, 100, nil), ErrClosed)
}

func TestRefusesAnotherOwnersFolder(t *testing.T) {
	dir, o := t.TempDir(), options(nil, 1<<30)
	s := open(t, dir, o)
	if _, err := Open(dir, o); err == nil {
		t.Error("opened a folder that is in use")
	}
	must(t, s.Close())
	for _, other := range [][2]string{{"other", "node"}, {"cluster", "a,b/c"}} {
		if _, err := Open(dir, Options{Cluster: other[0], Node: other[1], Capacity: 1 << 30}); err == nil {
			t.Errorf("%v opened the folder", other)
		}
	}
	open(t, dir, o)
}

func TestSeals(t *testing.T) {
	s, f := open(t, memDir, options(vfs.NewMem(), 1<<30)), fragment(1, 1, 1, 100)
	must(t, s.Seal(1, 5))
	must(t, s.Seal(1, 3))
	wantErr(t, s.Write(4, fragment(2, 1, 1, 100), f), ErrSealed)
	if len(s.Slots()) != 0 {
		t.Fatal("part of a refused write was stored")
	}
	must(t, s.Write(5, f))
	must(t, s.Install(t.Context(), f))
	wantErr(t, s.DropSlot(f.Slot, 4), ErrSealed)
	wantStored(t, s, f)
	must(t, s.DropSlot(f.Slot, 5))
	_, err := s.Manifest(f.Slot, f.Stripe)
	wantErr(t, err, ErrNotFound)
	wantErr(t, s.Write(4, f), ErrSealed)
}

func TestAWriteIsListedAfterTheSealOrRefused(t *testing.T) {
	s := open(t, memDir, options(vfs.NewMem(), 1<<30))
	for v := 1; v <= 100; v++ {
		var writers sync.WaitGroup
		var taken [6][]stripe.ID
		started := make(chan struct{}, len(taken))
		for w := range taken {
			writers.Go(func() {
				started <- struct{}{}
				for n := w; ; n += len(taken) {
					if err := s.Write(1, fragment(v, n, 1, 50)); err != nil {
						if !errors.Is(err, ErrSealed) {
							t.Error(err)
						}
						return
					}
					taken[w] = append(taken[w], stripeOf(n))
				}
			})
		}
		for range 1 + v%len(taken) {
			<-started
		}
		must(t, s.Seal(volume.ID(v), 2))
		list, err := s.List(slotOf(v), stripe.ID{}, 1<<30)
		writers.Wait()
		if confirmed := len(slices.Concat(taken[:]...)); err != nil || confirmed != len(list) {
			t.Fatalf("volume %d: %d writes were confirmed, and %d listed after the seal: %v", v, confirmed, len(list), err)
		}
	}
}

// A paused healer's drop races the seal and install of a later repair.
func TestALateDropNeverTakesALaterInstall(t *testing.T) {
	t.Parallel()
	s := open(t, memDir, options(vfs.NewMem(), 1<<30))
	for v := 1; v <= 200; v++ {
		must(t, s.Install(t.Context(), fragment(v, 1, 1, 5000)))
		var late sync.WaitGroup
		late.Go(func() { _ = s.DropSlot(slotOf(v), 1) })
		must(t, s.Seal(volume.ID(v), 2))
		must(t, s.Install(t.Context(), fragment(v, 1, 2, 5000)))
		late.Wait()
		must(t, settle(s))
		wantStored(t, s, fragment(v, 1, 2, 5000))
	}
}

func TestReadsGoOnWhileFragmentsMove(t *testing.T) {
	t.Parallel()
	s, f := open(t, t.TempDir(), options(nil, 16<<20)), fragment(1, 0, 1, 40000)
	must(t, s.Install(t.Context(), f))
	var readers sync.WaitGroup
	stop := make(chan struct{})
	for range 3 {
		readers.Go(func() {
			for {
				select {
				case <-stop:
					return
				default:
				}
				if _, err := readBack(s, keyOf(f.Slot, f.Stripe), len(f.Data)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for i := 0; i < 100 && !t.Failed(); i++ {
		if err := errors.Join(s.Install(t.Context(), f), settle(s)); err != nil {
			t.Error(err)
		}
	}
	close(stop)
	readers.Wait()
	if damaged := takeDamage(s); len(damaged) > 0 {
		t.Errorf("volumes %v are damaged", damaged)
	}
}

func fill(t *testing.T, put func(...Fragment) error, from, length, batch int) (stored []Fragment) {
	for {
		frags := make([]Fragment, batch)
		for i := range frags {
			frags[i] = fragment(1, from+len(stored)+i, 1, length)
		}
		if err := put(frags...); err != nil {
			wantErr(t, err, ErrFull)
			return stored
		}
		stored = append(stored, frags...)
	}
}

// Large fragments give their space back through holes, and small ones through compaction.
func TestAFullStoreGivesSpaceBack(t *testing.T) {
	t.Parallel()
	const capacity = 16 << 20
	for _, c := range []struct{ length, batch int }{{100000, 1}, {1500, 64}} {
		dir := t.TempDir()
		s := open(t, dir, options(nil, capacity))
		frags := fill(t, func(f ...Fragment) error { return s.Write(0, f...) }, 0, c.length, c.batch)
		if u := s.Usage(); !u.Full || u.Used < capacity*95/100 || u.Used > capacity*97/100 || u.Room < capacity*9/1000 {
			t.Fatalf("full for clients: %+v", u)
		}
		frags = append(frags, fill(t, func(f ...Fragment) error { return s.Install(t.Context(), f...) }, len(frags), c.length, c.batch)...)
		full := du(t, dir)
		if full > capacity || full < capacity*9/10 {
			t.Fatalf("full for repair: %d bytes on the disk", full)
		}
		var kept []Fragment
		for i, f := range frags {
			if i%2 == 0 {
				kept = append(kept, f)
			} else {
				must(t, s.Delete(f.Slot, f.Stripe))
			}
		}
		for more := true; more; {
			var err error
			more, err = s.tidy()
			if used := du(t, dir); err != nil || used > capacity {
				t.Fatalf("%d bytes on the disk during upkeep: %v", used, err)
			}
		}
		if used := du(t, dir); used > full*6/10 || s.Usage().Full {
			t.Errorf("fragments of %d: half were deleted, and %d of %d bytes remain", c.length, used, full)
		}
		wantStored(t, s, kept...)
		must(t, s.DropSlot(slotOf(1), 0))
		eventually(t, "the janitor frees a dropped slot", func() bool { return du(t, dir) < capacity/20 })
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

func TestAnInstallThatWaitsIsDroppedWithItsCaller(t *testing.T) {
	s := open(t, memDir, options(vfs.NewMem(), 1<<30))
	s.installing.Lock()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	wantErr(t, s.Install(ctx, fragment(1, 1, 1, 100)), context.DeadlineExceeded)
	s.installing.Unlock()
	if slots := s.Slots(); len(slots) > 0 {
		t.Errorf("the store has %+v", slots)
	}
}
