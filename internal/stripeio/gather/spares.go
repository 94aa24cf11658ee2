package gather

import (
	"context"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A plan's spare parities are fetched in the same round as its sources, but they are only a cache. So they send no manifest, are
// asked once, and are never a reason to postpone. A stripe for which one gives nothing is planned again without it, with what is in hand.

// spareLuck is how the spares that have been asked have served a group.
type spareLuck struct{ inHand, useless code.SpareSet }

type spareOfCut struct{ spare, cut int }

// spareRound is the answers of one round's spares.
type spareRound struct {
	asked   code.SpareSet
	answers [volume.MostSpares]term
}

// sparesFor gives those that a group's next plan may use.
func (r *run) sparesFor(luck spareLuck) code.SpareSet {
	return r.SpareNodes.Set()&^luck.useless&^r.result.SilentSpares | luck.inHand
}

// fetchSpares gives a round that is complete once wg is, or nil if there is nothing to ask for.
func (r *run) fetchSpares(ctx context.Context, wg *sync.WaitGroup, spares code.SpareSet, cuts []int) *spareRound {
	if spares == 0 {
		return nil
	}
	round, batch, parts := &spareRound{asked: spares}, r.Batch, make([]int, r.Batch.Parts)
	batch.Manifests, batch.Check, batch.Cuts = false, false, make([]protocol.Cut, len(cuts)) // a spare has no digest to be checked against
	for i, cut := range cuts {
		batch.Cuts[i] = r.Batch.Cuts[cut]
	}
	for i := range parts {
		parts[i] = i
	}
	for spare := range spares.All() {
		q := &protocol.SumRequest{Batch: batch, Nodes: []topology.NodeID{r.SpareNodes[spare]}, From: r.Site, To: r.Site}
		whole := &code.Helper{Position: code.Position(r.Volume.SpareSlot(r.Site, spare).Position), Parts: parts}
		wg.Go(func() {
			answer := r.Near.ask(ctx, q, 0, whole, nil)
			r.mu.Lock()
			defer r.mu.Unlock()
			round.answers[spare] = answer
			if answer.pieces == nil {
				r.result.SilentSpares = r.result.SilentSpares.With(spare)
			} else {
				r.result.NearBytes += answer.pieces.Len()
			}
		})
	}
	return round
}

func (round *spareRound) release() {
	if round == nil {
		return
	}
	for _, answer := range round.answers {
		if answer.pieces != nil {
			answer.pieces.Release()
		}
	}
}

// takeSpares puts in hand what a round has brought for a cut, which is at that index in its group.
func (r *run) takeSpares(round *spareRound, at, cut int, luck spareLuck) spareLuck {
	if round == nil {
		return luck
	}
	if r.spareRows == nil {
		r.spareRows = make(map[spareOfCut][]byte)
	}
	for spare := range round.asked.All() {
		if byCut := round.answers[spare].byCut; byCut != nil && byCut[at] != nil {
			luck.inHand, r.spareRows[spareOfCut{spare, cut}] = luck.inHand.With(spare), byCut[at]
		} else {
			luck.useless = luck.useless.With(spare)
		}
	}
	return luck
}

// withSpares gives all the inputs of a plan's finish.
func (r *run) withSpares(cut int, spares code.SpareSet) [][]byte {
	rows := slices.Clip(r.rows[cut])
	for spare := range spares.All() {
		rows = append(rows, buffer.Rows(r.spareRows[spareOfCut{spare, cut}], r.Batch.Parts)...)
	}
	return rows
}
