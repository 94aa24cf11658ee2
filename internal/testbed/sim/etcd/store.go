package etcd

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// store keeps every version of every key. A version of 0 is a deletion.
type store struct {
	revision int64
	keys     []string // sorted
	versions map[string][]*mvccpb.KeyValue
	log      []*mvccpb.Event
}

func newStore() *store { return &store{revision: 1, versions: map[string][]*mvccpb.KeyValue{}} }

func inRange(key, from, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(key, from)
	}
	return bytes.Compare(key, from) >= 0 && (string(end) == "\x00" || bytes.Compare(key, end) < 0)
}

// at gives the keys of a range as they were at a revision.
func (s *store) at(revision int64, from, end []byte) (kvs []*mvccpb.KeyValue) {
	for _, key := range s.keys[sort.SearchStrings(s.keys, string(from)):] {
		if !inRange([]byte(key), from, end) {
			break
		}
		versions := s.versions[key]
		n := sort.Search(len(versions), func(i int) bool { return versions[i].ModRevision > revision })
		if n > 0 && versions[n-1].Version > 0 {
			kvs = append(kvs, versions[n-1])
		}
	}
	return kvs
}

func (s *store) record(e *mvccpb.Event) {
	key := string(e.Kv.Key)
	if i, known := slices.BinarySearch(s.keys, key); !known {
		s.keys = slices.Insert(s.keys, i, key)
	}
	s.versions[key], s.log = append(s.versions[key], e.Kv), append(s.log, e)
}

// between gives the changes after one revision, up to another.
func (s *store) between(after, upTo int64) []*mvccpb.Event {
	end := func(revision int64) int {
		return sort.Search(len(s.log), func(i int) bool { return s.log[i].Kv.ModRevision > revision })
	}
	return s.log[end(min(after, upTo)):end(upTo)]
}

// until gives the store as it was at a revision.
func (s *store) until(revision int64) *store {
	old := newStore()
	for _, e := range s.between(0, revision) {
		old.record(e)
	}
	old.revision = revision
	return old
}

// txn sees the store as of a revision, which for one that writes must be the latest.
func (s *store) txn(t *pb.TxnRequest, revision int64) *pb.TxnResponse {
	before := len(s.log)
	sees := revision
	if revision == s.revision {
		sees++ // its own changes
	}
	r := s.decide(t, sees)()
	if len(s.log) > before {
		s.revision, revision = sees, sees
	}
	r.Header = &pb.ResponseHeader{Revision: revision}
	for _, op := range r.Responses {
		switch a := op.Response.(type) {
		case *pb.ResponseOp_ResponseRange:
			a.ResponseRange.Header = r.Header
		case *pb.ResponseOp_ResponsePut:
			a.ResponsePut.Header = r.Header
		case *pb.ResponseOp_ResponseDeleteRange:
			a.ResponseDeleteRange.Header = r.Header
		}
	}
	return r
}

// decide makes every comparison, nested ones too, before any change, as etcd does. It gives what then does the rest.
func (s *store) decide(t *pb.TxnRequest, revision int64) func() *pb.TxnResponse {
	r, ops := &pb.TxnResponse{Succeeded: true}, t.Success
	if slices.ContainsFunc(t.Compare, func(c *pb.Compare) bool { return !s.holds(c, revision) }) {
		r.Succeeded, ops = false, t.Failure
	}
	nested := make([]func() *pb.TxnResponse, len(ops))
	for i, op := range ops {
		if inner := op.GetRequestTxn(); inner != nil {
			nested[i] = s.decide(inner, revision)
		}
	}
	return func() *pb.TxnResponse {
		for i, op := range ops {
			out := new(pb.ResponseOp)
			switch q := op.Request.(type) {
			case *pb.RequestOp_RequestRange:
				out.Response = &pb.ResponseOp_ResponseRange{ResponseRange: s.get(q.RequestRange, revision)}
			case *pb.RequestOp_RequestPut:
				out.Response = &pb.ResponseOp_ResponsePut{ResponsePut: s.put(q.RequestPut, revision)}
			case *pb.RequestOp_RequestDeleteRange:
				out.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: s.delete(q.RequestDeleteRange, revision)}
			default:
				out.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: nested[i]()}
			}
			r.Responses = append(r.Responses, out)
		}
		return r
	}
}

