package core

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// route is the way that a batch's pieces take from other sites.
type route struct {
	crossing int64             // into this site
	senders  []topology.SiteID // of those bytes, each about as much
	via      *code.Via         // if the one sender is a relay
}

// routeOf chooses between a batch's own plan and its relays. A relay adds a hop, so it is used only once the links into this site
// have a backlog. Then the route whose slowest link is through first wins. With equal budgets, the relays so take turns,
// and one behind a narrow link gets as much as that can carry.
func (c *Core) routeOf(b *batch) route {
	best, soonest := b.route, 0.0
	for _, from := range b.senders {
		soonest = max(soonest, c.seconds(from, c.site, c.inbound[from]+b.crossing/int64(len(b.senders))))
	}
	if b.relays == nil || soonest <= c.tuning.RelayAfter.Seconds() {
		return best
	}
	for _, relay := range b.relays() {
		site, bytes := b.volume.Sites[relay.Site], int64(relay.Carried.Len())*b.size
		ends := c.seconds(site, c.site, c.inbound[site]+bytes)
		for _, from := range relay.Plan.Senders {
			ends = max(ends, c.seconds(b.volume.Sites[from], site, c.relayed[site]+bytes))
		}
		if ends <= soonest {
			best, soonest = route{bytes, []topology.SiteID{site}, &relay.Via}, ends
		}
	}
	return best
}

// seconds is how long a link's budget takes for so many bytes.
func (c *Core) seconds(from, to topology.SiteID, bytes int64) float64 {
	if budget := c.world.Budgets[[2]topology.SiteID{from, to}]; budget > 0 {
		return float64(bytes) / float64(budget)
	}
	return 0
}
