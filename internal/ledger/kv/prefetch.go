package kv

import (
	"fmt"
	"runtime"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Commands run one after another, but to unpack one and to read its rows from an SSD takes ten times as long as to run it. So
// that is done side by side, for the later entries while the earlier run. It reads the view that the batch began with,
// which the batch's own writes hide. See journal/apply-loop.md.
const (
	mostPrefetchers    = 32
	spansPerPrefetcher = 16
	mostPrefetchedRows = 16 // in one span. Any more are read when its turn comes
)

// prepared is an entry that is ready to run, once done is closed.
type prepared struct {
	done     chan struct{}
	commands []Command
	rows     map[span][]*row // the view's first in each
	err      error
}

// prepare begins on the entries that follow a view, in their order. The view is in use until wait has returned.
func (s *Store) prepare(v *view, entries []consensus.Entry) (all []prepared, wait func()) {
	all = make([]prepared, len(entries))
	for i := range all {
		all[i].done = make(chan struct{})
	}
	var feeder sync.WaitGroup
	feeder.Go(func() {
		var preparers errgroup.Group
		defer preparers.Wait()
		preparers.SetLimit(max(mostPrefetchers, runtime.GOMAXPROCS(0)))
		prefetchers := make(chan struct{}, mostPrefetchers)
		position := v.Applied.Position
		for i, e := range entries {
			p, previous := &all[i], position
			position = e.Position
			preparers.Go(func() error {
				defer close(p.done)
				if !e.Follows(previous) {
					p.err = fmt.Errorf("%v is damaged, or does not follow %v", e.Position, previous)
				} else if p.commands, p.err = s.unpack(e); p.err != nil {
					p.err = fmt.Errorf("%v: %w", e.Position, p.err)
				} else {
					p.rows, p.err = v.prefetch(p.commands, prefetchers)
				}
				return nil
			})
		}
	})
	return all, feeder.Wait
}

// prefetch reads what commands may look at. Each of its goroutines holds a place in the channel.
func (v *view) prefetch(commands []Command, places chan struct{}) (map[span][]*row, error) {
	var spans []span
	rows := make(map[span][]*row, 8*len(commands))
	for _, c := range commands {
		eachSpan(c.Txn, func(from, end []byte) {
			if _, listed := rows[span{string(from), string(end)}]; listed {
				return
			}
			if s := spanOf(from, end); !v.isResident(s) {
				spans, rows[s] = append(spans, s), nil
			}
		})
	}
	found := make([][]*row, len(spans))
	var prefetchers errgroup.Group
	for first := 0; first < len(spans); first += spansPerPrefetcher {
		places <- struct{}{}
		prefetchers.Go(func() (err error) {
			defer func() { <-places }()
			for i := first; i < min(first+spansPerPrefetcher, len(spans)) && err == nil; i++ {
				err = v.scan(spans[i], func(r *row) bool {
					found[i] = append(found[i], r)
					return len(found[i]) < mostPrefetchedRows
				})
			}
			return err
		})
	}
	err := prefetchers.Wait()
	for i, s := range spans {
		if len(found[i]) > 0 {
			rows[s] = found[i]
		}
	}
	return rows, err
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
	rows, prefetched := b.prefetched[span{from: key}]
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
	rows, prefetched := b.prefetched[s]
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
