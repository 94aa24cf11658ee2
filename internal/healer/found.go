package healer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/census"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	censusPause = 200 * time.Millisecond // for each 64 nodes, while they start
	orphanPause = 10 * time.Second
)

var errOrphaned = errors.New("nodes hold data but the cluster map is empty, so the metadata was lost; " +
	"nothing is written or freed until `regrow restore` has run")

// found sets up the catalog of a new cluster. It refuses if any node holds data: new volumes would
// take the old ones' ids, and an empty catalog would call every stripe dead.
func (h *leader) found(ctx context.Context) error {
	c := h.Cluster()
	client := wire.NewClient(h.Cluster, h.site, h.Identity) // so that no connection to another site's node stays
	defer client.Close()
	via := func(topology.SiteID) *wire.Client { return client }

	// This site's nodes cost nothing to ask, and usually give the reason to wait.
	nodes := census.Take(ctx, c.Sites[h.site:h.site+1], via)
	if len(nodes.Holdings) == 0 && len(nodes.Silent) >= c.PerSite {
		return fmt.Errorf("%d of this site's nodes do not answer yet", len(nodes.Silent))
	} else if len(nodes.Holdings) == 0 {
		nodes = census.Take(ctx, c.Sites, via)
	}
	if len(nodes.Holdings) > 0 {
		return errOrphaned
	}
	if err := nodes.Conclusive(c); err != nil {
		return err
	}
	return h.Catalog.Format(ctx)
}

// foundOrWait paces the attempts, each of which calls every node.
func (h *leader) foundOrWait(ctx context.Context) bool {
	err := h.found(ctx)
	if errors.Is(err, errOrphaned) && !h.Map.Snapshot().Founded() { // or else another site was quicker
		h.Log.Error(err.Error())
		pace.Sleep(ctx, orphanPause)
	} else if err != nil {
		h.Log.Info("waiting to set up the cluster", "reason", err)
		pace.Sleep(ctx, censusPause*time.Duration(1+len(h.Cluster().Sites[h.site].Nodes)/64))
	}
	return err == nil
}
