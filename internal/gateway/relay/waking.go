package relay

import (
	"sync"
	"time"
)

const (
	settleTime = 2 * probeEvery  // by when the others have probed a gateway that has started or woken
	stillAfter = 2 * time.Second // without a turn of Run's loop, they may have taken it for gone
)

// waking notices that this process has stood still. Another gateway may then own its links, until that has probed it again.
type waking struct {
	mu         sync.Mutex
	seen, woke time.Time
}

// note says that the process runs.
func (w *waking) note(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.slept(now) {
		w.woke = now
	}
	w.seen = now
}

func (w *waking) slept(now time.Time) bool { return !w.seen.IsZero() && now.Sub(w.seen) > stillAfter }

// wait is how long it must still leave its links alone.
func (w *waking) wait(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.slept(now) {
		return settleTime
	}
	return max(w.woke.Add(settleTime).Sub(now), 0)
}
