package pace

import (
	"context"
	"sync"
	"time"
)

// Patience learns how long calls usually take, in the way that TCP sets its timeout. A busy
// cluster is then not mistaken for a stalled one, which would only add to its load.
type Patience struct {
	Least time.Duration

	mu           sync.Mutex
	mean, spread time.Duration
}

// Observe records a call that took d, or was given up after d.
func (p *Patience) Observe(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spread += ((d - p.mean).Abs() - p.spread) / 32
	p.mean += (d - p.mean) / 32
}

// Limit is the time after which a call counts as stalled.
func (p *Patience) Limit() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(p.Least, 2*p.mean+6*p.spread), 100*p.Least)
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
