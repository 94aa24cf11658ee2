package core

import (
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// gapDue says whether it is time for another attempt at a volume's gaps. A site that a share has left may have the last
// fragments, so it is as soon as more nodes outside the volume can be asked than at the last attempt.
func (c *Core) gapDue(v *volume.Volume, j *job) bool {
	if len(v.Gaps) == 0 {
		return false
	}
	return j == nil || c.now.Sub(j.finished) >= v.RetryAfter(c.deadAfter()) || c.unheardOutside(v) < j.unheard
}

// countUnheard gives, for each other site, how many nodes cannot be asked what they hold. Only their leader can say that.
func (c *Core) countUnheard(t troubles) map[topology.SiteID]int {
	count := make(map[topology.SiteID]int)
	for _, site := range c.world.Cluster.LiveSites() {
		_, out := t.sites[site.ID]
		out = out || c.unled[site.ID] != nil
		for _, n := range site.Nodes {
			if _, away := t.nodes[n.ID]; away || out {
				count[site.ID]++
			}
		}
	}
	return count
}

func (c *Core) unheardOutside(v *volume.Volume) (nodes int) {
	for site, n := range c.unheard {
		if v.Index(site) < 0 {
			nodes += n
		}
	}
	return nodes
}
