package pace

import (
	"context"
	"time"
)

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
