package meta

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

func TestAnIdleMemberSoonSaysThatItLagsAndSoonTakesThatBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cut, lags atomic.Bool
		readIndex := func(ctx context.Context) error {
			for pace.Sleep(ctx, 300*time.Millisecond) == nil && cut.Load() {
			}
			return ctx.Err()
		}
		commit := func(context.Context) error {
			t.Error("it writes to the log")
			return nil
		}
		go watchLag(t.Context(), newBarrier(t.Context(), readIndex, commit), &lags)
		for _, want := range []bool{false, true, false} {
			cut.Store(want)
			time.Sleep(lagAfter + 2*etcdport.ProbeEvery)
			for range 100 {
				if lags.Load() != want {
					t.Fatalf("cut off: %v, lags: %v", want, !want)
				}
				time.Sleep(heartbeat)
			}
		}
	})
}
