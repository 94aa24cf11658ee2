package relay

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	forwardLimit = 10 * time.Minute // a small budget makes for a long queue
	keptOverhead = 200
)

// recentPieces holds on to the repair pieces that last came into this site. If their target restarts or is
// replaced before it has installed them, or their batch has to wait for a helper, they need not cross again.
type recentPieces struct {
	mu          sync.Mutex
	pieces      map[uint64]*recentPiece // by the hash of one cut
	order       []*recentPiece
	size, limit int
	askedAt     time.Time // for any piece
}

type recentPiece struct {
	hash           uint64
	size           int
	arrived        chan struct{}
	rows, manifest []byte            // nil if it did not come
	giver          []topology.SiteID // of the manifest, if a relay has said. Any relay's piece serves for another's
}

func newRecentPieces(limit int) *recentPieces {
	return &recentPieces{pieces: make(map[uint64]*recentPiece), limit: limit}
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
	return answer, nil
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
			e = &recentPiece{hash: hash, size: rows*int(cut.Length) + keptOverhead, arrived: make(chan struct{})}
			k.pieces[hash], k.order, k.size = e, append(k.order, e), k.size+e.size
			fresh = append(fresh, i)
		}
		entries = append(entries, e)
	}
	k.askedAt = time.Now()
	k.trim(k.limit)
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
		k.forget(k.order[0])
		k.size -= k.order[0].size
		k.order[0], k.order = nil, k.order[1:]
	}
}

func (k *recentPieces) forget(e *recentPiece) {
	if k.pieces[e.hash] == e {
		delete(k.pieces, e.hash)
	}
}

// fill fetches the fresh cuts, and goes on if the asker dies. It notes in answer what did not come.
func (k *recentPieces) fill(
	ctx context.Context, q *protocol.SumRequest, fetch fetcher, entries []*recentPiece, fresh []int, answer *protocol.Pieces,
) error {
	defer func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, i := range fresh {
			if entries[i].rows == nil {
				k.forget(entries[i])
			}
			close(entries[i].arrived)
		}
	}()
	// In the order of the sites' lists, so that they can be named briefly. Each helper sorts them for its own disk.
	slices.SortFunc(fresh, func(a, b int) int { return q.Batch.Cuts[a].Stripe.Compare(q.Batch.Cuts[b].Stripe) })
	rest := *q
	rest.Batch.Cuts = nil
	for _, i := range fresh {
		rest.Batch.Cuts = append(rest.Batch.Cuts, q.Batch.Cuts[i])
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forwardLimit)
	defer cancel()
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
