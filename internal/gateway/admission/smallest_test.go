package admission

import (
	"context"
	"testing"
	"time"
)

func TestALongLineRefusesTheSmallestWritesOnlyBeyondTheFloor(t *testing.T) {
	for bytes, want := range map[int64]int{4 << 10: floor, 1 << 20: leastLine} {
		inWorld(t, func(w *world) {
			for waiting := 0; waiting <= want; waiting++ {
				w.overloadedAt = time.Time{}
				ticket, _ := w.Enter(context.Background(), Request{Allowance: time.Minute, Bytes: bytes})
				defer ticket.Leave()
				ctx, watch, cancel := ticket.Watch(context.Background(), time.Minute)
				defer cancel()
				defer watch.Stop()
				w.overloadedAt, lineOf(w.writes, watch.kind(), time.Minute).longAt = time.Now(), time.Now()
				if JoinWrites(ctx); (ctx.Err() != nil) != (waiting >= want) {
					t.Errorf("behind %d, a write of %d bytes gets %v", waiting, bytes, ctx.Err())
				}
			}
		})
	}
}
