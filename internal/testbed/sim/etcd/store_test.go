package etcd

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
)

// requests draws transactions on a few keys.
type requests struct {
	*rand.Rand
	revision int64
}

func (r requests) key() []byte { return []byte{'a' + byte(r.IntN(8))} }
func (r requests) coin() bool  { return r.IntN(2) == 0 }

func (r requests) end() []byte { return [][]byte{nil, nil, r.key(), {0}}[r.IntN(4)] }

func (r requests) compare() *pb.Compare {
	c := &pb.Compare{Key: r.key(), RangeEnd: r.end(), Target: pb.Compare_CompareTarget(r.IntN(4)), Result: pb.Compare_CompareResult(r.IntN(4))}
	switch recent := max(r.revision-r.Int64N(8), 0) * r.Int64N(2); c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: r.Int64N(3)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: recent}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: recent}
	default:
		c.TargetUnion = &pb.Compare_Value{Value: r.key()}
	}
	return c
}

func (r requests) op(depth int) *pb.RequestOp {
	switch kind := r.IntN(8); {
	case kind < 3:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: r.key(), Value: r.key(), PrevKv: r.coin()}}}
	case kind == 3:
		return deleteOp(&pb.DeleteRangeRequest{Key: r.key(), RangeEnd: r.end(), PrevKv: r.coin()})
	case kind == 4 && depth > 0:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: r.txn(depth - 1)}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
		Key: r.key(), RangeEnd: r.end(), Limit: r.Int64N(4), Revision: r.Int64N(r.revision+1) * r.Int64N(2), CountOnly: r.IntN(8) == 0,
		MinModRevision: r.Int64N(r.revision) * r.Int64N(2), SortOrder: pb.RangeRequest_SortOrder(r.IntN(3)),
	}}}
}

func (r requests) txn(depth int) *pb.TxnRequest {
	t := new(pb.TxnRequest)
	for range r.IntN(3) {
		t.Compare = append(t.Compare, r.compare())
	}
	for range 1 + r.IntN(2) {
		t.Success, t.Failure = append(t.Success, r.op(depth)), append(t.Failure, r.op(depth))
	}
	return t
}

func withoutHeaders(r *pb.TxnResponse) *pb.TxnResponse {
	r.Header = nil
	for _, op := range r.Responses {
		switch a := op.Response.(type) {
		case *pb.ResponseOp_ResponseRange:
			a.ResponseRange.Header = nil
		case *pb.ResponseOp_ResponsePut:
			a.ResponsePut.Header = nil
		case *pb.ResponseOp_ResponseDeleteRange:
			a.ResponseDeleteRange.Header = nil
		case *pb.ResponseOp_ResponseTxn:
			withoutHeaders(a.ResponseTxn)
		}
	}
	return r
}

func TestTheStoreAnswersAsEtcdDoes(t *testing.T) {
	etcd, s, random := pb.NewKVClient(etcdtest.Start(t).ActiveConnection()), newStore(), rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		q := requests{random, s.revision}.txn(1)
		want, err := etcd.Txn(t.Context(), q)
		if err != nil {
			continue // it writes a key twice
		}
		got := s.txn(q, s.revision)
		if got.Header.Revision != want.Header.Revision || !proto.Equal(withoutHeaders(got), withoutHeaders(want)) {
			t.Fatalf("%v\ngives\n%v\nwant\n%v", q, got, want)
		}
	}
	if s.revision < 500 {
		t.Errorf("only %d transactions changed anything", s.revision)
	}
}
