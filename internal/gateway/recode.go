package gateway

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/memory"
	"github.com/regrow-archive/regrow/internal/gateway/recode"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func (g *Gateway) newRecoder(archive recode.Archive) *recode.Recoder {
	return &recode.Recoder{
		Catalog: g.S3.Catalog, Archive: archive, Memory: memory.Of(g.Cluster()).Recoding, Lists: narrowLists{g},
		Narrow: g.narrow, Timing: func() topology.Timing { return g.Cluster().Timing }, Log: g.Log,
		SitesIn: func() bool {
			health := g.relay.Health()
			_, avoided := health.Avoided()
			return health.Sites() >= placement.FullWidth(g.Cluster()) && !avoided
		},
		Work: func(ctx context.Context) bool {
			c := g.Cluster()
			sites := &survey{cluster: c, reports: g.askSites(ctx, c, protocol.StatusRequest{ExtraWait: g.extraWait()})}
			return compose(g.Map.Snapshot(), sites).ThreeSiteBytes > 0
		},
	}
}

func (g *Gateway) narrow(id volume.ID) bool {
	v := g.Map.Snapshot().Volumes[id]
	return v != nil && needsRecoding(g.Cluster(), v)
}

// needsRecoding says that a volume's objects are on too few sites. One of two sites has no objects, but only the ledgers' log.
func needsRecoding(c *topology.Cluster, v *volume.Volume) bool {
	return len(v.Sites) >= topology.LeastSites && len(v.Sites) < placement.FullWidth(c)
}

// recodeShards gives the work to the sites that stayed in the last outage, since they have half of
// each stripe at hand. A cluster that never had a site out has none.
func (g *Gateway) recodeShards() []jobs.Shard {
	if g.encrypting.Load() {
		return g.encryptShards()
	}
	c := g.Cluster()
	var last *volume.Volume
	for _, v := range g.Map.Snapshot().Volumes {
		if needsRecoding(c, v) && (last == nil || v.ID > last.ID) {
			last = v
		}
	}
	if last == nil {
		return nil
	}
	stayed := slices.DeleteFunc(slices.Clone(c.Sites), func(s *topology.Site) bool { return last.Index(s.ID) < 0 })
	return g.recoder.Shards(len(c.Groups)-1, jobs.Gateways(stayed...))
}
