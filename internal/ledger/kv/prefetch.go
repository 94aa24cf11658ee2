package kv

import (
	"cmp"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Commands run one after another, but to unpack one and to read its rows from an SSD takes ten times as long as to run it. So
// that is done side by side, for the later entries while the earlier run. It reads the view that the batch began with,
// which the batch's own writes hide. See journal/apply-loop.md.
const (
	mostPreparers      = 4 // entries. With more, the first would be ready no sooner than the last
	mostPrefetchers    = 32
	spansPerPrefetcher = 16
	mostPrefetchedRows = 16 // in one span. Any more are read when its turn comes
)

// prefetched has a view's first rows in some spans.
type prefetched struct {
	places map[span]int // in rows
	rows   [][]*row
}

func (p prefetched) in(s span) (_ []*row, found bool) {
	if i, found := p.places[s]; found {
		return p.rows[i], true
	}
	return nil, false
}

// prepared is an entry that may run once wait has returned.
type prepared struct {
	prefetched
	commands []Command
	err      error
	begun    chan struct{} // closed once it is unpacked, and all its reads are under way
	reads    errgroup.Group
}

func (p *prepared) wait() error {
	<-p.begun
	return cmp.Or(p.err, p.reads.Wait())
}

// prepare begins on the entries that follow a view, in their order. The view is in use until all have been waited for.
func (s *Store) prepare(v *view, entries []consensus.Entry) []prepared {
	all := make([]prepared, len(entries))
	for i := range all {
		all[i].begun = make(chan struct{})
	}
	go func() {
		preparers, prefetchers := make(semaphore, mostPreparers), make(semaphore, mostPrefetchers)
		position := v.Applied.Position
		for i, e := range entries {
			p, previous := &all[i], position
			position = e.Position
			preparers.acquire()
			go func() {
				defer preparers.release()
				defer close(p.begun)
				if !e.Follows(previous) {
					p.err = fmt.Errorf("%v is damaged, or does not follow %v", e.Position, previous)
				} else if p.commands, p.err = s.unpack(e); p.err != nil {
					p.err = fmt.Errorf("%v: %w", e.Position, p.err)
				} else {
					p.prefetch(v, prefetchers)
				}
			}()
		}
	}()
	return all
}

type semaphore chan struct{}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

// prefetch begins to read what the commands may look at.
func (p *prepared) prefetch(v *view, prefetchers semaphore) {
	var spans []span
	p.places = make(map[span]int)
	for _, c := range p.commands {
		eachSpan(c.Txn, func(from, end []byte) {
			s := spanOf(from, end)
			if _, listed := p.places[s]; !listed && !v.isResident(s) {
				p.places[s], spans = len(spans), append(spans, s)
			}
		})
	}
	p.rows = make([][]*row, len(spans))
	for first := 0; first < len(spans); first += spansPerPrefetcher {
		prefetchers.acquire()
		p.reads.Go(func() (err error) {
			defer prefetchers.release()
			for i := first; i < min(first+spansPerPrefetcher, len(spans)) && err == nil; i++ {
				err = v.scan(spans[i], func(r *row) bool {
					p.rows[i] = append(p.rows[i], r)
					return len(p.rows[i]) < mostPrefetchedRows
				})
			}
			return err
		})
	}
}

// eachSpan visits the keys of a transaction's conditions, those that it reads if they hold, and those that it may write.
// What it reads if they fail is left out: nearly every change has such reads, and hardly any needs them.
func eachSpan(request *pb.TxnRequest, visit func(from, end []byte)) {
	for _, c := range request.GetCompare() {
		visit(c.Key, c.RangeEnd)
	}
	for _, succeeded := range []bool{true, false} {
		for _, op := range branch(request, succeeded) {
			switch op := op.GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				if succeeded {
					visit(op.RequestRange.GetKey(), op.RequestRange.GetRangeEnd())
				}
			case *pb.RequestOp_RequestPut:
				visit(op.RequestPut.GetKey(), nil)
			case *pb.RequestOp_RequestDeleteRange:
				visit(op.RequestDeleteRange.GetKey(), op.RequestDeleteRange.GetRangeEnd())
			case *pb.RequestOp_RequestTxn:
				eachSpan(op.RequestTxn, visit)
			}
		}
	}
}

func (b *batch) getBase(key string) (r *row) {
	rows, prefetched := b.prefetched.in(span{from: key})
	if len(rows) > 0 {
		return rows[0]
	}
	if !prefetched && b.fault == nil {
		b.noteRead(span{from: key})
		r, b.fault = b.base.get(key)
	}
	return r
}

// scanBase goes on from the last row that was prefetched. The start of a queue that is being pruned lies behind all
// that was deleted from it lately, and Pebble steps over each of those keys.
func (b *batch) scanBase(s span, visit func(*row) bool) {
	rows, prefetched := b.prefetched.in(s)
	for _, r := range rows {
		if !visit(r) {
			return
		}
	}
	if len(rows) == mostPrefetchedRows {
		s.from, prefetched = string(rows[len(rows)-1].Key)+"\x00", false
	}
	if !prefetched && b.fault == nil {
		b.noteRead(s)
		b.fault = b.base.scan(s, visit)
	}
}

func (b *batch) noteRead(s span) {
	if !b.base.isResident(s) {
		b.readInTurn++
	}
}
