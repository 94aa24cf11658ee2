package relay

import (
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// earn brings the allowance for offloaded reads up to date. All the cluster's gateways get equal shares, whether they run
// or not, so they need not agree on anything.
func (r *Relay) earn(c *topology.Cluster, views map[topology.SiteID]placement.View) {
	m, gateways := r.Map.Snapshot(), 0
	for _, site := range c.Sites {
		gateways += len(site.Gateways)
	}
	for _, site := range c.Sites {
		// Until the map is loaded, there is no total to count from.
		r.allowance.Note(site.ID, views[site.ID].Strained && m.Revision != 0, m.Totals[site.ID].RebuiltBytes, gateways)
	}
}
