package core

import (
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// route is the way that a batch's pieces take from other sites.
type route struct {
	crossing int64             // into this site
	senders  []topology.SiteID // of those bytes, each about as much
	via      *code.Via         // if the one sender is a relay
}

// mayRelay says whether most of a volume's fragments in this site are lost. With fewer, disks set the pace, and the relay's
// hop only holds the batch up.
func (c *Core) mayRelay(b *batch) bool { return c.mostOfShare(b.volume, b.unusable) }

// collector is the site whose gateways take in a route's sums, and keep them for another try.
func (c *Core) collector(r route) topology.SiteID {
	if r.via != nil {
		return r.senders[0]
	}
	return c.site
}

// noteCollector remembers it for a batch's stripes, until they are rebuilt. A job has room for as many as can be under way.
func (c *Core) noteCollector(j *job, b *batch) {
	if b.relays == nil || len(j.collectors) >= c.tuning.JobBatches*c.tuning.BatchStripes {
		return
	}
	if j.collectors == nil {
		j.collectors = make(map[stripe.ID]topology.SiteID)
	}
	for _, s := range b.stripes {
		j.collectors[s.ID] = c.collector(b.route)
	}
}

// collectedAlike gives the first of some stripes, as far as they have had the same collector, or none.
func (j *job) collectedAlike(stripes []stripe.Entry) []stripe.Entry {
	first, tried := j.collectors[stripes[0].ID]
	for i, s := range stripes {
		if site, found := j.collectors[s.ID]; site != first || found != tried {
			return stripes[:i]
		}
	}
	return stripes
}

func (c *Core) mostOfShare(v *volume.Volume, positions code.Set) bool {
	return 2*positions.Intersect(v.Positions(c.site)).Len() > v.Width()
}

// takesSteps says whether a batch crosses a little at a time, which is only while most of the site is rebuilt. Beside
// batches that cross in one piece, each step would wait for one of those, and the most endangered stripes would end last.
func (c *Core) takesSteps(b *batch) bool {
	if !c.mostOfShare(b.volume, b.unusable.Union(b.wanted)) {
		return false
	}
	lesser := 0
	for _, j := range c.active {
		if v := c.world.Volumes[j.id]; v != nil && j.order.Crosses && !c.mostOfShare(v, j.order.Missing) {
			lesser++
		}
	}
	return 2*lesser < len(c.active)
}

// lateness is the longest delay that a piece from another site meets.
func (c *Core) lateness() (most time.Duration) {
	for _, g := range c.gateways {
		for _, view := range g.views {
			if g.State().Present() {
				most = max(most, view.Delay)
			}
		}
	}
	return most
}

// routeOf chooses between a batch's own plan and its relays: the route whose slowest link is through first. With equal budgets
// the relays so take turns, and one behind a narrow link gets as much as that can carry. Links without a cap need no relief.
// Stripes that are tried again go the way that they went, where their pieces are.
func (c *Core) routeOf(b *batch) route {
	best, soonest := b.route, 0.0
	for _, from := range b.senders {
		soonest = max(soonest, c.seconds(from, c.site, c.inbound[from]+b.crossing/int64(len(b.senders))))
	}
	if b.relays == nil || soonest == 0 || b.tried && b.collector == c.site {
		return best
	}
	for _, relay := range b.relays() {
		site, bytes := b.volume.Sites[relay.Site], int64(relay.Carried.Len())*b.size
		ends := c.seconds(site, c.site, c.inbound[site]+bytes)
		for _, from := range relay.Plan.Senders {
			ends = max(ends, c.seconds(b.volume.Sites[from], site, c.relayed[site]+bytes))
		}
		if b.tried && b.collector == site {
			return route{bytes, []topology.SiteID{site}, &relay.Via}
		} else if ends <= soonest {
			best, soonest = route{bytes, []topology.SiteID{site}, &relay.Via}, ends
		}
	}
	return best
}

// linkWait is how long a route's busiest link takes for what is booked on it, and then for the route's own bytes. The links are booked
// against their sum, so one that carries it all has a queue of LinkQueue for each. Only a batch that is too large for them takes longer.
func (c *Core) linkWait(r route) time.Duration {
	var longest float64
	for _, from := range r.senders {
		longest = max(longest, c.seconds(from, c.site, c.inbound[from]+r.crossing/int64(len(r.senders))))
	}
	return min(time.Duration(longest*float64(time.Second)), c.tuning.LinkQueue*time.Duration(len(c.sites)-1))
}

// seconds is how long a link's budget takes for so many bytes.
func (c *Core) seconds(from, to topology.SiteID, bytes int64) float64 {
	if budget := c.world.Budgets[[2]topology.SiteID{from, to}]; budget > 0 {
		return float64(bytes) / float64(budget)
	}
	return 0
}
