package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Remedy is what a ledger says if it cannot start because of a Lost.
const Remedy = "start most of the ledgers, or the nodes that had the log, on their own disks; if those are gone for good, run `regrow restore --accept-loss`"

// A ledger says one of these until it has started.
const Comparing, CannotStart = "it is comparing its folder with the archive", "it cannot start from the archive"

// Bequeathed is what a ledger says that has started all the same, once the archive has all that it can give.
const Bequeathed = "it has stored all that it has for those that cannot start"

// Lost says of an error that the archive lacks some of the log, or may.
func Lost(err error) bool { return errors.Is(err, ErrGap) || errors.As(err, new(*stripe.Erasure)) }

// Unproven names the holders of the log that cannot confirm where it ends, or is nil. Within the tolerances the others have
// shown that. But they may be on old copies of their disks, so an empty ledger goes by them only with an operator's consent.
func (s *Survey) Unproven() *stripe.Doubtful { return s.all.doubtful }

// MayBeClaimed is Claimed for a ledger that does without the Unproven holders. They may have later claims, and an opening that
// took such an epoch again would give one generation two histories.
func (s *Survey) MayBeClaimed() consensus.Epoch {
	const unseenRounds = 256 // far fewer than epochAt leaves room for
	if s.Unproven() == nil {
		return s.Claimed
	}
	return s.Claimed + unseenRounds<<16
}

// AskConsent is what an empty ledger says that waits only because the log's end is Unproven.
const AskConsent = "start those nodes on their own disks; or, to open on the word of the log's other holders, run `regrow restore`"

// Gone says that the nodes have no segment and no checkpoint, and that no disk which may yet turn up had any.
func (s *Survey) Gone() bool {
	return len(s.all.segments) == 0 && len(s.all.checkpoints) == 0 && (s.all.erased == nil || s.all.erased.OnlyDamage())
}

// Loss says why empty ledgers cannot load the catalog, as far as the list shows. It reads only the checkpoints' own lists.
func (s *Survey) Loss(ctx context.Context) error {
	if s.Doubt != nil {
		return s.Doubt
	}
	var reached uint64
	pieces := byName(s.files.pieces)
	for _, f := range slices.Backward(those(s.files.checkpoints, s.mayLeadOn)) {
		c, err := s.archive.getCheckpoint(ctx, f, pieces)
		if err == nil && !slices.ContainsFunc(c.pieces(), func(p piece) bool { return pieces[p.Name] == nil }) {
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
	w := s.walkFrom(ctx, from)
	defer w.stop()
	for pause := time.Second; w.at.Index < s.Anchor.Index; {
		entries, err := w.next(ctx, true) // only the lost file may have vouched for the last ones before it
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

// Succeed claims a generation for a checkpoint that is to take the place of all that the archive has, and gives its position.
// The caller must then make sure that most ledgers are not running. Any that starts later opens a higher generation, and so
// does any other caller. So a checkpoint that is late undoes nothing.
//
// The lost log may have left no file. So the epoch also follows the map's latest token, which no clock puts back.
func (s *Survey) Succeed(ctx context.Context, latest lineage.Token) (consensus.Prefix, error) {
	e := epochAt(latest).Reaching(consensus.FirstGeneration).Reaching(s.Claimed).Reaching(s.End().Epoch).Next(0)
	p := consensus.Prefix{Position: consensus.Position{Epoch: e, Index: s.Reach + 1}, Root: e}
	rand.Read(p.Hash[:])
	return p, s.archive.claimAlone(ctx, e)
}

// epochAt is beyond the epochs of any log that ran before a token was made.
func epochAt(t lineage.Token) consensus.Epoch {
	const (
		epochsPerStep = 1 << 10 // so each token leaves room for 2,048 elections
		lastStep      = 1 << 52 // in 2106, which leaves half of the generations
	)
	return consensus.Epoch(min(t.Reached(), lastStep)) * epochsPerStep
}
