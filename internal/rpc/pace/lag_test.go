package pace

import (
	"testing"
	"time"
)

const small, large = 4 << 10, 4 << 20

// alone is what a write takes on an idle disk.
func alone(sync time.Duration, bytesPerSecond, size int) time.Duration {
	return sync + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
}

func TestAnIdleDiskHasNoLagHoweverSlow(t *testing.T) {
	for _, sync := range []time.Duration{0, 50 * time.Microsecond, 400 * time.Millisecond} {
		for _, speed := range []int{1e6, 2e9} {
			for _, sizes := range [][]int{{0, small, large, 0}, {large, small, 0, large}, {small, large, small}} {
				var l Lag
				for _, size := range sizes {
					if lag := l.Observe(size, alone(sync, speed, size)); lag != 0 {
						t.Errorf("a sync of %s, %d bytes a second, writes of %v: a lag of %s", sync, speed, sizes, lag)
					}
				}
			}
		}
	}
}

func TestLagIsWhatAWriteTookBeyondTwiceTheBest(t *testing.T) {
	var l Lag
	for _, c := range []struct {
		size       int
		took, want time.Duration // in milliseconds
	}{
		{1e6, 500, 0}, // queued, but nothing better is known yet
		{1e3, 1, 0},
		{1e6, 10, 0},
		{1e6, 21, 0},
		{1e6, 122, 100},
		{1e3, 102, 100},
		{4e6, 81, 0},
		{1e6, 10, 0}, // a queue that has gone leaves no trace
	} {
		if got := l.Observe(c.size, c.took*time.Millisecond).Round(time.Millisecond); got != c.want*time.Millisecond {
			t.Errorf("%d bytes in %d ms: a lag of %s, want %d ms", c.size, c.took, got, c.want)
		}
	}
}

func TestADiskThatStaysSlowerIsForgivenButNotSoon(t *testing.T) {
	var l Lag
	l.Observe(small, time.Millisecond)
	writes := 0
	for ; writes < 5000 && l.Observe(small, 20*time.Millisecond) > 0; writes++ {
	}
	if writes < 1000 || writes > 2000 {
		t.Fatalf("a disk that became 20 times slower showed a queue for %d writes", writes)
	}
}
