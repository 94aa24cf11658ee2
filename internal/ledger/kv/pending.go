package kv

import (
	"strings"

	"github.com/RaduBerinde/btreemap"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	mostPendingBytes = 64 << 20
	pendingOverhead  = 64 // for each key or range
)

// pending says which keys the entries that are not yet settled have changed, and the last entry that changed each. It has
// deleted keys too, since an answer shows those by leaving them out. It may name too many, and never too few.
type pending struct {
	settled uint64 // this entry and those before it are left out
	unknown uint64 // this entry and those before it may have changed any key
	keys    *btreemap.BTreeMap[string, uint64]
	ranges  map[span]uint64 // only from Recall, so later views share it
	bytes   int
	kept    int // its bytes when it was last rid of the settled keys
}

func newPending(settled, unknown uint64) pending {
	return pending{settled: settled, unknown: unknown, keys: btreemap.New[string, uint64](8, strings.Compare), ranges: map[span]uint64{}}
}

// add takes entries in any order.
func (p *pending) add(s span, entry uint64) {
	if entry <= max(p.settled, p.unknown) {
		return
	}
	earlier := p.ranges[s]
	if s.single() {
		if _, earlier, _ = p.keys.ReplaceOrInsert(s.from, entry); earlier > entry {
			p.keys.ReplaceOrInsert(s.from, earlier)
		}
	} else {
		p.ranges[s] = max(earlier, entry)
	}
	if earlier == 0 {
		p.bytes += pendingOverhead + len(s.from) + len(s.end)
	}
	if p.bytes > mostPendingBytes {
		*p = newPending(p.settled, p.last(everything))
	}
}

// next gives what is pending after some more events. It leaves p as it is, for the readers of an earlier view.
//
// Dropping the settled keys means copying all the others. So that waits until their bytes have doubled, or room is short.
func (p pending) next(settled uint64, events []event) pending {
	next := p
	if settled == p.settled || p.bytes < min(2*p.kept, mostPendingBytes/2) {
		next.keys = p.keys.Clone()
	} else {
		next = newPending(settled, p.unknown)
		for key, entry := range p.keys.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
			next.add(span{from: key}, entry)
		}
		for s, entry := range p.ranges {
			next.add(s, entry)
		}
		next.kept = next.bytes
	}
	for _, e := range events {
		next.add(span{from: string(e.key)}, e.entry)
	}
	return next
}

// last gives the last entry that may have changed a key in the span. It may be a settled one.
func (p pending) last(s span) uint64 {
	last := p.unknown
	for _, entry := range p.keys.Ascend(btreemap.GE(s.from), s.upper()) {
		last = max(last, entry)
	}
	for changed, entry := range p.ranges {
		if changed.contains(s.from) || s.contains(changed.from) {
			last = max(last, entry)
		}
	}
	return last
}

// consult notes that a read's answer depends on which keys a span has, and on their values.
func (t *txn) consult(s span) {
	if t.past != nil {
		t.shows = max(t.shows, t.base.pending.last(s))
	}
}

// Settle says that Read need no longer report an entry, or any before it. It must not run beside Apply.
func (s *Store) Settle(entry uint64) { s.settled.Store(max(s.settled.Load(), entry)) }

// Recall tells a store that has just been opened what its entries after the settled ones did. Until then, any of those may
// have changed any key. The outcomes of their conditions were not kept, so all that they could have written counts.
// next gives the entries after an index, or none if that is too dear.
func (s *Store) Recall(next func(after uint64) ([]consensus.Entry, error)) error {
	v := s.latest()
	at := s.settled.Load()
	recalled := newPending(at, 0)
	for at < v.Applied.Index {
		entries, err := next(at)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, e := range entries[:min(uint64(len(entries)), v.Applied.Index-at)] {
			commands, err := s.unpack(e)
			if err != nil {
				return err
			}
			for _, c := range commands {
				if c.Lease != nil && (c.Lease.Action == Revoke || c.Lease.Action == Expire) { // whose keys are not known any more
					recalled.unknown = e.Index
				}
				eachWrite(c.Txn, func(written span) { recalled.add(written, e.Index) })
			}
			at = e.Index
		}
	}
	v.pending = recalled
	return nil
}

func eachWrite(request *pb.TxnRequest, visit func(span)) {
	for _, succeeded := range []bool{true, false} {
		for _, op := range branch(request, succeeded) {
			switch op := op.GetRequest().(type) {
			case *pb.RequestOp_RequestPut:
				visit(spanOf(op.RequestPut.GetKey(), nil))
			case *pb.RequestOp_RequestDeleteRange:
				visit(spanOf(op.RequestDeleteRange.GetKey(), op.RequestDeleteRange.GetRangeEnd()))
			case *pb.RequestOp_RequestTxn:
				eachWrite(op.RequestTxn, visit)
			}
		}
	}
}
