package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const recheckEvery = 2 * time.Second

// memory is what this process knows about a group at first hand.
type memory struct {
	confirmed atomic.Pointer[confirmation] // nil unless Watch runs
	heed      func([]stripe.KeyID)         // optional; see OnDistrust
	unlogged  backlog[stripe.Ref]
	unvacated backlog[stripe.Extent]
	unsettled backlog[*change] // may have replaced a version that is not in the log

	unseparated atomic.Bool // see MayBeFrom020
}

// Watch repeats the releases that failed. Final gives nothing without it. It ends with ctx.
func (c *Catalog) Watch(ctx context.Context) {
	var wg sync.WaitGroup
	for _, g := range c.groups {
		wg.Go(func() { pace.Every(ctx, confirmEvery, func() { _ = g.confirm(ctx) }) })
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { _ = c.release(ctx, g, g.memory.unlogged.take()) }) })
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { c.vacateLate(ctx, g) }) })
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { g.followUp(ctx) }) })
	}
	wg.Wait()
}
