package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Remedy is what a ledger says if it cannot start because of a Lost.
const Remedy = "start most of the ledgers, or the nodes that had the log, on their own disks; if those are gone for good, run `regrow restore --accept-loss`"

// Bequeathed is what a ledger says that has started all the same, once the archive has all that it can give.
const Bequeathed = "it has stored all that it has for those that cannot start"

// Lost says of an error that the archive lacks some of the log, or may.
func Lost(err error) bool { return errors.Is(err, ErrGap) || errors.As(err, new(*stripe.Erasure)) }

// Loss says why empty ledgers cannot load the catalog, as far as the list shows. It reads only the checkpoints' own lists.
func (s *Survey) Loss(ctx context.Context) error {
	if s.Doubt != nil {
		return s.Doubt
	}
	var reached uint64
	pieces := byName(s.files.pieces)
	for _, f := range slices.Backward(those(s.files.checkpoints, s.mayLeadOn)) {
		var c checkpoint
		if s.archive.get(ctx, f, &c) == nil && !slices.ContainsFunc(c.pieces(), func(p piece) bool { return pieces[p.Name] == nil }) {
			reached = f.index()
			break
		}
	}
	for _, f := range s.files.segments {
		if f.index() <= reached {
			reached = max(reached, f.last())
		}
	}
	if reached < s.Anchor.Index {
		return fmt.Errorf("%w after entry %d", ErrGap, reached)
	}
	return nil
}

// Salvage gives the entries from a position up to the first gap, or else to the End. gap says why it has stopped short.
// Nothing after a gap may be applied, since its conditions assume what is missing.
func (s *Survey) Salvage(ctx context.Context, from consensus.Position, take func([]consensus.Entry) error) (gap, _ error) {
	w := s.walkFrom(from)
	for pause := time.Second; w.at.Index < s.Anchor.Index; {
		entries, err := w.next(ctx, w.believed)
		if errors.Is(err, ErrGap) { // only the lost file has vouched for the last ones before it
			entries, err = w.next(ctx, func(all []consensus.Entry) []consensus.Entry { return all })
		}
		switch {
		case errors.Is(err, ErrGap) && slices.ContainsFunc(w.current, isSure) && pause < longestPause: // the read may only have failed
			err, pause = pace.Sleep(ctx, pause), 2*pause
		case errors.Is(err, ErrGap):
			return err, ctx.Err()
		case err == nil:
			err, w.at, pause = take(entries), entries[len(entries)-1].Position, time.Second
		}
		if err != nil {
			return nil, err
		}
	}
	if i := slices.IndexFunc(s.Tail, func(e consensus.Entry) bool { return e.Follows(w.at) }); i >= 0 {
		return nil, take(s.Tail[i:])
	}
	return nil, nil
}

// Successor is a position for a checkpoint that is to take the place of all that the archive has. It is so far beyond
// that no entry which was lost can reach it, if its disk turns up again.
func (s *Survey) Successor() consensus.Position {
	const leap = 1 << 32
	p := consensus.Position{Epoch: s.End().Epoch + leap, Index: s.Reach + leap}
	rand.Read(p.Hash[:])
	return p
}
