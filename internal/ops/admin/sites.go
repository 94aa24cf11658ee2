package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	leastDrainPause, mostDrainPause = time.Second, time.Minute
	// insistFor outlasts an election, a restart and a member's catching up in a lab.
	insistFor = 3 * time.Minute
)

// ReviewSiteState says what giving a site another state would do. It has no differences if the site has that state.
func (c *Client) ReviewSiteState(ctx context.Context, site string, state topology.SiteState) (*Reviewed, error) {
	return c.ReviewEdit(ctx, func(now *topology.Cluster) (string, error) {
		return topology.WithSiteState(now.Edition.File(), site, state)
	})
}

// ReviewEdit reviews a cluster file that is made from the latest topology.
func (c *Client) ReviewEdit(ctx context.Context, edit func(*topology.Cluster) (string, error)) (*Reviewed, error) {
	if err := c.CatchUp(ctx); err != nil { // a drain takes days between its edits
		return nil, err
	}
	now := c.Cluster()
	text, err := edit(now)
	if err != nil {
		return nil, err
	}
	next, err := now.Edition.Next(text).Parse()
	if err != nil {
		return nil, err
	}
	r, err := c.review(ctx, Change{Text: []byte(text)}, next)
	if err == nil && !r.was.Same(now.Edition) { // the file would undo the other change
		return nil, fmt.Errorf("%w. Run this again", errOvertaken)
	}
	return r, err
}

// Insist applies a change as soon as its review allows. It is for a step that must wait until the one before has taken effect.
func (c *Client) Insist(ctx context.Context, review func() (*Reviewed, error)) error {
	for began := time.Now(); ; {
		r, err := review()
		switch {
		case err != nil:
		case len(r.Refusals) > 0:
			err = fmt.Errorf("%w: %s", ErrRefused, strings.Join(r.Refusals, " "))
		case len(r.Differences) == 0:
			_, err = c.Resume(ctx)
		default:
			_, err = c.Apply(ctx, r)
		}
		if err == nil || time.Since(began) > insistFor || pace.Sleep(ctx, leastDrainPause) != nil {
			return err
		}
	}
}

// AwaitDrained returns once no volume has a share in a draining site. That may take days, so it outlasts any outage.
// It tells progress each time that it has read the map, or has failed to.
func (c *Client) AwaitDrained(ctx context.Context, name string, progress func(volumes int, unread error)) error {
	for began := time.Now(); ; {
		m, err := c.loadMap(ctx)
		switch site := c.Cluster().Site(name); {
		case site.State == topology.Active:
			return fmt.Errorf("the drain of site %s has been cancelled", name)
		case err != nil:
			progress(0, err)
			c.Trade(ctx) // the map's members may have been replaced
		default:
			left := volume.CountIn(m.Volumes, site.ID)
			progress(left, nil)
			if left == 0 {
				return nil
			}
		}
		if err := pace.Sleep(ctx, min(leastDrainPause+time.Since(began)/100, mostDrainPause)); err != nil {
			return err
		}
	}
}
