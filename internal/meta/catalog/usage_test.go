package catalog

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// No write has reached a gateway for an hour, and then several come together.
func TestAQuotaIsNotJudgedByAnOldFigure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var used, delay atomic.Int64
		member := network{deliver: func(*call) (*pb.TxnResponse, error) {
			time.Sleep(time.Duration(delay.Load()))
			found := &pb.RangeResponse{Kvs: []*keyValue{{Value: []byte(encode(usageRecord{Bytes: used.Load()}))}}}
			return &pb.TxnResponse{
				Header: new(pb.ResponseHeader), Succeeded: true,
				Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}}},
			}, nil
		}}
		c := New([]*clientv3.Client{{KV: clientv3.NewKVFromKVClient(member, nil)}})
		for _, step := range []struct {
			used  int64
			delay time.Duration
			want  error
		}{
			{1000, 0, ErrQuota}, {0, time.Millisecond, nil}, {1000, time.Millisecond, ErrQuota}, {0, 2 * peekFor, nil},
		} {
			used.Store(step.used)
			delay.Store(int64(step.delay))
			var all sync.WaitGroup
			for range 10 {
				all.Go(func() {
					if err := c.Fits(ctx, bucket, 1000, 1); !errors.Is(err, step.want) {
						t.Errorf("%+v: got %v", step, err)
					}
				})
			}
			all.Wait()
			time.Sleep(time.Hour)
		}
	})
}

// This site's member has not heard that the bucket was emptied.
func TestOnlyAQuorumSaysThatABucketIsFull(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	setUsage := func(bytes int64) {
		w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(usageSpace+bucket, encode(usageRecord{Bytes: bytes}))}))
	}
	setUsage(1000)
	full, err := w.home().read(ctx, linearizable, one("any"))
	w.must(err)
	setUsage(0)
	behind := w.gateway(func(c *call) (*pb.TxnResponse, error) { return c.sendAt(full.revision) })
	w.must(behind.Fits(ctx, bucket, 1000, 1))
	cut := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if !c.local() {
			return nil, errLost
		}
		return c.sendAt(full.revision)
	}).waiting(time.Second)
	w.want(cut.Fits(ctx, bucket, 1000, 1), ErrUnavailable)
}
