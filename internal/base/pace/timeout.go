package pace

import (
	"context"
	"time"
)

// WithRunningLimit is context.WithTimeout by a clock that stops when this process does. A process that was
// paused or starved has learned nothing about the peer that it was waiting for.
func WithRunningLimit(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return WithPatience(ctx, func() time.Duration { return limit })
}

// WithPatience is WithRunningLimit for a limit that may change during the wait.
func WithPatience(ctx context.Context, limit func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	tick := limit()/16 + 1
	go func() {
		for waited := tick; Sleep(ctx, tick) == nil; waited += tick {
			if waited >= limit() {
				cancel(context.DeadlineExceeded)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
