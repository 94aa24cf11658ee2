package meta

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBarrierRoundsBeginAfterTheReadAndOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 64 * time.Millisecond
		var applied, rounds atomic.Int64 // applied is the time at which the latest finished round began
		play := func(context.Context) error {
			began := time.Now()
			rounds.Add(1)
			time.Sleep(trip)
			applied.Store(began.UnixNano())
			return nil
		}
		b := newBarrier(t.Context(), play, play)
		must(0, b.wait(t.Context())) // it learns how long a trip takes
		const reads = 2000
		var wg sync.WaitGroup
		for range reads {
			time.Sleep(1 + rand.N(time.Millisecond))
			wg.Go(func() {
				began := time.Now()
				if err := b.wait(t.Context()); err != nil || applied.Load() < began.UnixNano() {
					t.Errorf("a read was let through by a round that began before it: %v", err)
				}
				if took := time.Since(began); took > trip+trip/roundsPerTrip {
					t.Errorf("a read waited %v", took)
				}
			})
		}
		wg.Wait()
		if n := rounds.Load(); n > reads/4 {
			t.Errorf("%d rounds for %d reads", n, reads)
		}
	})
}

func TestBarrierCommitsNothingForALoneReader(t *testing.T) {
	failed := errors.New("no quorum")
	b := newBarrier(t.Context(),
		func(context.Context) error { return failed },
		func(context.Context) error { return errors.New("an entry was committed") })
	for range 100 {
		if err := b.wait(t.Context()); err != failed {
			t.Fatal(err)
		}
	}
}
