package pace

import (
	"context"
	"sync"
	"time"
)

// Timeout learns how long calls usually take, in the way that TCP sets its timeout. A busy
// cluster is then not mistaken for a stalled one, which would only add to its load.
type Timeout struct {
	Least time.Duration

	mu           sync.Mutex
	mean, spread time.Duration
}

// Observe records a call that took d, or was given up after d.
func (t *Timeout) Observe(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.spread += ((d - t.mean).Abs() - t.spread) / 32
	t.mean += (d - t.mean) / 32
}

// Limit is the time after which a call counts as stalled.
func (t *Timeout) Limit() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(max(t.Least, 2*t.mean+6*t.spread), 100*t.Least)
}

// WithRunningLimit is context.WithTimeout by a clock that stops when this process does. A process that was
// paused or starved has learned nothing about the peer that it was waiting for.
func WithRunningLimit(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	const ticks = 16
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for range ticks {
			if Sleep(ctx, limit/ticks) != nil {
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
