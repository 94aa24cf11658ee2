package gather

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/rpc/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Contradicted gives those of a repair's cuts whose outputs, the wanted fragments, do not fit with what all the other holders have.
// It is for stripes whose manifests a forger can match. Each holder folds its fragment into a few bytes, with a seed that is drawn
// only now. A forger can lie about its own, but while the others can decode without it, they then do not make a stripe.
// A holder that does not answer, as none of 0.1.0 does, is no evidence. It also gives the holders that were asked.
func (g *Gatherer) Contradicted(ctx context.Context, t Task, wanted code.Set, cuts []int) (contradicted []int, asked code.Set) {
	if len(cuts) == 0 {
		return nil, asked
	}
	var random [4]byte
	rand.Read(random[:])
	seed := binary.BigEndian.Uint32(random[:]) | protocol.Folded

	r, c := g.begin(t), t.Volume.Code()
	asked = t.Volume.Everywhere().Minus(t.Unusable).Minus(t.Down).Minus(wanted)
	folded := make([][][]byte, len(cuts)) // by cut and position
	for at := range folded {
		folded[at] = make([][]byte, c.Fragments())
	}
	var wg sync.WaitGroup
	for p := range asked.All() {
		wg.Go(func() {
			for at, fragment := range r.folds(ctx, p, cuts, seed) {
				folded[at][p] = fragment
			}
		})
	}
	wg.Wait()
	for at, cut := range cuts {
		made := buffer.Rows(t.Out[cut], wanted.Len())
		for w, p := range slices.Collect(wanted.All()) {
			for _, part := range buffer.Rows(made[w], c.Parts()) {
				fold := code.Fold(part, seed)
				folded[at][p] = append(folded[at][p], fold[:]...)
			}
		}
		if c.Contradicts(folded[at], wanted) {
			contradicted = append(contradicted, cut)
		}
	}
	return contradicted, asked
}

// folds asks one holder for its folded fragment of each cut. Those that it does not give are nil.
func (r *run) folds(ctx context.Context, p code.Position, cuts []int, seed uint32) (byCut [][]byte) {
	q, err := r.request(r.Volume.Code().Copy(p), cuts, false)
	if err != nil {
		return nil
	}
	q.ExtraWait += runWaitPerByte * time.Duration(q.Batch.Parts*q.Batch.RowBytes())
	for i := range q.Batch.Cuts {
		q.Batch.Cuts[i].Offset, q.Batch.Cuts[i].Length = seed, code.FoldSize
	}
	pieces, err := r.sum(ctx, q)
	if err != nil {
		return nil
	}
	defer pieces.Release()
	rows, err := pieces.Split(&q.Batch, q.Source, q.Batch.Parts)
	for i := 0; i < len(rows) && err == nil; i++ {
		byCut = append(byCut, slices.Clone(rows[i]))
	}
	return byCut
}
