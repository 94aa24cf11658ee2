package census

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	startingPause = 200 * time.Millisecond // for each 64 nodes
	orphanPause   = 10 * time.Second
)

// ErrOrphaned says that a cluster with an empty map is not a new one.
var ErrOrphaned = errors.New("nodes hold data but the cluster map is empty, so the metadata was lost; " +
	"nothing is written or freed until `regrow restore` has run")

// CheckEmpty is nil if no node holds data, so that a cluster may be set up. Otherwise new volumes would take the old ones' ids,
// and an empty catalog would call every stripe dead. begun says that a conclusive census has begun the map's first era,
// whose tokens have since made the nodes look used.
func CheckEmpty(ctx context.Context, c *topology.Cluster, home topology.SiteID, client *wire.Client, begun bool) error {
	// This site's nodes cost nothing to ask, and usually give the reason to wait.
	nodes := Take(ctx, c.Sites[home:home+1], func(topology.SiteID) *wire.Client { return client })
	if len(nodes.Holdings) == 0 && len(nodes.Silent) >= c.PerSite {
		return fmt.Errorf("%d of this site's nodes do not answer yet", len(nodes.Silent))
	} else if len(nodes.Holdings) == 0 {
		nodes = TakeFrom(ctx, c, home, client)
	}
	if len(nodes.Holdings) > 0 {
		return fmt.Errorf("%w. If they are disks of an earlier cluster, as %s may be, empty them", ErrOrphaned, nodes.Holdings[0].Node.Name)
	} else if begun {
		return nodes.Fits(c)
	}
	return nodes.Conclusive(c)
}

// RetryAfter paces CheckEmpty, which calls every node.
func RetryAfter(err error, home *topology.Site) time.Duration {
	if errors.Is(err, ErrOrphaned) {
		return orphanPause
	}
	return startingPause * time.Duration(1+len(home.Nodes)/64)
}
