package ledgertest

import (
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// Op wraps a request for a transaction.
func Op(request any) *pb.RequestOp {
	switch q := request.(type) {
	case *pb.RangeRequest:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: q}}
	case *pb.PutRequest:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: q}}
	case *pb.DeleteRangeRequest:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: q}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request.(*pb.TxnRequest)}}
}

// Txn is a transaction with no conditions.
func Txn(requests ...any) *pb.TxnRequest {
	t := new(pb.TxnRequest)
	for _, q := range requests {
		t.Success = append(t.Success, Op(q))
	}
	return t
}

// Put is a plain request.
func Put(key, value string) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: []byte(value)}
}

// Requests makes random requests for a few keys, so that they often meet.
type Requests struct {
	*rand.Rand
	Revision int64 // about that of the store
	Past     bool  // ranges may name an earlier revision
}

func (r Requests) oneIn(n int) bool { return r.IntN(n) == 0 }

// Key has one or two bytes, among them the least and the greatest.
func (r Requests) Key() (key []byte) {
	for range 1 + r.IntN(2) {
		key = append(key, "\x00ab\xff"[r.IntN(4)])
	}
	return key
}

// End is that of a range, or nil for one key.
func (r Requests) End() []byte { return [][]byte{nil, nil, r.Key(), r.Key(), {0}}[r.IntN(5)] }

func (r Requests) lease() int64 { return 1 + r.Int64N(3) }

// Command is mostly a transaction. It may be invalid.
func (r Requests) Command() kv.Command {
	if !r.oneIn(12) {
		return kv.Command{Txn: r.txn(2)}
	}
	action := []kv.LeaseAction{kv.Grant, kv.Grant, kv.Grant, kv.Renew, kv.Revoke, kv.Expire}[r.IntN(6)]
	return kv.Command{Lease: &kv.LeaseCommand{Action: action, ID: r.lease(), Seconds: 1e6, Term: r.Uint64N(2)}}
}

func (r Requests) txn(depth int) *pb.TxnRequest {
	t := new(pb.TxnRequest)
	for range r.IntN(3) {
		t.Compare = append(t.Compare, r.compare())
	}
	for range r.IntN(4) {
		t.Success = append(t.Success, r.op(depth))
	}
	for range r.IntN(3) {
		t.Failure = append(t.Failure, r.op(depth))
	}
	return t
}

func (r Requests) compare() *pb.Compare {
	c := &pb.Compare{Key: r.Key(), RangeEnd: r.End(), Target: pb.Compare_CompareTarget(r.IntN(5)), Result: pb.Compare_CompareResult(r.IntN(4))}
	switch recent := max(r.Revision-r.Int64N(8), 0) * r.Int64N(2); c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: r.Int64N(3)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: recent}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: recent}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: r.Int64N(3)}
	default:
		c.TargetUnion = &pb.Compare_Value{Value: r.Key()[1:]}
	}
	return c
}

func (r Requests) op(depth int) *pb.RequestOp {
	switch kind := r.IntN(12); {
	case kind < 6:
		return Op(r.put())
	case kind == 6:
		return Op(&pb.DeleteRangeRequest{Key: r.Key(), RangeEnd: r.End(), PrevKv: r.oneIn(2)})
	case kind == 7 && depth > 0:
		return Op(r.txn(depth - 1))
	}
	return Op(r.Range())
}

func (r Requests) put() *pb.PutRequest {
	q := &pb.PutRequest{Key: r.Key(), PrevKv: r.oneIn(2), IgnoreValue: r.oneIn(16), IgnoreLease: r.oneIn(16)}
	if !q.IgnoreValue {
		q.Value = r.Key()[1:]
	}
	if !q.IgnoreLease && r.oneIn(6) {
		q.Lease = r.lease()
	}
	if r.oneIn(2) {
		ledgerapi.Weigh(q, ledgerapi.Weight{Account: 1 + r.IntN(len(q.Key)), Amount: r.Uint64N(1000)})
	}
	return q
}

// Range is a read.
func (r Requests) Range() *pb.RangeRequest {
	q := &pb.RangeRequest{
		Key: r.Key(), RangeEnd: r.End(), Limit: r.Int64N(4), CountOnly: r.oneIn(8), KeysOnly: r.oneIn(8), Serializable: r.oneIn(2),
	}
	if r.Past && r.oneIn(2) {
		q.Revision = max(1, r.Revision+1-r.Int64N(40))
	}
	return q
}
