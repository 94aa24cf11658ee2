package catalog

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

// delayed answers its nth call after the nth delay.
type delayed struct {
	pb.KVClient
	delays [mostCopies]time.Duration
	calls  atomic.Int32
}

func (d *delayed) Txn(ctx context.Context, _ *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{}, pace.Sleep(ctx, d.delays[d.calls.Add(1)-1])
}

func TestALateWriteIsCopiedAndStillAwaited(t *testing.T) {
	const never, slow = time.Hour, patience - time.Second
	for name, c := range map[string]struct {
		op     clientv3.Op
		delays [mostCopies]time.Duration
		calls  int32
		err    error
	}{
		"a prompt write":   {clientv3.OpPut("k", ""), [...]time.Duration{0, 0, 0}, 1, nil},
		"a slow group":     {clientv3.OpPut("k", ""), [...]time.Duration{slow, slow, slow}, 3, nil},
		"two lost writes":  {clientv3.OpPut("k", ""), [...]time.Duration{never, never, 0}, 3, nil},
		"a silent group":   {clientv3.OpPut("k", ""), [...]time.Duration{never, never, never}, 3, ErrUnavailable},
		"a read goes once": {clientv3.OpGet("k"), [...]time.Duration{slow, 0, 0}, 1, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			etcd := &delayed{delays: c.delays}
			g := &group{kv: clientv3.NewKVFromKVClient(etcd, nil), patience: patience}
			_, lost, err := g.repeat(t.Context(), txn{then: []clientv3.Op{c.op}})
			if calls := etcd.calls.Load(); !errors.Is(err, c.err) || calls != c.calls || lost != (calls > 1) {
				t.Errorf("%s: %d calls, lost %v, error %v", name, calls, lost, err)
			}
		})
	}
}
