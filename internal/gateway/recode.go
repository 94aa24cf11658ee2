package gateway

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/memory"
	"github.com/regrow-archive/regrow/internal/gateway/recode"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func (g *Gateway) newRecoder(archive recode.Archive) *recode.Recoder {
	return &recode.Recoder{
		Catalog: g.S3.Catalog, Archive: archive, Cursors: cursors{g.Map.Records()}, Memory: memory.Of(g.Cluster()).Recoding,
		Narrow: g.narrow, Shards: g.shards, Timing: func() topology.Timing { return g.Cluster().Timing }, Log: g.Log,
		SitesIn: func() bool { return g.relay.Health().Sites() >= placement.FullWidth(g.Cluster()) },
		Work: func(ctx context.Context) bool {
			sites := &survey{reports: g.askSites(ctx, protocol.StatusRequest{ExtraWait: g.extraWait()})}
			return compose(g.Cluster(), g.Map.Snapshot(), sites).ThreeSiteBytes > 0
		},
	}
}

func (g *Gateway) narrow(id volume.ID) bool {
	v := g.Map.Snapshot().Volumes[id]
	return v != nil && len(v.Sites) < placement.FullWidth(g.Cluster())
}

// shards are this gateway's. The work goes to the sites that stayed in the last outage, since they have half of
// each stripe at hand. A cluster that never had a site out has none.
func (g *Gateway) shards() []recode.Shard {
	c := g.Cluster()
	var last *volume.Volume
	for _, v := range g.Map.Snapshot().Volumes {
		if len(v.Sites) < placement.FullWidth(c) && (last == nil || v.ID > last.ID) {
			last = v
		}
	}
	var workers []string
	for _, site := range c.Sites {
		for i := 0; i < len(site.Gateways) && last != nil && last.Index(site.ID) >= 0; i++ {
			workers = append(workers, site.Gateways[i].Name)
		}
	}
	return recode.Assign(len(c.Groups)-1, workers, g.relay.Answers, g.Self.Name)
}

// cursors keeps recoding's beside the cluster map.
type cursors struct{ records clustermap.Records }

func cursorKey(s recode.Shard) string { return "recode/" + s.String() }

func (c cursors) Load(ctx context.Context, s recode.Shard) (after []byte, err error) {
	err = c.records.Read(ctx, cursorKey(s), &after)
	return after, err
}

func (c cursors) Save(ctx context.Context, s recode.Shard, after []byte) error {
	return clustermap.UpdateRecord(ctx, c.records, cursorKey(s), func([]byte) []byte { return after })
}
