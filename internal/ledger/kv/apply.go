package kv

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// Result is what became of a command.
type Result struct {
	Txn      *pb.TxnResponse
	Lease    Lease // as a LeaseCommand left it
	Err      error // the command changed nothing
	Revision int64 // of the store after it
}

// batch is the store while commands are applied: a view, and what has changed since.
type batch struct {
	state
	base          *view
	prefetched    prefetched // for the entry that runs
	readInTurn    int        // spans, from Pebble
	written       tree
	events        []event
	leases        leases
	leasesChanged bool
	fault         error // of this ledger's disk, so no result can be trusted
}

func (b *batch) apply(c Command) (result Result) {
	t, first, leases := txn{batch: b, entry: c.entry}, len(b.events), b.leases
	if c.Lease != nil {
		result.Lease = t.changeLease(c.Lease)
	} else {
		result.Txn = t.run(c.Txn)
	}
	if t.err != nil {
		for _, e := range slices.Backward(b.events[first:]) {
			b.written.ReplaceOrInsert(string(e.key), e.before)
		}
		b.events, b.leases = slices.Delete(b.events, first, len(b.events)), leases
		return Result{Err: t.err, Revision: b.Revision}
	}
	for _, e := range b.events[first:] {
		b.Rows += e.after.hash() - e.before.hash()
	}
	b.Revision = t.revision()
	result.Revision = b.Revision
	return result
}

// commit saves a batch, and shows it to readers.
func (s *Store) commit(b *batch) error {
	if b.fault != nil {
		return b.fault
	}
	var unsettled pending
	var noting sync.WaitGroup // which takes as long as saving, and the next batch waits for both
	noting.Go(func() { unsettled = b.base.pending.next(s.settled.Load(), b.events) })
	err := b.save(s.db)
	noting.Wait()
	if err == nil {
		s.publish(b, unsettled)
	}
	return err
}

func (b *batch) save(db *lsm.DB) (err error) {
	to := db.NewBatch()
	defer to.Close()
	var onDisk, stored []byte
	for key, r := range b.written.within(everything) {
		onDisk = append(append(onDisk[:0], keySpace...), key...)
		if r == nil {
			err = errors.Join(err, to.Delete(onDisk, nil))
		} else {
			stored = append(r.appendHead(stored[:0]), r.Value...)
			err = errors.Join(err, to.Set(onDisk, stored, nil))
		}
	}
	if b.leasesChanged {
		err = errors.Join(err, to.Set([]byte(leasesKey), format.Encode(b.leases), nil))
	}
	totals := sums{}
	for _, e := range b.events {
		totals.add(e.before, -1)
		totals.add(e.after, 1)
	}
	if err := errors.Join(err, totals.save(b.base.disk, to), to.Set([]byte(stateKey), format.Encode(b.state), nil)); err != nil {
		return err
	}
	return db.Commit(to, pebble.NoSync)
}

func (s *Store) publish(b *batch, unsettled pending) {
	old := b.base
	v := &view{
		state: b.state, disk: s.db.NewSnapshot(), leases: b.leases, superseded: make(chan struct{}),
		resident: tree{old.resident.Clone()}, residentSpans: old.residentSpans, pending: unsettled,
	}
	v.users.Add(1)
	for _, keys := range v.residentSpans {
		for key, r := range b.written.within(keys) {
			if r == nil {
				v.resident.Delete(key)
			} else {
				v.resident.ReplaceOrInsert(key, r)
			}
		}
	}
	s.mu.Lock()
	s.current = v
	if len(b.events) > 0 {
		s.history.add(newStep(b.events))
	}
	s.mu.Unlock()
	close(old.superseded)
	old.drop()
}
