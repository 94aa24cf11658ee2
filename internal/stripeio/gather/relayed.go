package gather

import (
	"context"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// RunVia is Run for a repair that has some of its fragments made in another site: see code.Relay. Whatever the relay
// does not deliver, for any reason, is fetched as Run would. So a relay can cost time, but its trouble is never blamed on a helper.
func (g *Gatherer) RunVia(ctx context.Context, t Task, via code.Via) Result {
	r, all := g.start(t)
	source := t.Volume.Code().Copies(via.Carried)
	calls := r.inMessages(all.cuts, source.Rows())
	answers := make([]*protocol.Pieces, len(calls))
	var wg sync.WaitGroup
	for i, cuts := range calls {
		wg.Go(func() { answers[i] = r.askRelay(ctx, via, source, cuts) })
	}
	wg.Wait()

	relayed, direct := group{have: []*code.Source{source}, slack: make([]code.Slack, 1)}, group{}
	for _, cut := range all.cuts {
		if r.rows[cut] != nil {
			relayed.cuts = append(relayed.cuts, cut)
		} else {
			direct.cuts = append(direct.cuts, cut)
		}
	}
	r.run(ctx, relayed)
	for _, pieces := range answers {
		if pieces != nil {
			pieces.Release()
		}
	}
	if err := r.sample(ctx, direct); err != nil {
		for _, cut := range direct.cuts {
			r.result.Errs[cut] = err
		}
		return r.result
	}
	r.run(ctx, direct)
	return r.result
}

// sample makes a byte of each row of one cut that the relay has left out, and fails if too few helpers answer. The others would send
// their pieces for nothing, since the next try goes to the relay, which has them already.
func (r *run) sample(ctx context.Context, g group) error {
	if len(g.cuts) == 0 {
		return nil
	}
	t, cut := r.Task, r.Batch.Cuts[g.cuts[0]]
	t.Out = [][]byte{make([]byte, len(r.Out[g.cuts[0]])/int(cut.Length))}
	cut.Length = 1
	t.Batch.Cuts, t.Batch.Manifests = []protocol.Cut{cut}, false
	trial, all := r.start(t)
	trial.lost, trial.cause = r.lost, r.cause
	trial.run(ctx, all)
	r.Unusable, r.Down, r.Slow, r.cause = trial.Unusable, trial.Down, trial.Slow, trial.cause
	r.result.Troubled = r.result.Troubled.Union(trial.result.Troubled)
	if !trial.result.Lacks[0].Empty() { // which says nothing of the other cuts
		return nil
	}
	return trial.result.Errs[0]
}

// inMessages divides cuts so that this many rows of each share fit in one answer.
func (r *run) inMessages(cuts []int, rows int) (shares [][]int) {
	size := protocol.MaxPieceBytes
	for _, cut := range cuts {
		more := rows * int(r.Batch.Cuts[cut].Length)
		if size += more; size > protocol.MaxPieceBytes {
			shares, size = append(shares, nil), more
		}
		shares[len(shares)-1] = append(shares[len(shares)-1], cut)
	}
	return shares
}

// askRelay puts the rows that come in hand. They lie in the answer, which is nil if there is none.
func (r *run) askRelay(ctx context.Context, via code.Via, source *code.Source, cuts []int) *protocol.Pieces {
	q, err := r.request(source, cuts, r.Batch.Manifests)
	if err != nil {
		return nil
	}
	q.From, q.Relay = r.Volume.Sites[via.Site], &protocol.Relaying{Unusable: r.lost}
	pieces, err := r.Far(ctx, q)
	if err != nil {
		return nil
	}
	byCut, err := pieces.Split(&q.Batch, q.Source, source.Rows())
	if err != nil || q.Batch.Manifests && len(pieces.Givers) != len(cuts) {
		return pieces
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Asked = r.Volume.Everywhere().Minus(r.Volume.Positions(r.Site)).Minus(r.lost) // any of them may have been
	for at, cut := range cuts {
		if byCut[at] == nil {
			continue
		}
		r.rows[cut] = buffer.Rows(byCut[at], source.Rows())
		if q.Batch.Manifests {
			r.result.Manifests[cut], r.result.Givers[cut] = pieces.Manifests[at], pieces.Givers[at]
		}
	}
	return pieces
}
