package gateway

import (
	"context"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/recode"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func (g *Gateway) narrow(id volume.ID) bool {
	v := g.Map.Snapshot().Volumes[id]
	return v != nil && len(v.Sites) < placement.FullWidth(g.Cluster())
}

// outlook is clear only in the first site's first gateway. Recoding needs every site, so it
// loses nothing by depending on that one. A cluster that never had a site out is not even polled.
func (g *Gateway) outlook(ctx context.Context) recode.Outlook {
	if g.Self.Site != 0 || !g.relay.First() || g.relay.Health().Sites() < placement.FullWidth(g.Cluster()) ||
		!slices.ContainsFunc(slices.Collect(maps.Keys(g.Map.Snapshot().Volumes)), g.narrow) {
		return recode.Outlook{}
	}
	s := g.gather(ctx, protocol.StatusRequest{})
	return recode.Outlook{Clear: s.Healthy, Work: s.ThreeSiteBytes > 0}
}
