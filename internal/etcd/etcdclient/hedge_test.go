package etcdclient

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

func TestALookupThatIsOverdueIsAnsweredByAnotherLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, members := laggingRouter(t, 3, true)
		members[0].readLag.Store(int64(time.Minute))
		for name, c := range map[string]struct {
			request *pb.RangeRequest
			hedged  bool
		}{
			"lookup":  {&pb.RangeRequest{Key: []byte("a")}, true},
			"listing": {&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}, false},
		} {
			began := time.Now()
			answer := must(pb.NewKVClient(r).Range(t.Context(), c.request))
			if took := time.Since(began); took < time.Second/4 != c.hedged || answer.Count != 1 {
				t.Errorf("a %s gave %v after %v", name, answer, took)
			}
		}
	})
}

func TestOnlyOneLedgerIsAskedToMendTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, members := laggingRouter(t, 2, true)
		members[0].readLag.Store(int64(time.Minute))
		must(pb.NewKVClient(r).Range(access.AsMending(t.Context()), &pb.RangeRequest{Key: []byte("a")}))
		if members[1].reads.Load() > 0 {
			t.Error("the other was asked too")
		}
	})
}

func TestHedgesAddATenthToTheLookupsAtMost(t *testing.T) {
	const lookups, burst = 5000, 500
	synctest.Test(t, func(t *testing.T) {
		r, members := laggingRouter(t, 2, true)
		for i := range members {
			members[i].readLag.Store(int64(time.Second))
		}
		var wg sync.WaitGroup
		for range lookups {
			wg.Go(func() { must(pb.NewKVClient(r).Range(t.Context(), &pb.RangeRequest{})) })
		}
		wg.Wait()
		if hedges := members[1].reads.Load(); hedges == 0 || hedges > burst+lookups/10 {
			t.Errorf("%d lookups were hedged %d times", lookups, hedges)
		}
	})
}
