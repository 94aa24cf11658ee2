package pace

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on a fake clock.

const rate = 100e6

// traffic keeps a gate busy until the test ends, and counts the bytes that passed.
func traffic(t *testing.T, g *Gate, class Class, streams, size int, pause time.Duration) *atomic.Int64 {
	var passed atomic.Int64
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	wait := g.Wait
	if class == Repair {
		wait = func(ctx context.Context, n int) error { return g.Fill(ctx, n, 10) }
	}
	for range streams {
		wg.Go(func() {
			for wait(t.Context(), size) == nil && Sleep(t.Context(), pause) == nil {
				passed.Add(int64(size))
			}
		})
	}
	return &passed
}

func within(t *testing.T, what string, passed *atomic.Int64, least, most float64) {
	t.Helper()
	before := passed.Load()
	time.Sleep(5 * time.Second)
	if got := float64(passed.Load()-before) / 5 / rate; got < least || got > most {
		t.Errorf("%s got %.3f of the rate, want %.2f to %.2f", what, got, least, most)
	}
}

func TestRepairTakesTheRateAndFollowsAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(rate)
		repair := traffic(t, g, Repair, 20, 32<<10, 0)
		within(t, "repair", repair, 0.99, 1.01)
		g.SetRate(rate / 10)
		within(t, "repair", repair, 0.098, 0.102)
	})
}

func TestAClientDoesNotQueueBehindRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(rate)
		traffic(t, g, Repair, 20, 4<<20, 0)
		for range 100 {
			time.Sleep(7 * time.Millisecond)
			start := time.Now()
			if g.Wait(context.Background(), 100e3); time.Since(start) > 2*quantum+time.Millisecond {
				t.Fatalf("a read of 1 ms took %v", time.Since(start))
			}
		}
	})
}

func TestNeitherStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(rate)
		repair, clients := traffic(t, g, Repair, 20, 200e3, 0), traffic(t, g, Foreground, 50, 1<<20, 0)
		time.Sleep(time.Second)
		within(t, "repair", repair, 0.09, 0.12)
		within(t, "clients", clients, 0.87, 0.92)
	})
}

func TestRepairTakesWhatNotedTrafficLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(rate)
		go Every(t.Context(), 10*time.Millisecond, func() { g.Note(rate * 0.7 / 100) })
		within(t, "repair", traffic(t, g, Repair, 20, 32<<10, 0), 0.29, 0.31)
	})
}
