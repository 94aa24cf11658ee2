package kv

import (
	"errors"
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
	writes
	base          *view
	prefetched    prefetched // for the entry that runs
	readInTurn    int        // spans, from Pebble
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
		b.undo(first)
		b.leases = leases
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
	next, latest := &view{state: b.state, leases: b.leases, residentSpans: b.base.residentSpans, superseded: make(chan struct{})}, b.latest()
	var recent *step
	var noting sync.WaitGroup // which takes nearly as long as saving, and the next batch waits for both
	noting.Go(func() {
		next.pending, next.resident = b.base.pending.next(s.settled.Load(), latest), b.base.residentAfter(latest)
		recent = newStep(b.events)
	})
	err := b.save(s.db, latest)
	noting.Wait()
	if err == nil {
		s.publish(b.base, next, recent)
	}
	return err
}

func (b *batch) save(db *lsm.DB, latest []*event) (err error) {
	to := db.NewBatch()
	defer to.Close()
	var onDisk, stored []byte
	for _, e := range latest {
		onDisk = append(append(onDisk[:0], keySpace...), e.key...)
		if r := e.after; r == nil {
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

func (s *Store) publish(old, v *view, recent *step) {
	v.disk = s.db.NewSnapshot()
	v.users.Add(1)
	s.mu.Lock()
	s.current = v
	if len(recent.events) > 0 {
		s.history.add(recent)
	}
	s.mu.Unlock()
	close(old.superseded)
	old.drop()
}
