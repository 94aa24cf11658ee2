package undelete

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// delaying delivers reads, and hands writes to hold.
type delaying struct {
	pb.KVClient
	hold func(*pb.TxnRequest)
}

func (d delaying) Txn(ctx context.Context, q *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	if !slices.ContainsFunc(q.Success, func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }) {
		return d.KVClient.Txn(ctx, q, options...)
	}
	d.hold(proto.CloneOf(q))
	return nil, errors.New("no answer")
}

func TestADeleteThatWasGivenUpDoesNotOutlastARunWithNothingToDo(t *testing.T) {
	ledger := ledgertest.Start(t)
	f, direct := startOn(t, ledger), pb.NewKVClient(ledger.ActiveConnection())
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Enabled))
	f.put("k", "wanted", then)

	asked, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var first sync.Once
	var held *pb.TxnRequest
	slow := delaying{direct, func(q *pb.TxnRequest) { first.Do(func() { held = q; giveUp() }) }}
	gateway := catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(slow, ledger, ""), Lease: ledger}})
	gateway.SetPatience(patience)
	if err := gateway.Delete(asked, bucket, "k", catalog.Condition{}); err == nil || held == nil {
		t.Fatalf("the delete was not left open: %v", err)
	}

	f.must((&Job{Bucket: bucket, AsOf: then}).Run(t.Context(), f.Catalog))
	_, err := direct.Txn(t.Context(), held)
	f.must(err)
	f.has("k")
}
