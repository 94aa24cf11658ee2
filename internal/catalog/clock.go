package catalog

import (
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Clock is the cluster's time.
type Clock interface {
	Now() time.Time
	// Median is Now without this machine's own say. It is in 1970 until the sites have agreed.
	Median() time.Time
	// Await returns once Now can be trusted.
	Await(context.Context) error
}

// WithClock gives the same catalog, going by clock instead of this machine's.
func (c *Catalog) WithClock(clock Clock) *Catalog {
	dated := *c
	dated.now, dated.median, dated.awaitClock = clock.Now, clock.Median, clock.Await
	return &dated
}

// agreedTime is what locks go by. One wrong clock cannot move it even by the few seconds that it can move now.
func (c *Catalog) agreedTime() time.Time {
	if c.median == nil {
		return c.now()
	}
	return c.median()
}

// WithSeed gives the same catalog, drawing the names of writes from seed.
func (c *Catalog) WithSeed(seed random.Seed) *Catalog {
	seeded := *c
	seeded.draw = seed.Rand().Uint64
	return &seeded
}

// NewBlob names a write that begins now. If a write has been refused by a floor in the future, which takes the
// clocks of several sites to be wrong, the name is dated after that floor, so that writes go on.
func (c *Catalog) NewBlob(ctx context.Context, owner stripe.Group) (stripe.Blob, error) {
	if c.awaitClock != nil {
		ctx, cancel := c.bound(ctx)
		defer cancel()
		if err := c.awaitClock(ctx); err != nil {
			return stripe.Blob{}, fmt.Errorf("%w: too few sites answer to tell the time", ErrUnavailable)
		}
	}
	return stripe.MakeBlob(owner, fromMillis(max(c.now().UnixMilli(), c.groups[owner].floor.Load()+1)), c.draw()), nil
}
