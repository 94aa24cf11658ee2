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

// clock is read once, when it is first needed. It is nil if the sites' gateways do not agree on a time.
func (c *Client) clock(ctx context.Context) *clock.Clock {
	if c.agreed.Load() == nil {
		ctx, cancel := context.WithTimeout(ctx, statusLimit)
		defer cancel()
		if sites := clock.ForCommand(ctx, c.Cluster(), nil, c.via); sites.Agreed() {
			c.agreed.Store(sites)
		}
	}
	return c.agreed.Load()
}
