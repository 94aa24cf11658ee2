package kv

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

// Read answers a transaction that writes nothing, from what has been applied so far.
func (s *Store) Read(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	answer, _, err := s.Show(request)
	return answer, err
}

// Show is Read, and also gives the last entry that the answer may show the effect of, or zero if that one is settled. But for
// the revision in its header, the answer is what the store would have given after that entry.
func (s *Store) Show(request *pb.TxnRequest) (_ *pb.TxnResponse, shows uint64, _ error) {
	if Classify(request) == Writes {
		return nil, 0, ErrUnsupported
	}
	v, err := s.acquire()
	if err != nil {
		return nil, 0, err
	}
	defer s.release(v)
	t := txn{batch: &batch{base: v, state: v.state}, past: s}
	answer := t.run(request)
	if err := cmp.Or(t.fault, t.err); err != nil {
		return nil, 0, err
	} else if t.shows <= s.settled.Load() {
		return answer, 0, nil
	}
	return answer, t.shows, nil
}

// charge counts a row against the transaction's limits, and says whether it may go on.
func (t *txn) charge(r *row) bool {
	t.visitedKeys, t.visitedBytes = t.visitedKeys+1, t.visitedBytes+r.size()
	if t.visitedKeys > ledgerapi.MostVisitedKeys || t.visitedBytes > ledgerapi.MostVisitedBytes {
		t.fail(ledgerapi.ErrTooBroad)
	}
	return t.err == nil
}

// get is scan for one key, which is most of what a commit does.
func (t *txn) get(key []byte) *row {
	if t.past != nil {
		t.consult(spanOf(key, nil))
	}
	var r *row
	if i, written := t.last[string(key)]; written {
		r = t.events[i].after
	} else {
		r = t.getBase(key)
	}
	if r == nil || !t.charge(r) {
		return nil
	}
	return r
}

// scan visits a span's rows in order.
func (t *txn) scan(s span, overlay overlay, visit func(*row) bool) {
	more, visited := t.err == nil, s
	emit := func(r *row) bool {
		if more && r != nil && !(t.charge(r) && visit(r)) {
			more, visited.end = false, string(r.Key)+"\x00"
		}
		return more
	}
	keys, rows := overlay.collect(s)
	if hidden := s.single() && len(keys) > 0; more && !hidden {
		t.scanBase(s, func(r *row) bool {
			replaced := false
			for len(keys) > 0 && keys[0] <= string(r.Key) {
				replaced = keys[0] == string(r.Key)
				emit(rows[0])
				keys, rows = keys[1:], rows[1:]
			}
			return more && (replaced || emit(r))
		})
	}
	for _, r := range rows {
		emit(r)
	}
	t.consult(visited)
}

func (t *txn) holds(c *pb.Compare) bool {
	if len(c.RangeEnd) == 0 {
		return compare(c, t.get(c.Key).keyValue())
	}
	all, empty := true, true
	t.scan(spanOf(c.Key, c.RangeEnd), t.batch, func(r *row) bool {
		all, empty = compare(c, r.keyValue()), false
		return all
	})
	if empty {
		return compare(c, nil)
	}
	return all
}

// compare takes nil for an absent key, whose numbers are all zero and which has no value to compare.
func compare(c *pb.Compare, kv *mvccpb.KeyValue) bool {
	if kv == nil && c.Target == pb.Compare_VALUE {
		return false
	}
	var order int
	switch c.Target {
	case pb.Compare_VERSION:
		order = cmp.Compare(kv.GetVersion(), c.GetVersion())
	case pb.Compare_CREATE:
		order = cmp.Compare(kv.GetCreateRevision(), c.GetCreateRevision())
	case pb.Compare_MOD:
		order = cmp.Compare(kv.GetModRevision(), c.GetModRevision())
	case pb.Compare_VALUE:
		order = bytes.Compare(kv.GetValue(), c.GetValue())
	case pb.Compare_LEASE:
		order = cmp.Compare(kv.GetLease(), c.GetLease())
	}
	switch c.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return order != 0
}

// overlayAt gives the rows that differed from the view's at a revision. Zero stands for now.
func (t *txn) overlayAt(revision int64, s span) overlay {
	switch {
	case revision <= 0:
		return t.batch
	case t.past == nil:
		t.fail(ErrPastInWrite)
	case revision > t.Revision:
		t.fail(rpctypes.ErrGRPCFutureRev)
	default:
		rows, err := t.past.asOf(revision, s, t.base)
		t.fail(err)
		return rows
	}
	return tree{}
}

func (t *txn) read(q *pb.RangeRequest) *pb.RangeResponse {
	t.fail(checkRange(q))
	if hasForm(q) {
		return t.readInForm(q)
	}
	answer, keys := &pb.RangeResponse{Header: t.header}, spanOf(q.Key, q.RangeEnd)
	t.scan(keys, t.overlayAt(q.Revision, keys), func(r *row) bool {
		answer.Count++
		switch {
		case q.CountOnly:
		case q.Limit > 0 && answer.Count > q.Limit:
			answer.More = true
		case q.KeysOnly:
			answer.Kvs = append(answer.Kvs, &mvccpb.KeyValue{
				Key: r.Key, CreateRevision: r.CreateRevision, ModRevision: r.ModRevision, Version: r.Version,
			})
		default:
			answer.Kvs = append(answer.Kvs, r.keyValue())
		}
		return !answer.More || answer.Count < countAtLeast
	})
	return answer
}
