package kv

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Commands run one after another, but to decode one and to read its rows from an SSD takes ten times as long as to run it. So
// that is done side by side, for the later commands while the earlier run. It reads the view that the batch began with,
// which the batch's own writes hide. See journal/apply-loop.md and journal/ledger-cpu.md.
const (
	partBytes          = 2 << 10 // of an entry's commands, which are prepared together. Nothing runs until the first part is ready
	mostPreparers      = 4       // parts. With more, the first would be ready no sooner than the last
	mostPartsAhead     = 256
	mostPrefetchers    = 32
	spansPerPrefetcher = 16
	// A range's rows are prefetched up to a full pack's references, and any more are read when its turn comes. Beyond each range's
	// first few, the entries of one Apply share so many bytes.
	firstPrefetchedRows, mostPrefetchedRows = 16, 1100
	mostPrefetchedBytes                     = 32 << 20
)

// prefetched has what a view has under some keys, and its first rows in some ranges.
type prefetched struct {
	keys    map[string]*fetch
	ranges  map[span]*fetch
	lookups int // those of them that are not resident
}

type fetch struct {
	span
	row  *row   // of a key
	rows []*row // of a range
	more bool   // the range may go on after those
}

// readers limits the prefetching of one Apply.
type readers struct {
	turns semaphore
	bytes atomic.Int64
}

func (f *fetch) read(v *view, all *readers) (err error) {
	if f.single() {
		f.row, err = v.get(f.from)
		return err
	}
	return v.scan(f.span, func(r *row) bool {
		f.rows = append(f.rows, r)
		f.more = len(f.rows) == mostPrefetchedRows || len(f.rows) >= firstPrefetchedRows && all.bytes.Add(int64(rowOverhead+r.size())) > mostPrefetchedBytes
		return !f.more
	})
}

// prepared is a part of an entry, which may run once wait has returned.
type prepared struct {
	prefetched
	entry    int // its place among those of the Apply
	commands []Command
	err      error
	begun    chan struct{} // closed once it is decoded, and all its reads are under way
	reads    errgroup.Group
}

func (p *prepared) wait() error {
	<-p.begun
	return cmp.Or(p.err, p.reads.Wait())
}

// prepare gives the parts of the entries that follow a view, in their order, and at least one of each. The view is in use until all
// have been waited for.
func (s *Store) prepare(v *view, entries []consensus.Entry) <-chan *prepared {
	ahead := make(chan *prepared, mostPartsAhead)
	go func() {
		defer close(ahead)
		preparers, prefetchers := make(semaphore, mostPreparers), &readers{turns: make(semaphore, mostPrefetchers)}
		previous := v.Applied.Position
		for i, e := range entries {
			var joined []byte
			var err error
			if e.Follows(previous) {
				joined, err = s.unpack(e)
			} else {
				err = fmt.Errorf("it is damaged, or does not follow %v", previous)
			}
			if previous = e.Position; err != nil || len(joined) == 0 {
				p := &prepared{entry: i, err: err, begun: make(chan struct{})}
				close(p.begun)
				ahead <- p
				continue
			}
			for _, part := range split(joined, partBytes) {
				p := &prepared{entry: i, begun: make(chan struct{})}
				preparers.acquire()
				go func() {
					defer preparers.release()
					defer close(p.begun)
					if p.commands, p.err = decode(part, e.Index); p.err == nil {
						p.prefetch(v, prefetchers)
					}
				}()
				ahead <- p
			}
		}
	}()
	return ahead
}

type semaphore chan struct{}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

// prefetch begins to read what the commands may look at. It finds the resident keys too, since a large tree misses the processor's caches.
func (p *prepared) prefetch(v *view, prefetchers *readers) {
	const usualKeys = 8 // of a command
	p.keys, p.ranges = make(map[string]*fetch, usualKeys*len(p.commands)), make(map[span]*fetch)
	var spans []*fetch
	for _, c := range p.commands {
		eachSpan(c.Txn, func(from, end []byte) {
			if len(end) == 0 && p.keys[string(from)] != nil {
				return
			}
			switch s := spanOf(from, end); {
			case s.single() && v.isResident(s):
				r, _ := v.resident.get(s.from)
				p.keys[s.from] = &fetch{row: r}
			case s.single():
				spans = append(spans, &fetch{span: s})
				p.keys[s.from] = spans[len(spans)-1]
			case !v.isResident(s) && p.ranges[s] == nil:
				spans = append(spans, &fetch{span: s})
				p.ranges[s] = spans[len(spans)-1]
			}
		})
	}
	p.lookups = len(spans)
	for some := range slices.Chunk(spans, spansPerPrefetcher) {
		prefetchers.turns.acquire()
		p.reads.Go(func() error {
			defer prefetchers.turns.release()
			for _, f := range some {
				if err := f.read(v, prefetchers); err != nil {
					return err
				}
			}
			return nil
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

func (b *batch) getBase(key []byte) (r *row) {
	if f := b.prefetched.keys[string(key)]; f != nil {
		return f.row
	} else if s := spanOf(key, nil); b.fault == nil {
		b.noteRead(s)
		r, b.fault = b.base.get(s.from)
	}
	return r
}

// scanBase goes on from the last row that was prefetched. The start of a queue that is being pruned lies behind all
// that was deleted from it lately, and Pebble steps over each of those keys.
func (b *batch) scanBase(s span, visit func(*row) bool) {
	if f := b.prefetched.keys[s.from]; f != nil && s.single() {
		if f.row != nil {
			visit(f.row)
		}
		return
	} else if f := b.prefetched.ranges[s]; f != nil {
		if slices.ContainsFunc(f.rows, func(r *row) bool { return !visit(r) }) || !f.more {
			return
		}
		s.from = string(f.rows[len(f.rows)-1].Key) + "\x00"
	}
	if b.fault == nil {
		b.noteRead(s)
		b.fault = b.base.scan(s, visit)
	}
}

func (b *batch) noteRead(s span) {
	if !b.base.isResident(s) {
		b.readInTurn++
	}
}
