package kv

import (
	"bytes"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

// A read may ask for a range in another form, by a field that etcd's RangeRequest lacks. Such a range is counted only as
// far as it is answered. None may be logged.
const (
	// It ends early, with More, once it is this large.
	mostPageEntries = 10_000
	mostPageBytes   = 16 << 20
)

func pageSize(limit int64) int {
	if limit <= 0 {
		return mostPageEntries
	}
	return int(min(limit, mostPageEntries))
}

func hasForm(q *pb.RangeRequest) bool { return len(q.ProtoReflect().GetUnknown()) > 0 }

// readInForm is read for a range that hasForm.
func (t *txn) readInForm(q *pb.RangeRequest) *pb.RangeResponse {
	answer, size := &pb.RangeResponse{Header: t.header}, 0
	add := func(found *mvccpb.KeyValue) bool {
		answer.More = len(answer.Kvs) == pageSize(q.Limit) || size >= mostPageBytes
		if !answer.More {
			answer.Kvs, answer.Count, size = append(answer.Kvs, found), answer.Count+1, size+len(found.Key)+len(found.Value)
		}
		return !answer.More
	}
	field, content := ledgerapi.ExtraOf(q)
	in := numbers{rest: content}
	switch after := in.next(); {
	case t.past == nil || q.KeysOnly || q.CountOnly:
		t.fail(ErrUnsupported)
	case field == ledgerapi.TotalsField && q.Revision <= 0:
		if len(q.RangeEnd) == 0 { // an account begins each of its keys
			t.consult(under(string(q.Key)))
		} else {
			t.consult(spanOf(q.Key, q.RangeEnd))
		}
		t.fail(t.base.walk(totalSpace, spanOf(q.Key, q.RangeEnd), func(account, stored []byte) (bool, error) {
			total := &row{}
			total.Key, total.Value = bytes.Clone(account), bytes.Clone(stored)
			return t.charge(total) && add(total.keyValue()), nil
		}))
	case field == ledgerapi.FoldField && !in.malformed:
		t.fold(q, int(min(after, math.MaxInt32)), in.rest, add)
	default:
		t.fail(ErrUnsupported)
	}
	return answer
}

func (t *txn) fold(q *pb.RangeRequest, after int, delimiter []byte, add func(*mvccpb.KeyValue) bool) {
	keys := spanOf(q.Key, q.RangeEnd)
	overlay := t.overlayAt(q.Revision, keys)
	for more := true; more; {
		rest := keys
		more = false
		t.scan(rest, overlay, func(r *row) bool {
			if !add(r.keyValue()) {
				return false
			}
			i := bytes.Index(r.Key[min(after, len(r.Key)):], delimiter)
			if i < 0 || len(delimiter) == 0 {
				return true
			}
			keys.from = under(string(r.Key[:after+i+len(delimiter)])).end
			more = keys.from != endless && rest.contains(keys.from)
			return false
		})
	}
}
