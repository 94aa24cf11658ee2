package queue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeferredTurnKeepsAThirtiethOfADiskThatClientsFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		shares := run(q, time.Minute, append(clients(q, 2, disk.takes(sliceTime)), func(ctx context.Context) {
			turn, err := q.Take(ctx, Priority{Class: Upkeep})
			for turn.Defer(); err == nil; {
				err = turn.Slice(SliceBytes, disk.takes(sliceTime))
			}
		})...)
		if shares[Upkeep] < 0.025 || shares[Upkeep] > 0.04 {
			t.Errorf("the shares are %.3f", shares)
		}
	})
}
