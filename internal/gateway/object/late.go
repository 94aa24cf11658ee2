package object

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A change waits for its data, for the segment of the log that is under way, and for its own. Each passes a site's gateway and then
// its nodes, so a write would meet a late site's delay six times. Segments therefore go round such a site. Data does not, since a
// detour has too few disks for it, and it would cross the links again to be recoded.

// lateBy is how far a site may be behind all others. Six times that is still less than a change is given.
const lateBy = 750 * time.Millisecond

// lateSite gives the site whose quickest gateway is that far behind, and by how much. That is zero if there is none.
func lateSite(c *topology.Cluster, peers *health.Table) (topology.SiteID, time.Duration) {
	type siteLag struct {
		site topology.SiteID
		lag  time.Duration
	}
	var sites []siteLag
	for _, site := range c.Sites {
		var lags []time.Duration
		for _, g := range site.Gateways {
			if lag, answers := peers.Lag(g.Name); answers {
				lags = append(lags, lag)
			}
		}
		if len(lags) > 0 {
			sites = append(sites, siteLag{site.ID, slices.Min(lags)})
		}
	}
	slices.SortFunc(sites, func(x, y siteLag) int { return cmp.Compare(y.lag, x.lag) })
	if len(sites) < 2 || sites[0].lag-sites[1].lag < lateBy {
		return 0, 0
	}
	return sites[0].site, sites[0].lag - sites[1].lag
}
