package recovery

import (
	"context"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// Retake is Leap for a store of the rows from before the catalog moved to ledgers. Any key may have been revoked since, and any
// bucket made write-once, so all are held back.
func (c Cluster) Retake(ctx context.Context, survey *archive.Survey, store *kv.Store) error {
	commands, err := c.heldBack(ctx, store)
	if err != nil {
		return err
	}
	return c.Leap(ctx, survey, store, commands...)
}
