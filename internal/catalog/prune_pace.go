package catalog

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// Pruning sends its writes by the clock, and not as earlier ones are answered. So it is as fast on busy ledgers as on idle ones, and
// no client's change waits behind a burst of it. See journal/pruning-by-the-clock.md.
const (
	pruneWriteEvery = 4 * time.Millisecond // the target's load takes a fifth of those writes
	pruneBurst      = 8                    // makes up for late timers
	mostPruneWrites = 128                  // that await answers, which slows it only once a write takes over half a second
	rowsPerDelete   = 500                  // which hold every ledger up for about as long as a write of single rows does

	prunePage    = 8000 // rows in one read
	pagesPerStep = 8    // whose few writes in a row are thus shared by 20 s of the target's load
)

// pruning is one call of Prune in one group.
type pruning struct {
	*group
	pace *rate.Limiter // of all the groups, which are in the same ledgers
}

func newPrunePace() *rate.Limiter { return rate.NewLimiter(rate.Every(pruneWriteEvery), pruneBurst) }

// readPages reads the first rows of a span, in some pages, and other spans with the first page. It gives that first read. The rows are of
// its revision or of later ones.
func (p pruning) readPages(ctx context.Context, pages int, s span, others ...span) (first snapshot, rows []*keyValue, more bool, err error) {
	s.limit = prunePage
	if first, err = p.read(ctx, local, append([]span{s}, others...)...); err != nil {
		return first, nil, false, err
	}
	for seen := first; ; {
		rows, more, pages = append(rows, seen.all(0)...), seen.more(0), pages-1
		if !more || pages == 0 {
			return first, rows, more, nil
		}
		s.from = after(string(rows[len(rows)-1].Key))
		if seen, err = p.readSince(access.Unarchived(ctx), first.revision, s); err != nil {
			return first, nil, false, err
		}
	}
}

// rangesOver gives spans that have some ascending rows, and none that lie between two runs of those. A span begins at a row, since
// the ledgers would step over all that was lately deleted before it.
func rangesOver(runs ...[]*keyValue) (spans []span) {
	for _, run := range runs {
		for rows := range slices.Chunk(run, rowsPerDelete) {
			spans = append(spans, span{from: string(rows[0].Key), to: after(string(rows[len(rows)-1].Key))})
		}
	}
	return spans
}

func deleteRange(s span) clientv3.Op { return clientv3.OpDelete(s.from, clientv3.WithRange(s.to)) }

// pacedWrites are some writes of pruning that do not depend on each other. The first error ends them all.
type pacedWrites struct {
	pruning
	all       *errgroup.Group
	contested atomic.Bool
}

func (p pruning) newWrites(ctx context.Context) (*pacedWrites, context.Context) {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(mostPruneWrites)
	return &pacedWrites{pruning: p, all: all}, ctx
}

// start returns once a write has had its turn. prepare gives its transaction, which may turn out to be empty.
func (w *pacedWrites) start(ctx context.Context, prepare func() (txn, error)) {
	unpaced := w.pace.Wait(ctx)
	w.all.Go(func() error {
		if unpaced != nil {
			return unpaced
		}
		t, err := prepare()
		if err != nil || len(t.then) == 0 {
			return err
		}
		r, err := w.write(ctx, t)
		if err == nil && !r.Succeeded {
			w.contested.Store(true)
		}
		return err
	})
}

func (w *pacedWrites) add(ctx context.Context, t txn) {
	w.start(ctx, func() (txn, error) { return t, nil })
}

// wait says whether the conditions of all of them held.
func (w *pacedWrites) wait() (done bool, _ error) {
	err := w.all.Wait()
	return err == nil && !w.contested.Load(), err
}
