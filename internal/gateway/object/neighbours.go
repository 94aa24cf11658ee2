package object

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// mostBetween is room for a label. With more between two runs, to read past it would cost the links more than it saves the disks.
const mostBetween = 4 << 10

// Neighbours says whether a run can be added to some that ReadNeighbours is to be given.
func Neighbours(some []stripe.Extent, next stripe.Extent) bool {
	first, last := some[0], some[len(some)-1]
	gap := int(next.Offset) - last.End()
	return next.Ref() == first.Ref() && next.PartSize == first.PartSize && 0 <= gap && gap <= mostBetween && next.End()-int(first.Offset) <= smallRead
}

// ReadNeighbours fetches adjacent runs of one stripe with one access, where Read would take one for each. It shows take those whose
// MACs match, which must not keep the reader. It makes one try, so the caller must Read any that it leaves out.
func (a *Archive) ReadNeighbours(ctx context.Context, runs []stripe.Extent, take func(i int, body io.Reader)) {
	if slices.ContainsFunc(runs, func(e stripe.Extent) bool { return !a.carriesMACs(e) || e.Length == 0 }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, a.stripeLimit())
	defer cancel()
	v, err := a.volumeOf(ctx, runs[0])
	if err != nil {
		return
	}
	start := int(runs[0].Offset)
	length := runs[len(runs)-1].End() - start
	release, err := a.smallReads.Take(ctx, 2*length)
	if err != nil {
		return
	}
	defer release()
	got, err := a.decode(ctx, v, runs[0], start, length, gather.Distrust{})
	defer buffer.Put(got.memory)
	for i := 0; i < len(runs) && err == nil; i++ {
		if plain, ok := a.opened(ctx, runs[i], got.data, start); ok {
			take(i, bytes.NewReader(plain))
		}
	}
}

// opened gives a run's bytes if its MACs match. data is of its stripe, from start on, and is decrypted in place.
func (a *Archive) opened(ctx context.Context, run stripe.Extent, data []byte, start int) (plain []byte, ok bool) {
	b := allOf(run)
	offset, size := b.framed()
	framed := data[offset-start:][:size]
	key, unknown := a.toDecrypt(ctx, b.Extent)
	if unknown == nil && (b.Framing == stripe.Encrypted || a.vouches(b, framed, nil)) && key.Decrypt(b.Extent, 0, framed) == nil {
		return b.Framing.Unframe(framed), true
	}
	return nil, false
}
