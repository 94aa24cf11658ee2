package etcdclient

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

func TestLedgersThatOrderNothingHaveStalledAndBusyOnesHaveNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, members := laggingRouter(t, 1, true)
		var stalls atomic.Int32
		(&Conn{router: r}).OnStall(func(time.Duration) { stalls.Add(1) })
		read := func() { must(pb.NewKVClient(r).Range(t.Context(), &pb.RangeRequest{})) }

		var reads sync.WaitGroup
		for lag := time.Duration(0); lag < 3*leastStall; lag += etcdport.ElectionTimeout / 20 {
			members[0].lag.Store(int64(lag))
			reads.Go(read)
			time.Sleep(etcdport.ElectionTimeout / 10)
		}
		reads.Wait()
		members[0].lag.Store(0)
		time.Sleep(time.Minute)
		if read(); stalls.Load() > 0 {
			t.Fatal("a growing queue, or a minute without calls, was taken for a stall")
		}

		members[0].lag.Store(int64(etcdport.ElectionTimeout))
		reads.Go(func() {
			if read(); stalls.Load() != 1 {
				t.Errorf("a read that waited for an election ended after %d stalls", stalls.Load())
			}
		})
		time.Sleep(etcdport.ElectionTimeout - time.Millisecond)
		members[0].lag.Store(0)
		read() // a young call is the first to be answered
		reads.Wait()
	})
}
