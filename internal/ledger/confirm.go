package ledger

import (
	"context"
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// A ledger cannot tell by its clock that the others have lost their disks and gone on from a survey, since that clock may stand
// still while its machine is suspended. So a file counts only once it is known that every such survey finds it.
//
// A barrier shows that for the files stored before it: a majority vouch for this log now, and any of them that loses its disk
// surveys later. It shows it too for each later file whose holders give the same tokens as they did before the barrier, since a
// survey that has missed that file would have changed one. model/tokens.pml has these rules.

// mostConfirmed is many times the volumes that are open for the log at once.
const mostConfirmed = 4096

var errEpochEnded = errors.New("the log has gone on in a later epoch")

// confirmation is the tokens that a barrier has followed, in some epoch.
type confirmation struct {
	epoch  consensus.Epoch
	tokens stripe.Tokens
}

type confirmations struct {
	known *lru.Cache[confirmation, struct{}]
}

func newConfirmations() confirmations {
	known, _ := lru.New[confirmation, struct{}](mostConfirmed) // fails only without room
	return confirmations{known}
}

func (c confirmations) has(given confirmation) bool {
	_, has := c.known.Get(given)
	return has
}

func (c confirmations) add(given confirmation) {
	if given.tokens.Sum != 0 {
		c.known.Add(given, struct{}{})
	}
}

// confirmEpoch is confirmHistory for a file that was stored in some epoch. If the majority are in a later generation, an opening
// may have missed the file and claimed one between the two. So it counts for nothing, and its entries are stored again.
func (l *Ledger) confirmEpoch(ctx context.Context, e consensus.Epoch) error {
	err := l.confirmHistory(ctx)
	if now := l.log.End().Epoch; err == nil && now != e && now.IsGeneration() {
		return errEpochEnded
	}
	return err
}

// confirmHistory waits for a barrier. It is nil if no majority can go on from the archive without the files that were stored before.
func (l *Ledger) confirmHistory(ctx context.Context) error {
	entry := l.queue.barrier()
	select {
	case <-entry.done:
		return entry.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