func (s *store) holds(c *pb.Compare, revision int64) bool {
	kvs := s.at(revision, c.Key, c.RangeEnd)
	if len(kvs) == 0 {
		if c.Target == pb.Compare_VALUE {
			return false
		}
		kvs = []*mvccpb.KeyValue{{}}
	}
	return !slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		order := [...]int{
			pb.Compare_VERSION: cmp.Compare(kv.Version, c.GetVersion()),
			pb.Compare_CREATE:  cmp.Compare(kv.CreateRevision, c.GetCreateRevision()),
			pb.Compare_MOD:     cmp.Compare(kv.ModRevision, c.GetModRevision()),
			pb.Compare_VALUE:   bytes.Compare(kv.Value, c.GetValue()),
			pb.Compare_LEASE:   cmp.Compare(kv.Lease, c.GetLease()),
		}[c.Target]
		return ![...]bool{
			pb.Compare_EQUAL: order == 0, pb.Compare_NOT_EQUAL: order != 0, pb.Compare_LESS: order < 0, pb.Compare_GREATER: order > 0,
		}[c.Result]
	})
}

func (s *store) get(q *pb.RangeRequest, revision int64) *pb.RangeResponse {
	if q.SortTarget != pb.RangeRequest_KEY {
		panic("the simulated etcd sorts by key only")
	}
	kvs := s.at(cmp.Or(q.Revision, revision), q.Key, q.RangeEnd)
	r := &pb.RangeResponse{Count: int64(len(kvs))}
	outside := func(n, least, most int64) bool { return n < least || most > 0 && n > most }
	kvs = slices.DeleteFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		return q.CountOnly || outside(kv.ModRevision, q.MinModRevision, q.MaxModRevision) ||
			outside(kv.CreateRevision, q.MinCreateRevision, q.MaxCreateRevision)
	})
	if q.SortOrder == pb.RangeRequest_DESCEND {
		slices.Reverse(kvs)
	}
	if r.More = q.Limit > 0 && int64(len(kvs)) > q.Limit; r.More {
		kvs = kvs[:q.Limit]
	}
	for i, kv := range kvs {
		if q.KeysOnly {
			kvs[i] = &mvccpb.KeyValue{
				Key: kv.Key, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Lease: kv.Lease,
			}
		}
	}
	r.Kvs = kvs
	return r
}

func (s *store) put(q *pb.PutRequest, revision int64) *pb.PutResponse {
	r := new(pb.PutResponse)
	e := &mvccpb.Event{Kv: &mvccpb.KeyValue{
		Key: q.Key, Value: q.Value, Lease: q.Lease, CreateRevision: revision, ModRevision: revision, Version: 1,
	}}
	for _, old := range s.at(revision, q.Key, nil) {
		e.PrevKv, e.Kv.CreateRevision, e.Kv.Version = old, old.CreateRevision, old.Version+1
		if q.IgnoreValue {
			e.Kv.Value = old.Value
		}
		if q.IgnoreLease {
			e.Kv.Lease = old.Lease
		}
		if q.PrevKv {
			r.PrevKv = old
		}
	}
	s.record(e)
	return r
}

func (s *store) delete(q *pb.DeleteRangeRequest, revision int64) *pb.DeleteRangeResponse {
	gone := s.at(revision, q.Key, q.RangeEnd)
	for _, old := range gone {
		s.record(&mvccpb.Event{Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: old.Key, ModRevision: revision}, PrevKv: old})
	}
	r := &pb.DeleteRangeResponse{Deleted: int64(len(gone))}
	if q.PrevKv {
		r.PrevKvs = gone
	}
	return r
}
