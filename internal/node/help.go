package node

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// help computes this node's part in a plan.
func (n *node) help(ctx context.Context, q *protocol.HelpRequest) (*protocol.Pieces, error) {
	h, err := code.ParseHelper(q.Helper)
	if err != nil {
		return nil, err
	}
	b := &q.Batch
	if err := b.Validate(max(h.Rows(), len(h.Parts))); err != nil {
		return nil, err
	}
	if len(h.Parts) == 0 || slices.Max(h.Parts) >= b.Parts {
		return nil, errors.New("the plan asks for parts that a fragment does not have")
	}
	read := len(h.Parts) * b.RowBytes()
	release, err := n.helping[b.Class.Queue()].Take(ctx, max(read, h.Rows()*b.RowBytes()))
	if err != nil {
		return nil, err
	}
	if err := n.useDisk(ctx, b.Class, read); err != nil {
		release()
		return nil, err
	}

	pieces := &protocol.Pieces{Tag: b.Tag(q.Helper)}
	pieces.OnRelease(release)
	if b.Manifests {
		pieces.Manifests = make([][]byte, len(b.Cuts))
	}
	slot := volume.Slot{Volume: b.Volume, Position: uint8(h.Position)}
	out, used := pieces.Borrow(h.Rows()*b.RowBytes()), 0
	for i, cut := range b.Cuts {
		size := h.Rows() * int(cut.Length)
		err := n.piece(out[used:used+size], slot, b, cut, h)
		if err == nil && b.Manifests {
			pieces.Manifests[i], err = n.store.Manifest(slot, cut.Stripe)
		}
		if err != nil {
			pieces.Lacks = append(pieces.Lacks, protocol.Lack{Cut: i, Position: h.Position})
			continue
		}
		used += size
	}
	pieces.Chunks = [][]byte{out[:used]}
	return pieces, nil
}

func (n *node) piece(out []byte, slot volume.Slot, b *protocol.Batch, cut protocol.Cut, h *code.Helper) error {
	length := b.Parts * int(cut.PartSize)
	if b.Check {
		if err := n.examine(slot, cut.Stripe, length); err != nil {
			return err
		}
	}
	spans := make([]store.Span, 0, len(h.Parts))
	for _, part := range h.Parts {
		span := store.Span{Offset: part*int(cut.PartSize) + int(cut.Offset), Length: int(cut.Length)}
		if last := len(spans) - 1; last >= 0 && spans[last].Offset+spans[last].Length == span.Offset {
			spans[last].Length += span.Length
		} else {
			spans = append(spans, span)
		}
	}
	if h.Combine == nil {
		return n.store.Read(out, slot, cut.Stripe, length, spans)
	}
	parts := buffer.Get(len(h.Parts) * int(cut.Length))
	defer buffer.Put(parts)
	if err := n.store.Read(parts, slot, cut.Stripe, length, spans); err != nil {
		return err
	}
	h.Combine.Run(buffer.Rows(out, h.Rows()), buffer.Rows(parts, len(h.Parts)))
	return nil
}
