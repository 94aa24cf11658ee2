package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// foundingDelay is how much longer each gateway waits than the one before, so that usually only one calls every node.
const foundingDelay = 400 * time.Millisecond

// found sets up the metadata of a new cluster, and returns once the healers have opened volumes. It is not left to them, since
// an erased group looks like a new one, and whoever may set it up can have it answer that every object is absent.
func (g *Gateway) found(ctx context.Context) {
	c := g.Cluster()
	home := c.Sites[g.Self.Site]
	place := slices.IndexFunc(home.Gateways, func(p *topology.Process) bool { return p.Name == g.Self.Name })
	pause := foundingDelay * time.Duration(place*len(c.Sites)+int(home.ID))
	for pace.Sleep(ctx, pause) == nil && !g.Map.Snapshot().Founded() {
		err := g.setUp(ctx, g.Map.Snapshot())
		switch {
		case err == nil || g.Map.Snapshot().Founded():
		case errors.Is(err, census.ErrOrphaned):
			g.Log.Error(err.Error())
		default:
			g.Log.Info("waiting to set up the cluster", "reason", err)
		}
		pause = census.RetryAfter(err, home)
	}
}

// setUp can be repeated, also by several gateways at once.
func (g *Gateway) setUp(ctx context.Context, m *clustermap.Snapshot) error {
	ctx = access.Unarchived(ctx) // no volume is opened until this is done
	blank, err := g.S3.Catalog.Lost(ctx)
	if err != nil || m.Revision == 0 || !slices.Contains(blank, true) {
		return err
	}
	if err := g.checkEmpty(ctx, m); err != nil {
		return err
	}
	if m.Era == 0 {
		if slices.Contains(blank, false) { // what the nodes hold against the map must then stand
			return errors.New("the cluster map and some catalog groups were erased; run `regrow restore`")
		}
		if err := g.Map.Found(ctx, lineage.EraFrom(volume.EpochAt(time.Now()))); err != nil {
			return err
		}
		if m, err = g.Map.Sync(ctx); err != nil || m.Era == 0 { // another gateway's era may have come first
			return err
		}
	}
	return g.S3.Catalog.Format(ctx)
}

func (g *Gateway) checkEmpty(ctx context.Context, m *clustermap.Snapshot) error {
	client := wire.NewClient(g.Cluster, g.Self.Site, g.Identity) // so that no connection to another site's node stays
	defer client.Close()
	return census.CheckEmpty(ctx, g.Cluster(), g.Self.Site, client, m.Era != 0)
}
