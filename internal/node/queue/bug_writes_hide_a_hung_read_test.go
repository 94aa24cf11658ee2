package queue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestADiskThatStillWritesHidesNoHungRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		stalled := longestStall(q, func(ctx context.Context) {
			_ = q.Do(ctx, Client, 1, func() error { <-ctx.Done(); return nil })
		}, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				_ = q.Write(ctx, 1<<20, func() error { return q.Step(0, disk.takes(time.Second/10)) })
			}
		})
		if stalled < 15*time.Second {
			t.Errorf("after 30 s the disk has stalled for %v", stalled)
		}
	})
}
