package catalog

import (
	"context"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Dropped sorts those of the stripes that are not Alive, as Fates does. dropped were committed, and are dead only because
// their owners have let go: no tombstone says so yet. Nothing ever owned the others, or they are recorded as dead.
func (c *Catalog) Dropped(ctx context.Context, ids []stripe.ID) (dropped, others []stripe.ID, _ error) {
	var mu sync.Mutex
	ownerless, err := c.eachBatch(ctx, ids, blobsPerCall, func(ctx context.Context, g *group, b batch) error {
		histories, _, err := g.histories(ctx, 0, b)
		mu.Lock()
		defer mu.Unlock()
		for _, h := range histories {
			for _, seq := range b.asked[h.blob] {
				if fate := h.fate(seq, time.Time{}); fate == Unreferenced && len(h.claims) > 0 {
					dropped = append(dropped, h.blob.Stripe(seq))
				} else if fate != Alive {
					others = append(others, h.blob.Stripe(seq))
				}
			}
		}
		return err
	})
	return dropped, append(others, ownerless...), err
}
