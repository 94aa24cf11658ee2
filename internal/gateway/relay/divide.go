package relay

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Each gateway has its own share of a link's budget. Under a small budget one stripe's pieces fill the
// link for seconds, so few are under way, and one gateway alone would leave the others' shares unused.
// Such a transfer is divided: every byte of a part is coded by itself, so each gateway can send a range.

// dividers gives the gateways among which to divide a transfer, or none.
func (r *Relay) dividers(q *protocol.SumRequest) (peers []*peer) {
	c := r.Cluster()
	budget := r.Map.Snapshot().Budget(c, clustermap.Link{From: q.From, To: r.Site})
	if q.Batch.Class != pace.Repair || budget == 0 || int64(answerBytes(q)) < budget/2 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range c.Sites[q.From].Gateways {
		if p := r.peers[g.Name]; p != nil && r.Answers(g.Name) {
			peers = append(peers, p)
		}
	}
	if len(peers) < 2 || slices.ContainsFunc(q.Batch.Cuts, func(cut protocol.Cut) bool { return int(cut.Length) < leastRange*len(peers) }) {
		return nil
	}
	return peers
}

// leastRange is of one part. Below it, the calls themselves would be much of the bill.
const leastRange = 256

// fetchDivided asks each of the gateways for its range of every cut.
func (r *Relay) fetchDivided(ctx context.Context, q *protocol.SumRequest, peers []*peer) (*protocol.Pieces, error) {
	ranges, answers, errs := divide(q, len(peers)), make([]*protocol.Pieces, len(peers)), make([]error, len(peers))
	var wg sync.WaitGroup
	for i, p := range peers {
		wg.Go(func() { answers[i], errs[i] = r.fetchFrom(ctx, ranges[i], p) })
	}
	wg.Wait()
	for _, a := range answers {
		if a != nil {
			defer a.Release()
		}
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return reunite(q, ranges, answers)
}

func divide(q *protocol.SumRequest, n int) (ranges []*protocol.SumRequest) {
	for i := range n {
		one := *q
		one.Batch.Manifests, one.Batch.Cuts = q.Batch.Manifests && i == 0, slices.Clone(q.Batch.Cuts)
		for c, cut := range q.Batch.Cuts {
			from, to := int(cut.Length)*i/n, int(cut.Length)*(i+1)/n
			one.Batch.Cuts[c].Offset, one.Batch.Cuts[c].Length = cut.Offset+uint32(from), uint32(to-from)
		}
		ranges = append(ranges, &one)
	}
	return ranges
}

// reunite gives what one gateway would have answered to q.
func reunite(q *protocol.SumRequest, ranges []*protocol.SumRequest, answers []*protocol.Pieces) (*protocol.Pieces, error) {
	whole, rows := &protocol.Pieces{Tag: q.Batch.Tag(q.Source), Manifests: answers[0].Manifests}, rowsOf(q)
	byRange := make([][][]byte, len(answers))
	for i, a := range answers {
		var err error
		if byRange[i], err = a.Split(&ranges[i].Batch, q.Source, rows); err != nil {
			return nil, err
		}
		whole.Failed, whole.Stalled = append(whole.Failed, a.Failed...), append(whole.Stalled, a.Stalled...)
		whole.Lacks = append(whole.Lacks, a.Lacks...)
	}
	if len(whole.Failed)+len(whole.Stalled) > 0 {
		return whole, nil
	}
	payload := whole.Borrow(answerBytes(q))[:0]
	for cut := range q.Batch.Cuts {
		if slices.ContainsFunc(byRange, func(byCut [][]byte) bool { return byCut[cut] == nil }) {
			continue
		}
		for row := range rows {
			for _, byCut := range byRange {
				length := len(byCut[cut]) / rows
				payload = append(payload, byCut[cut][row*length:][:length]...)
			}
		}
	}
	whole.Chunks = [][]byte{payload}
	return whole, nil
}
