package meta

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// Each member decides a transaction by its own copy of the records that it compares. One that read a flipped bit would
// take the other branch, and go on answering from a history of its own. A client's checksum comes too late for that.

// carefulStore is etcd's store as requests see it. A record's revisions come from the index in memory, never from the
// file. A value cannot be had elsewhere, so one that is compared and fails its checksum makes the member a suspect.
// Range, which the scrub uses, still gives what the file holds.
type carefulStore struct {
	mvcc.WatchableKV
	suspicion *suspicion

	reads  sync.RWMutex
	closed bool
}

// whileOpen is the way for every read of the file from outside etcd, which closes it under the ports when it stops or
// learns of its own removal. A read would panic then, with a lock held for which other reads, and so the stop, wait for ever.
func whileOpen[T any](store mvcc.KV, read func() (T, error)) (none T, _ error) {
	s := store.(*carefulStore)
	s.reads.RLock()
	defer s.reads.RUnlock()
	if s.closed {
		return none, rpctypes.ErrGRPCStopped
	}
	return read()
}

func (s *carefulStore) Close() error {
	s.reads.Lock()
	s.closed = true
	s.reads.Unlock()
	return s.WatchableKV.Close()
}

// maxSuspicions bounds the queue. Rot is found by the first, so only values that every member has wrong can fill it.
const maxSuspicions = 256

// suspicion is the records on which the member may have acted alone. It answers no client until they are settled.
type suspicion struct {
	records chan stretch
	open    atomic.Int32 // those in the queue, and the one that is being settled
}

func newSuspicion() *suspicion { return &suspicion{records: make(chan stretch, maxSuspicions)} }

func (s *suspicion) raise(key []byte, revision int64) {
	s.open.Add(1)
	select {
	case s.records <- stretch{From: key, To: append(slices.Clip(key), 0), Revision: revision}:
	default:
		s.open.Add(-1)
	}
}

// takeCare gives a carefulStore to a server that has not started. etcd has no hook for that, so two private fields are set.
func takeCare(server *etcdserver.EtcdServer, s *suspicion) {
	set := func(name string, value any) {
		field := reflect.ValueOf(server).Elem().FieldByName(name)
		reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(value))
	}
	set("kv", &carefulStore{WatchableKV: server.KV(), suspicion: s})
	set("uberApply", server.NewUberApplier())
}

func (s *carefulStore) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	read := carefulRead{TxnRead: s.WatchableKV.Read(mode, trace)}
	if mode == mvcc.SharedBufReadTxMode { // which is how etcd reads the comparisons of a transaction that writes
		read.suspicion = s.suspicion
	}
	return read
}

func (s *carefulStore) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	return carefulWrite{s.WatchableKV.Write(trace)}
}

type carefulRead struct {
	mvcc.TxnRead
	suspicion *suspicion // nil if the client will check the values
}

func (t carefulRead) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	r, err := rangeByIndex(ctx, t.TxnRead, key, end, o)
	if err != nil || t.suspicion == nil || o.FastKeysOnly {
		return r, err
	}
	for _, kv := range r.KVs {
		if !etcdport.ChecksumHolds(kv.Key, kv.Value) {
			t.suspicion.raise(kv.Key, t.Rev())
		}
	}
	return r, nil
}

type carefulWrite struct{ mvcc.TxnWrite }

func (t carefulWrite) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return rangeByIndex(ctx, t.TxnWrite, key, end, o)
}

// rangeByIndex takes only the values and leases from the file. view must be a transaction, so that both reads see one revision.
func rangeByIndex(ctx context.Context, view mvcc.ReadView, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	stored, err := view.Range(ctx, key, end, o)
	if err != nil || o.FastKeysOnly || len(stored.KVs) == 0 {
		return stored, err
	}
	indexed, err := view.Range(ctx, key, end, mvcc.RangeOptions{Rev: o.Rev, Limit: int64(len(stored.KVs)), FastKeysOnly: true})
	if err != nil {
		return nil, err
	} else if len(indexed.KVs) != len(stored.KVs) {
		return nil, errors.New("etcd's index has changed within a transaction")
	}
	for i, kv := range stored.KVs {
		known := indexed.KVs[i]
		kv.Key, kv.CreateRevision, kv.ModRevision, kv.Version = known.Key, known.CreateRevision, known.ModRevision, known.Version
	}
	return stored, nil
}
