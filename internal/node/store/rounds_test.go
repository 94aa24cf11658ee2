package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

func openOnDisk(t *testing.T, below vfs.FS) (*Store, *disk.Panel) {
	panel := disk.Reference()
	d, err := disk.Open(below, disk.Options{Dir: memDir, Size: 1 << 30, Panel: panel})
	must(t, err)
	s := open(t, memDir, options(d, 1<<30))
	must(t, s.Write(anyEpoch, fragment(1, 1<<20, 1, 100))) // which makes the slot's file
	return s, panel
}

// writeAtPeak writes so many fragments, 40 a second, and tells each one that is confirmed.
func writeAtPeak(t *testing.T, s *Store, count, length int, confirmed func(Fragment)) {
	var writes sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	for n := range count {
		writes.Go(func() {
			f := fragment(1, n, 1, length)
			if err := s.WriteLarge(t.Context(), anyEpoch, f); err != nil {
				t.Error(err)
			}
			confirmed(f)
		})
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second/40)))
	}
	writes.Wait()
}

func TestImagesShareSyncsAndTheirDiskDoesNotSeemSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, panel := openOnDisk(t, vfs.NewMem())
		before := panel.Counters()
		writeAtPeak(t, s, 160, 2e6, func(Fragment) {})
		if syncs := panel.Counters().Since(before).Syncs; syncs > 160/5 {
			t.Errorf("160 fragments took %d syncs", syncs)
		}
		if took := s.queue.State().Latency; took > 40*time.Millisecond {
			t.Errorf("a call seems to take %v", took)
		}
	})
}

func TestNoWriteOfARoundIsConfirmedBeforeItIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewCrashableMem()
		s, _ := openOnDisk(t, memory)
		var mu sync.Mutex
		var all []Fragment
		var cuts []*vfs.MemFS
		writeAtPeak(t, s, 60, 20e3, func(f Fragment) {
			mu.Lock()
			defer mu.Unlock()
			kept := vfs.CrashCloneCfg{UnsyncedDataPercent: len(all) % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(len(all)), 1))}
			all, cuts = append(all, f), append(cuts, memory.CrashClone(kept))
		})
		for i, cut := range cuts {
			wantStored(t, open(t, memDir, options(cut, 1<<30)), all[:i+1]...)
		}
	})
}

// A gateway has two stripes of a long object under way.
func TestAClientThatStreamsAloneWaitsForNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, panel := openOnDisk(t, vfs.NewMem())
		before, began := panel.Counters(), time.Now()
		var stripes sync.WaitGroup
		for first := range 2 {
			stripes.Go(func() {
				for n := range 20 {
					f := fragment(1, 1, 1, 500e3)
					f.Stripe = f.Stripe.Blob().Stripe(uint16(2*n + first))
					if err := s.WriteLarge(t.Context(), anyEpoch, f); err != nil {
						t.Error(err)
					}
				}
			})
		}
		stripes.Wait()
		if busy, took := panel.Counters().Since(before).Busy(), time.Since(began); took > busy {
			t.Errorf("the disk worked for %v of %v", busy, took)
		}
	})
}

func TestARoundThatIsFullDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, panel := openOnDisk(t, vfs.NewMem())
		time.Sleep(untilRound(disktime.CodedWrites.Round, time.Second, time.Now()))
		before, began := panel.Counters(), time.Now()
		var writes sync.WaitGroup
		for n := range 20 {
			writes.Go(func() { must(t, s.WriteLarge(t.Context(), anyEpoch, fragment(1, n, 1, 2e6))) })
		}
		writes.Wait()
		// Those that came too late for it may wait for the next.
		if busy, took := panel.Counters().Since(before).Busy(), time.Since(began); took > busy+disktime.CodedWrites.Round/2 {
			t.Errorf("the disk worked for %v of %v", busy, took)
		}
	})
}

func TestAWriteThatWaitsForItsRoundEndsWithItsCallerOrTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := openOnDisk(t, vfs.NewMem())
		s.rounds.underWay[slotOf(1)] = company{count: 1}
		write := func(ctx context.Context, f Fragment) chan error {
			outcome := make(chan error, 1)
			go func() { outcome <- s.WriteLarge(ctx, anyEpoch, f) }()
			synctest.Wait()
			return outcome
		}
		ctx, cancel := context.WithCancel(t.Context())
		gone, kept := fragment(1, 1, 1, 100), fragment(1, 2, 1, 100)
		first, second := write(ctx, gone), write(t.Context(), kept)
		cancel()
		wantErr(t, <-first, context.Canceled)
		must(t, <-second)
		wantStored(t, s, kept)
		_, err := s.Manifest(gone.Slot, gone.Stripe)
		wantErr(t, err, ErrNotFound)

		last := write(t.Context(), gone)
		must(t, s.Close())
		wantErr(t, <-last, ErrClosed)
	})
}

func TestRoundsShrinkWithTheTimeOfASync(t *testing.T) {
	var waits []time.Duration
	for _, took := range []time.Duration{time.Second, 24 * time.Millisecond, 2 * time.Millisecond, 50 * time.Microsecond, 0} {
		waits = append(waits, untilRound(256*time.Millisecond, took, time.Unix(256, 0))/time.Millisecond)
	}
	if want := []time.Duration{256, 256, 32, 0, 0}; !slices.Equal(waits, want) {
		t.Errorf("rounds of %d ms, want %d", waits, want)
	}
}

func TestAReadWaitsForOneFragmentOfARoundAndItsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := openOnDisk(t, vfs.NewMem())
		var writes sync.WaitGroup
		writes.Go(func() { writeAtPeak(t, s, 40, 2e6, func(Fragment) {}) })
		defer writes.Wait()
		wanted := fragment(1, 1<<20, 1, 100)
		for range 20 {
			time.Sleep(33 * time.Millisecond)
			began := time.Now()
			_, err := s.Manifest(wanted.Slot, wanted.Stripe)
			must(t, err)
			if took, most := time.Since(began), 11*time.Millisecond+4*disk.AccessTime; took > most {
				t.Errorf("a read took %v, want at most %v", took, most)
			}
		}
	})
}
