package gateway

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

const pruneEvery, retryPruneAfter = 10 * time.Minute, 5 * time.Second

// prune has one gateway of each site clear the catalog of old records. Healers may not change those.
func (g *Gateway) prune(ctx context.Context) {
	if g.clock.Await(ctx) != nil {
		return
	}
	pace.Every(ctx, retryPruneAfter, func() {
		// An old copy of the catalog would have it abort uploads that were completed since.
		if !g.relay.First() || !g.Map.Snapshot().Founded() || g.watcher.Begin()(ctx) != nil {
			return
		}
		if err := g.S3.Catalog.WithReclaimAfter(g.Cluster().Timing.ReclaimAfter).Prune(ctx); err != nil && ctx.Err() == nil {
			g.Log.Warn("cannot prune the catalog", "error", err)
		}
		pace.Sleep(ctx, pruneEvery-retryPruneAfter)
	})
}

// restate has one gateway of each site see to it that the nodes know of the buckets, the open uploads, and the versions that
// a restore has set aside. Each site waits a little longer than the one before, so that one usually does it for all.
func (g *Gateway) restate(ctx context.Context) {
	if g.clock.Await(ctx) != nil {
		return
	}
	pace.Every(ctx, retryPruneAfter, func() {
		if g.relay.First() { // after a failure the healers keep all verdicts, and the status says if those pile up
			_ = g.S3.Catalog.Restate(ctx, g.Cluster().Timing.AuditEvery+time.Duration(g.Self.Site)*retryPruneAfter)
		}
	})
}
