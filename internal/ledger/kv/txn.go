package kv

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// txn is one command while it runs.
type txn struct {
	*batch
	past   *Store // nil in Apply, since ledgers remember different stretches of the past
	header *pb.ResponseHeader
	entry  uint64 // that it is of, in Apply
	shows  uint64 // in Show
	wrote  bool
	err    error // the first. From then on every range looks empty, and all that was written is undone

	visitedKeys, visitedBytes int
}

func (t *txn) fail(err error) {
	if t.err == nil {
		t.err = err
	}
}

// revision is the store's, once this transaction has ended.
func (t *txn) revision() int64 {
	if t.wrote {
		return t.Revision + 1
	}
	return t.Revision
}

func (t *txn) run(request *pb.TxnRequest) *pb.TxnResponse {
	t.header = new(pb.ResponseHeader)
	answer := t.decide(request)
	t.execute(request, answer)
	t.header.Revision = t.revision()
	return answer
}

func branch(request *pb.TxnRequest, succeeded bool) []*pb.RequestOp {
	if succeeded {
		return request.GetSuccess()
	}
	return request.GetFailure()
}

// decide gives an answer with only the outcomes filled in. As in etcd, even nested conditions come before any write.
func (t *txn) decide(request *pb.TxnRequest) *pb.TxnResponse {
	failed := slices.ContainsFunc(request.GetCompare(), func(c *pb.Compare) bool { return !t.holds(c) })
	ops := branch(request, !failed)
	answer := &pb.TxnResponse{Header: t.header, Succeeded: !failed, Responses: make([]*pb.ResponseOp, len(ops))}
	for i, op := range ops {
		answer.Responses[i] = new(pb.ResponseOp)
		if nested := op.GetRequestTxn(); nested != nil {
			answer.Responses[i].Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: t.decide(nested)}
		}
	}
	return answer
}

func (t *txn) execute(request *pb.TxnRequest, answer *pb.TxnResponse) {
	for i, op := range branch(request, answer.Succeeded) {
		switch out := answer.Responses[i]; {
		case op.GetRequestRange() != nil:
			out.Response = &pb.ResponseOp_ResponseRange{ResponseRange: t.read(op.GetRequestRange())}
		case op.GetRequestPut() != nil:
			out.Response = &pb.ResponseOp_ResponsePut{ResponsePut: t.put(op.GetRequestPut())}
		case op.GetRequestDeleteRange() != nil:
			out.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: t.delete(op.GetRequestDeleteRange())}
		case op.GetRequestTxn() != nil:
			t.execute(op.GetRequestTxn(), out.GetResponseTxn())
		default:
			t.fail(ErrUnsupported)
		}
	}
}

func (t *txn) put(q *pb.PutRequest) *pb.PutResponse {
	weight, err := weightOf(q)
	t.fail(err)
	before, after := t.get(q.Key), &row{weight: weight}
	after.Key, after.Value, after.Lease = q.Key, q.Value, q.Lease
	after.CreateRevision, after.ModRevision, after.Version = t.Revision+1, t.Revision+1, 1
	if q.Lease != 0 {
		t.attach(q.Lease, q.Key)
	}
	if before != nil {
		after.CreateRevision, after.Version = before.CreateRevision, before.Version+1
		if q.IgnoreValue {
			after.Value, after.weight = before.Value, before.weight
		}
		if q.IgnoreLease {
			after.Lease = before.Lease
		}
	} else if q.IgnoreValue || q.IgnoreLease {
		t.fail(rpctypes.ErrGRPCKeyNotFound)
	}
	t.write(q.Key, before, after)
	answer := &pb.PutResponse{Header: t.header}
	if q.PrevKv {
		answer.PrevKv = before.keyValue()
	}
	return answer
}

func (t *txn) delete(q *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	var doomed []*row
	if len(q.RangeEnd) > 0 {
		t.scan(spanOf(q.Key, q.RangeEnd), t.batch, func(r *row) bool {
			doomed = append(doomed, r)
			return true
		})
	} else if r := t.get(q.Key); r != nil {
		doomed = []*row{r}
	}
	answer := &pb.DeleteRangeResponse{Header: t.header, Deleted: int64(len(doomed))}
	for _, r := range doomed {
		t.write(r.Key, r, nil)
		if q.PrevKv {
			answer.PrevKvs = append(answer.PrevKvs, r.keyValue())
		}
	}
	return answer
}

func (t *txn) write(key []byte, before, after *row) {
	if t.err == nil {
		t.add(event{key: string(key), entry: t.entry, revision: t.Revision + 1, before: before, after: after})
		t.wrote = true
	}
}
