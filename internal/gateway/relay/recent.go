package relay

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	forwardLimit = 10 * time.Minute // a small budget makes for a long queue
	keptOverhead = 200
)

// recentPieces holds on to the repair pieces that last came into this site. If their target restarts or is
// replaced before it has installed them, or their batch has to wait for a helper or a new leader, they need not cross again.
//
// Far more may have been asked for than fits, since batches queue for the links. So a piece takes room only once it has come, and
// one that nobody waits for any more is still fetched only if it could be kept. A worker keeps the stripes that it has whole,
// so the pieces of the others get a second chance.
type recentPieces struct {
	mu          sync.Mutex
	pieces      map[uint64]*recentPiece      // by the hash of one cut
	order       []*recentPiece               // those that have come
	unfinished  map[stripe.ID][]*recentPiece // those that came after an asker was last given their stripe's end
	fetches     []*fetching
	size, limit int
	askedAt     time.Time // for any piece
}

type recentPiece struct {
	hash           uint64
	stripe         stripe.ID
	secondChance   bool
	size           int
	arrived        chan struct{}
	rows, manifest []byte            // nil if it did not come
	giver          []topology.SiteID // of the manifest, if a relay has said. Any relay's piece serves for another's
}

// fetching is a question to another site that is under way.
type fetching struct {
	began time.Time // of its batch, by which the other site gives it its turn on the link
	size  int
}

func newRecentPieces(limit int) *recentPieces {
	return &recentPieces{pieces: make(map[uint64]*recentPiece), unfinished: make(map[stripe.ID][]*recentPiece), limit: limit}
}

type fetcher func(context.Context, *protocol.SumRequest) (*protocol.Pieces, error)

func rowsOf(q *protocol.SumRequest) int {
	source, err := code.ParseSource(q.Source)
	if err != nil {
		return 0
	}
	return source.Rows()
}

func answerBytes(q *protocol.SumRequest) int { return rowsOf(q) * q.Batch.RowBytes() }

// through answers q from what is kept or on its way, and fetches the rest.
func (k *recentPieces) through(ctx context.Context, q *protocol.SumRequest, fetch fetcher) (*protocol.Pieces, error) {
	entries, fresh := k.claim(q)
	answer := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Source)}
	if len(fresh) > 0 {
		if err := k.fill(ctx, q, fetch, entries, fresh, answer); err != nil {
			return nil, err
		}
		if len(answer.Failed)+len(answer.Stalled) > 0 {
			return answer, nil
		}
	}
	for i, e := range entries {
		select {
		case <-e.arrived:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if e.rows == nil && !slices.Contains(fresh, i) {
			return fetch(ctx, q) // the fetch that this waited for failed
		}
		answer.Chunks = append(answer.Chunks, e.rows)
		if q.Batch.Manifests {
			answer.Manifests, answer.Givers = append(answer.Manifests, e.manifest), append(answer.Givers, e.giver...)
		}
	}
	if ctx.Err() == nil {
		k.given(q.Batch.Cuts)
	}
	return answer, nil
}

func (k *recentPieces) given(cuts []protocol.Cut) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, cut := range cuts {
		if cut.Offset+cut.Length == cut.PartSize {
			for _, e := range k.unfinished[cut.Stripe] {
				e.secondChance = false
			}
			delete(k.unfinished, cut.Stripe)
		}
	}
}

// claim gives an entry for each cut, and says which are new and so the caller's to fill.
func (k *recentPieces) claim(q *protocol.SumRequest) (entries []*recentPiece, fresh []int) {
	rows := rowsOf(q)
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, cut := range q.Batch.Cuts {
		one := protocol.Batch{Volume: q.Batch.Volume, Cuts: []protocol.Cut{cut}}
		hash := one.RequestHash(q.Source)
		if q.Batch.Manifests {
			hash = ^hash
		}
		e := k.pieces[hash]
		if e == nil || q.Batch.Check {
			e = &recentPiece{hash: hash, stripe: cut.Stripe, size: rows*int(cut.Length) + keptOverhead, arrived: make(chan struct{})}
			k.pieces[hash] = e
			fresh = append(fresh, i)
		}
		entries = append(entries, e)
	}
	k.askedAt = time.Now()
	return entries, fresh
}

