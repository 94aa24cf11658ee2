package fence

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	backstopEvery = time.Second
	backstopAfter = leastPause + pauseSpread + backstopEvery // by when any gateway would have made a token
)

// Backstop makes tokens while no gateway does, until ctx ends. Without them a rollback would go unnoticed, and healers could not
// begin a repair. The group's own members run it, since they are there whenever it is.
func (g *Group) Backstop(ctx context.Context, cluster func() *topology.Cluster) {
	var head lineage.Token
	var since time.Time
	pace.Every(ctx, backstopEvery, func() {
		h, err := g.peek(ctx, &lineage.History{Head: head})
		if err != nil {
			return
		} else if h.Head != head || since.IsZero() {
			head, since = h.Head, time.Now()
		}
		// A member does not know the cluster's time, so it repeats the last date. A restore takes that to promise less.
		if h.Fence == "" && h.Confirmed(len(cluster().Sites)) == head && time.Since(since) >= backstopAfter {
			_ = g.mint(ctx, h, head.Time()) // or else it is tried again
		}
	})
}
