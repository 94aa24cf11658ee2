package catalog

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

// No write has reached a gateway for an hour, and then several come together.
func TestAQuotaIsNotJudgedByAnOldFigure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var used, delay atomic.Int64
		ledger := network{deliver: func(c *call) (*pb.TxnResponse, error) {
			r := &pb.TxnResponse{Header: new(pb.ResponseHeader), Succeeded: true}
			for _, op := range c.Success {
				found := new(pb.RangeResponse)
				if IsObject(op.GetRequestRange().Key) {
					time.Sleep(time.Duration(delay.Load()))
					found.Kvs = []*keyValue{{Value: binary.AppendUvarint([]byte{1}, uint64(used.Load()))}} // the total of one object
				}
				r.Responses = append(r.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}})
			}
			return r, nil
		}}
		c := New([]*clientv3.Client{{KV: ledgerapi.NewKV(ledger, nil, "")}})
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
