package pace

import (
	"sync"
	"time"
)

// drift is the share by which a disk's best is forgotten at each write, since disks can become slower for good.
const drift = 1.0 / 1024

// Lag learns what a disk can do from its quickest writes, and so tells a queue from a slow disk.
type Lag struct {
	mu             sync.Mutex
	least, perByte float64 // in nanoseconds
}

// Observe records a synced write, and gives the time for which it must have queued: what it took
// beyond twice the best.
func (l *Lag) Observe(size int, took time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	better := func(best, now float64) float64 {
		if best == 0 {
			return now
		}
		return min(best*(1+drift), now)
	}
	l.least, l.perByte = better(l.least, float64(took)), better(l.perByte, float64(took)/float64(max(size, 1)))
	return max(0, took-2*time.Duration(l.least+l.perByte*float64(size)))
}