// expire frees the memory when repair is over. It is not while a batch may still be on a slow link, and then wait for a
// helper to come back or to die.
func (k *recentPieces) expire(deadAfter time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.askedAt) > forwardLimit+deadAfter+time.Minute {
		k.trim(0)
	}
}

func (k *recentPieces) trim(limit int) {
	for k.size > limit {
		e := k.order[0]
		k.order[0], k.order = nil, k.order[1:]
		if e.secondChance {
			k.order, e.secondChance = append(k.order, e), false
			continue
		}
		k.forget(e)
		k.size -= e.size
		delete(k.unfinished, e.stripe)
	}
}

func (k *recentPieces) forget(e *recentPiece) {
	if k.pieces[e.hash] == e {
		delete(k.pieces, e.hash)
	}
}

// outlasting gives the context for a fetch, which outlasts the asker's if the fetch is among the next to be answered. Those may be
// on the link already, and have half of the room. The rest would only push out the pieces that have been paid for.
func (k *recentPieces) outlasting(asker context.Context, f *fetching) (_ context.Context, done func()) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(asker), forwardLimit)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.fetches = append(k.fetches, f)
	stop := context.AfterFunc(asker, func() {
		if k.dueBy(f) > k.limit/2 {
			cancel()
		}
	})
	return ctx, func() {
		stop()
		cancel()
		k.mu.Lock()
		defer k.mu.Unlock()
		k.fetches = slices.DeleteFunc(k.fetches, func(other *fetching) bool { return other == f })
	}
}

// dueBy is the bytes that will have come when a fetch ends.
func (k *recentPieces) dueBy(f *fetching) (bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	place := slices.Index(k.fetches, f)
	for i, other := range k.fetches {
		if other.began.Before(f.began) || other.began.Equal(f.began) && i <= place {
			bytes += other.size
		}
	}
	return bytes
}

// fill fetches the fresh cuts. It notes in answer what did not come.
func (k *recentPieces) fill(
	ctx context.Context, q *protocol.SumRequest, fetch fetcher, entries []*recentPiece, fresh []int, answer *protocol.Pieces,
) error {
	defer func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, i := range fresh {
			if e := entries[i]; e.rows == nil {
				k.forget(e)
			} else {
				k.order, k.size = append(k.order, e), k.size+e.size
				k.unfinished[e.stripe], e.secondChance = append(k.unfinished[e.stripe], e), true
			}
			close(entries[i].arrived)
		}
		k.trim(k.limit)
	}()
	// In the order of the sites' lists, so that they can be named briefly. Each helper sorts them for its own disk.
	slices.SortFunc(fresh, func(a, b int) int { return q.Batch.Cuts[a].Stripe.Compare(q.Batch.Cuts[b].Stripe) })
	rest := *q
	rest.Batch.Cuts = nil
	for _, i := range fresh {
		rest.Batch.Cuts = append(rest.Batch.Cuts, q.Batch.Cuts[i])
	}
	ctx, done := k.outlasting(ctx, &fetching{time.Now().Add(-q.Batch.Age), answerBytes(&rest)})
	defer done()
	pieces, err := fetch(ctx, &rest)
	if err != nil {
		return err
	}
	defer pieces.Release()
	byCut, err := pieces.Split(&rest.Batch, q.Source, rowsOf(q))
	if err != nil {
		return err
	}
	answer.Failed, answer.Stalled = pieces.Failed, pieces.Stalled
	if len(answer.Failed)+len(answer.Stalled) > 0 {
		return nil
	}
	for _, l := range pieces.Lacks {
		answer.Lacks = append(answer.Lacks, protocol.Lack{Cut: fresh[l.Cut], Position: l.Position})
	}
	for at, i := range fresh {
		entries[i].rows = bytes.Clone(byCut[at])
		if q.Batch.Manifests {
			entries[i].manifest = pieces.Manifests[at]
		}
		if at < len(pieces.Givers) {
			entries[i].giver = pieces.Givers[at : at+1]
		}
	}
	return nil
}
