package kv

import (
	"slices"
	"sort"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	mostPendingBytes = 64 << 20
	pendingOverhead  = 64 // for each key or range
)

// pending says which keys the entries that are not yet settled have changed, and the last entry that changed each. It has
// deleted keys too, since an answer shows those by leaving them out. It may name too many, and never too few.
//
// The keys are in sorted runs, which never change, so that views share them. Each is over twice as long as the next.
type pending struct {
	unknown uint64 // this entry and those before it may have changed any key
	runs    []run
	ranges  map[span]uint64 // only from Recall
}

type run struct {
	changes []change // one for each key
	last    uint64   // the latest entry among those
	bytes   int
}

type change struct {
	key   string
	entry uint64
}

// add takes ascending keys, and leaves out the changes of one entry and of those before it.
func (r *run) add(c change, settled uint64) {
	if c.entry > settled {
		r.changes, r.last, r.bytes = append(r.changes, c), max(r.last, c.entry), r.bytes+pendingOverhead+len(c.key)
	}
}

func merge(older, newer run, settled uint64) run {
	a, b := older.changes, newer.changes
	both := run{changes: make([]change, 0, len(a)+len(b))}
	for _, c := range b {
		for ; len(a) > 0 && a[0].key <= c.key; a = a[1:] {
			if a[0].key != c.key {
				both.add(a[0], settled)
			}
		}
		both.add(c, settled)
	}
	for _, c := range a {
		both.add(c, settled)
	}
	return both
}

// next gives what is pending after some more events, whose keys ascend. It leaves p as it is, for the readers of an earlier view.
func (p pending) next(settled uint64, events []*event) pending {
	settled = max(settled, p.unknown)
	fresh, bytes := run{changes: make([]change, 0, len(events))}, 0
	for _, e := range events {
		fresh.add(change{e.key, e.entry}, settled)
	}
	runs := slices.DeleteFunc(slices.Clone(p.runs), func(r run) bool { return r.last <= settled })
	for _, r := range runs {
		bytes += r.bytes
	}
	for ; len(runs) > 0; runs = runs[:len(runs)-1] {
		older := runs[len(runs)-1]
		if len(older.changes) > 2*len(fresh.changes) && bytes+fresh.bytes <= mostPendingBytes {
			break
		}
		fresh, bytes = merge(older, fresh, settled), bytes-older.bytes
	}
	if p.runs = append(runs, fresh); fresh.bytes > mostPendingBytes {
		return pending{unknown: p.last(everything)}
	}
	for _, entry := range p.ranges {
		if entry > settled {
			return p
		}
	}
	p.ranges = nil
	return p
}

// last gives the last entry that may have changed a key in the span. It may be a settled one.
func (p pending) last(s span) uint64 {
	last := p.unknown
	for _, r := range slices.Backward(p.runs) {
		i := sort.Search(len(r.changes), func(i int) bool { return r.changes[i].key >= s.from })
		for ; last < r.last && i < len(r.changes) && s.contains(r.changes[i].key); i++ {
			last = max(last, r.changes[i].entry)
		}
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
	recalled, ranges, rangeBytes := pending{}, make(map[span]uint64), 0
	for at < v.Applied.Index {
		entries, err := next(at)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, e := range entries[:min(uint64(len(entries)), v.Applied.Index-at)] {
			joined, err := s.unpack(e)
			if err != nil {
				return err
			}
			commands, err := decode(joined, e.Index)
			if err != nil {
				return err
			}
			var keys []*event
			for _, c := range commands {
				if c.Lease != nil && (c.Lease.Action == Revoke || c.Lease.Action == Expire) { // whose keys are not known any more
					recalled.unknown = e.Index
				}
				eachWrite(c.Txn, func(written span) {
					if written.single() {
						keys = append(keys, &event{key: written.from, entry: e.Index})
					} else {
						ranges[written], rangeBytes = e.Index, rangeBytes+pendingOverhead+len(written.from)+len(written.end)
					}
				})
			}
			if rangeBytes > mostPendingBytes {
				recalled.unknown, ranges, rangeBytes = e.Index, make(map[span]uint64), 0
			}
			slices.SortFunc(keys, func(a, b *event) int { return strings.Compare(a.key, b.key) })
			recalled, at = recalled.next(0, slices.CompactFunc(keys, func(a, b *event) bool { return a.key == b.key })), e.Index
		}
	}
	v.pending, v.pending.ranges = recalled, ranges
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
