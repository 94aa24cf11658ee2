package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

// onPlatter opens a store on a disk that counts its seeks.
func onPlatter(t *testing.T, base vfs.FS, dir string, panel *disk.Panel, patience time.Duration) *Store {
	d, err := disk.Open(base, disk.Options{Dir: dir, Size: 1 << 40, Panel: panel, SkipSync: true})
	must(t, err)
	o := options(d, 1<<40)
	o.Patience = patience
	return open(t, dir, o)
}

// sweepSlot reads all of a slot in the order of its list, as repair does, and gives the share of the
// disk's time that went on the bytes asked for.
func sweepSlot(t *testing.T, s *Store, panel *disk.Panel, v, length int) float64 {
	list, err := s.List(slotOf(v), stripe.ID{}, 1<<20)
	must(t, err)
	before := panel.Counters()
	for run := range slices.Chunk(list, (16<<20)/length) {
		var wants []Want
		for _, e := range run {
			wants = append(wants, Want{Stripe: e.ID, Length: length, Spans: []Span{{0, length}}, Dst: make([]byte, length), WithManifest: true})
		}
		must(t, s.Sweep(nil, slotOf(v), wants))
		for _, w := range wants {
			if w.Err != nil || !bytes.Equal(w.Dst, contents(keyOf(slotOf(v), w.Stripe), w.Manifest, length)) {
				t.Fatalf("stripe %v: wrong bytes, or %v", w.Stripe, w.Err)
			}
		}
	}
	return float64(len(list)*length) / disk.Rate / (panel.Counters().Since(before).Busy().Seconds() / panel.Factor())
}

func TestASlotStreamsHoweverItWasWrittenAndAged(t *testing.T) {
	t.Parallel()
	const slots, length, count = 2, 280_000, 120 // the fragments of 8 MiB parts
	panel, rng := new(disk.Panel), rand.New(rand.NewPCG(1, 2))
	panel.SetFactor(0.01) // to be done sooner
	s := onPlatter(t, vfs.Default, t.TempDir(), panel, 0)
	fill := func(from, to int) {
		for n := from; n < to; n++ {
			for v := range slots {
				must(t, s.Write(0, fragment(v, n^1, 1, length))) // writes overtake each other a little
			}
		}
	}
	check := func(when string) {
		t.Helper()
		share := sweepSlot(t, s, panel, 1, length)
		if t.Logf("%s: %.3f", when, share); share < 0.85 {
			t.Errorf("%s, only %.2f of the disk's time moves the bytes", when, share)
		}
	}
	fill(0, count)
	check("when new")
	for _, n := range rng.Perm(count)[:count/3] {
		must(t, s.Delete(slotOf(1), stripeOf(n)))
	}
	must(t, settle(s))
	fill(count, count+count/3)
	check("after deletes")
}

func TestARangeIsOneAccess(t *testing.T) {
	panel := new(disk.Panel)
	s, f := onPlatter(t, vfs.NewMem(), memDir, panel, 0), fragment(1, 63, 1, 2<<20)
	must(t, s.Write(0, f))
	before := panel.Counters()
	must(t, s.Read(make([]byte, 100_000), f.Slot, f.Stripe, len(f.Data), []Span{{1_900_000, 100_000}}))
	if used := panel.Counters().Since(before); used.Accesses+used.Skips != 1 || used.Read > 100_000+3*maxBlock {
		t.Errorf("the disk did %+v", used)
	}
}

func TestAReadWaitsForOneSliceOfAnInstallAndItsSyncAtMost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, f := onPlatter(t, vfs.NewMem(), memDir, disk.Reference(), 0), fragment(1, 0, 1, 4096)
		must(t, s.Write(0, f))
		var installing errgroup.Group
		installing.Go(func() (err error) {
			for i := 0; i < 4 && err == nil; i++ {
				run := make([]Fragment, 5)
				for n := range run {
					run[n] = fragment(2, 5*i+n, 1, queue.SliceBytes-1<<16)
				}
				err = s.Install(t.Context(), run...)
			}
			return err
		})
		var longest time.Duration
		for i := range 20 {
			time.Sleep(time.Duration(1+i*17%40) * time.Millisecond)
			start := time.Now()
			must(t, s.queue.Do(t.Context(), queue.Client, 0, func() error {
				return s.Read(make([]byte, 1), f.Slot, f.Stripe, len(f.Data), []Span{{0, 1}})
			}))
			longest = max(longest, time.Since(start))
		}
		must(t, installing.Wait())
		if most := queue.SliceBytes*time.Second/disk.Rate + 4*disk.AccessTime; longest > most { // two seeks, and the sync's two
			t.Errorf("a read took %v, which is over %v", longest, most)
		}
	})
}

func TestTheIndexIsRebuiltInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		s, frags := onPlatter(t, memory, memDir, nil, 0), make([]Fragment, 20)
		for n := range frags {
			frags[n] = fragment(1+n%2, n, 1, 1<<20)
		}
		must(t, s.Install(t.Context(), frags...))
		must(t, s.Close())
		must(t, memory.RemoveAll(s.folder.path(indexFolder)))
		must(t, s.folder.setErased(0, 1)) // or a new index would pass for one that is merely behind

		slow := disk.Reference()
		slow.SetFactor(100)
		s = onPlatter(t, memory, memDir, slow, time.Second)
		_, err := s.List(slotOf(1), stripe.ID{}, 1)
		wantErr(t, err, ErrRecovering)
		wantErr(t, s.Write(0, frags[0]), ErrRecovering)
		if !s.Recovering() {
			t.Error("the store does not say that it is recovering")
		}
		time.Sleep(10 * time.Minute)
		wantStored(t, s, frags...)
		if damaged := takeDamage(s); s.Recovering() || len(damaged) != 2 {
			t.Errorf("still recovering, or only %v are to be compared with their peers", damaged)
		}
	})
}

func TestAFolderOfTheFirstFormatIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	must(t, memory.MkdirAll(memDir, 0o700))
	writeFile(t, memory, memDir+"/store-1,cluster,node", nil)
	if _, err := Open(memDir, options(memory, 1<<30)); err == nil || !bytes.Contains([]byte(err.Error()), []byte("has format 1")) {
		t.Errorf("opened with %v", err)
	}
}
