package archive

import (
	"context"
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Deposit is Append for when that fails for want of one site. The segment is then on more nodes than may be lost, so a later
// Survey reaches its end or has a Doubt. But it does not count as stored: nothing may be acknowledged
// because of it, and the next Append begins where it would have. Only a later Deposit may go on from its end.
func (a *Archive) Deposit(ctx context.Context, after consensus.Position, entries []consensus.Entry, digest uint64) error {
	n, stored, err := a.prepareSegment(segmentKind, segment{after, entries, digest})
	if err != nil {
		return err
	}
	a.tally.added.Add(1)
	if err := a.storage.Deposit(ctx, stripe.Blob(n), a.seal(n, stored)); err != nil {
		return fmt.Errorf("deposit %v: %w", n, err)
	}
	return nil
}
