package node

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// folding has the reads for folds that are under way. Every holder of a batch tests what its worker sends, at about the same time and
// each with a seed of its own. They share one read, or a site's rebuild would read the other sites once more for each holder.
type folding struct {
	mu    sync.Mutex
	reads []*foldRead
}

type foldRead struct {
	questions []*protocol.HelpRequest // fixed once it has left the list
	answers   []*protocol.Pieces      // nil if the read failed
	done      chan struct{}
}

func sameRead(a, b *protocol.HelpRequest) bool {
	x, y := &a.Batch, &b.Batch
	return x.Volume == y.Volume && x.Parts == y.Parts && x.Class == y.Class && x.Margin == y.Margin && x.Check == y.Check &&
		bytes.Equal(a.Helper, b.Helper) && slices.Equal(x.Cuts, y.Cuts)
}

// join gives the read that will answer q, and q's place in it. The first has to do the reading.
func (f *folding) join(q *protocol.HelpRequest) (_ *foldRead, place int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.reads, func(r *foldRead) bool {
		return len(r.questions) < code.MaxFragments && sameRead(r.questions[0], q)
	})
	if i < 0 {
		i, f.reads = len(f.reads), append(f.reads, &foldRead{done: make(chan struct{})})
	}
	r := f.reads[i]
	r.questions = append(r.questions, q)
	return r, len(r.questions) - 1
}

func (f *folding) leave(r *foldRead) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reads = slices.DeleteFunc(f.reads, func(other *foldRead) bool { return other == r })
}

// fold is help for a batch that asks only for folded parts.
func (n *node) fold(ctx context.Context, q *protocol.HelpRequest, h *code.Helper) (*protocol.Pieces, error) {
	if h.Combine != nil || q.Batch.Manifests {
		return nil, errors.New("a batch asks for folds and for more")
	}
	r, place := n.folding.join(q)
	if place == 0 {
		return n.readFolds(ctx, r, h, q)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.done:
	}
	if r.answers == nil { // the first asker may only have hung up, and must not silence this witness for the others
		return n.readFolds(ctx, &foldRead{questions: []*protocol.HelpRequest{q}, done: make(chan struct{})}, h, q)
	}
	return r.answers[place], nil
}

// readFolds answers a read's first question, which is q, and all that have joined it by the time that the disk has done.
func (n *node) readFolds(ctx context.Context, r *foldRead, h *code.Helper, q *protocol.HelpRequest) (*protocol.Pieces, error) {
	defer close(r.done)
	read := new(protocol.Pieces)
	defer read.Release()
	unfolded := q.Batch
	unfolded.Fold = nil
	wants, parts, err := n.readParts(ctx, read, &unfolded, h)
	n.folding.leave(r)
	if err != nil {
		return nil, err
	}
	defer buffer.Put(parts)
	for _, q := range r.questions {
		r.answers = append(r.answers, folded(q, h, wants))
	}
	return r.answers[0], nil
}

func folded(q *protocol.HelpRequest, h *code.Helper, wants []store.Want) *protocol.Pieces {
	pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
	var out []byte
	for i, w := range wants {
		if w.Err != nil {
			pieces.Lacks = append(pieces.Lacks, protocol.Lack{Cut: i, Position: h.Position})
			continue
		}
		for _, part := range buffer.Rows(w.Dst, len(h.Parts)) {
			fold := code.Fold(part, q.Batch.Fold.SeedOf(i))
			out = append(out, fold[:]...)
		}
	}
	pieces.Chunks = [][]byte{out}
	return pieces
}
