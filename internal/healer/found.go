package healer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

const (
	censusPause = 200 * time.Millisecond // for each 64 nodes, while they start
	orphanPause = 10 * time.Second
)

var errOrphaned = errors.New("nodes hold data but the cluster map is empty, so the metadata was lost; " +
	"nothing is written or freed until `regrow restore` has run")

var errNewEra = errors.New("its first era has just begun")

// found sets up the catalog of a new cluster. It refuses if any node holds data: new volumes would
// take the old ones' ids, and an empty catalog would call every stripe dead.
func (h *leader) found(ctx context.Context, m *clustermap.Snapshot) error {
	c := h.Cluster()
	client := wire.NewClient(h.Cluster, h.site, h.Identity) // so that no connection to another site's node stays
	defer client.Close()
	via := func(topology.SiteID) *wire.Client { return client }

	// This site's nodes cost nothing to ask, and usually give the reason to wait.
	nodes := census.Take(ctx, c.Sites[h.site:h.site+1], via)
	if len(nodes.Holdings) == 0 && len(nodes.Silent) >= c.PerSite {
		return fmt.Errorf("%d of this site's nodes do not answer yet", len(nodes.Silent))
	} else if len(nodes.Holdings) == 0 {
		nodes = census.TakeFrom(ctx, c, h.site, client)
	}
	if len(nodes.Holdings) > 0 {
		return fmt.Errorf("%w. If they are disks of an earlier cluster, as %s may be, empty them", errOrphaned, nodes.Holdings[0].Node.Name)
	}
	if err := nodes.Fits(c); err != nil {
		return err
	} else if m.Era != 0 { // which a conclusive census began. Its tokens have since made the nodes look used
		return h.Catalog.Format(ctx, m.Era)
	} else if err := nodes.Conclusive(c); err != nil {
		return err
	}
	// If a catalog group is set up, the map was erased, and what the nodes hold against it must stand.
	if lost, err := h.Catalog.Blank(ctx); err != nil || slices.Contains(lost, false) {
		return err
	}
	return cmp.Or(h.Map.Found(ctx, lineage.EraFrom(volume.EpochAt(time.Now()))), errNewEra)
}

// foundOrWait paces the attempts, each of which calls every node.
func (h *leader) foundOrWait(ctx context.Context, m *clustermap.Snapshot) bool {
	err := h.found(ctx, m)
	if errors.Is(err, errOrphaned) && !h.Map.Snapshot().Founded() { // or else another site was quicker
		h.Log.Error(err.Error())
		pace.Sleep(ctx, orphanPause)
	} else if err != nil {
		h.Log.Info("waiting to set up the cluster", "reason", err)
		pace.Sleep(ctx, censusPause*time.Duration(1+len(h.Cluster().Sites[h.site].Nodes)/64))
	}
	return err == nil
}
