package kv

import (
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// Commands run one after another, and a read from an SSD takes ten times as long as the rest of one. So all that they
// may look at is read first, side by side.
const (
	mostPrefetchers    = 32
	spansPerPrefetcher = 16 // at least
	mostPrefetchedRows = 16 // in one span. A larger one is read when its turn comes
)

func (b *batch) prefetch(commands []Command) {
	var spans []span
	for _, c := range commands {
		eachSpan(c.Txn, func(from, end []byte) {
			if !b.base.isResident(spanOf(from, end)) {
				spans = append(spans, spanOf(from, end))
			}
		})
	}
	// Neighbours share blocks, so one prefetcher should have them all.
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.end, b.end)) })
	spans = slices.Compact(spans)

	found := make([][]*row, len(spans))
	share := max(spansPerPrefetcher, len(spans)/mostPrefetchers+1)
	var prefetchers errgroup.Group
	for first := 0; first < len(spans); first += share {
		prefetchers.Go(func() (err error) {
			for i := first; i < min(first+share, len(spans)) && err == nil; i++ {
				err = b.base.scan(spans[i], func(r *row) bool {
					found[i] = append(found[i], r)
					return len(found[i]) <= mostPrefetchedRows
				})
			}
			return err
		})
	}
	b.fault = prefetchers.Wait()
	b.prefetched = make(map[span][]*row, len(spans))
	for i, s := range spans {
		if len(found[i]) <= mostPrefetchedRows {
			b.prefetched[s] = found[i]
		}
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
	rows, prefetched := b.prefetched[span{from: key}]
	if len(rows) > 0 {
		return rows[0]
	}
	if !prefetched && b.fault == nil {
		r, b.fault = b.base.get(key)
	}
	return r
}

func (b *batch) scanBase(s span, visit func(*row) bool) {
	rows, prefetched := b.prefetched[s]
	if !prefetched && b.fault == nil {
		b.fault = b.base.scan(s, visit)
	}
	for _, r := range rows {
		if !visit(r) {
			return
		}
	}
}
