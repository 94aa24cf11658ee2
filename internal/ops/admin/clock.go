package admin

import (
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/internal/control/clock"
)

// Now is the cluster's time. Once it has succeeded, all of the client's changes of the catalog are dated by that time.
func (c *Client) Now(ctx context.Context) (time.Time, error) {
	sites := c.clock(ctx)
	if sites == nil {
		return time.Time{}, errors.New("the cluster's time is unknown; check that gateways run in most sites, and that their clocks agree")
	}
	return sites.Now(), nil
}

// clock is nil if the sites' gateways do not agree on a time.
func (c *Client) clock(ctx context.Context) *clock.Clock {
	if had := c.Cluster(); c.agreed.Load() == nil && !c.readClocks(ctx) && c.learnsLater(ctx, had) {
		c.readClocks(ctx)
	}
	return c.agreed.Load()
}

func (c *Client) readClocks(ctx context.Context) (agreed bool) {
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	sites := clock.ForCommand(ctx, c.Cluster(), nil, c.via)
	if agreed = sites.Agreed(); agreed {
		c.agreed.Store(sites)
	}
	return agreed
}
