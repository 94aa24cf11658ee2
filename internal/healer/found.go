package healer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// mostFounding is how many volumes fit into one change of the map.
const mostFounding = 100

// checkNew is nil if the first volumes may be opened.
func (h *leader) checkNew(ctx context.Context, m *clustermap.Snapshot) error {
	blank, err := h.Catalog.Blank(access.Unarchived(ctx)) // no segment can be stored until there is a volume
	if err != nil {
		return err
	} else if slices.Contains(blank, true) {
		return errors.New("no gateway has set up the catalog; their logs say why")
	}
	client := wire.NewClient(h.Cluster, h.site, h.Identity) // so that no connection to another site's node stays
	defer client.Close()
	return census.CheckEmpty(ctx, h.Cluster(), h.site, client, m.Era != 0)
}

// found opens a cluster's first volumes, of every kind. Gateways add any that do not fit into one change.
func (h *leader) found(ctx context.Context, m *clustermap.Snapshot, health *placement.Health, rng *rand.Rand) error {
	var first []*volume.Volume
	kinds := placement.Kinds(h.Cluster())
	for _, kind := range kinds {
		n := min(health.For(kind).Shortfall(m.Volumes), mostFounding/len(kinds))
		first = append(first, health.For(kind).Open(m.Volumes, m.NextVolume+volume.ID(len(first)), n, rng)...)
	}
	if len(first) == 0 || !h.foundOrWait(ctx, m) {
		return nil
	}
	return h.create(ctx, m, first)
}

// foundOrWait paces the attempts.
func (h *leader) foundOrWait(ctx context.Context, m *clustermap.Snapshot) bool {
	err := h.checkNew(ctx, m)
	if err != nil && !h.Map.Snapshot().Founded() { // or else another site was quicker
		h.Log.Info("waiting to open the first volumes", "reason", err)
		// The data that the census found may be the first segment, in a volume that this copy of the map is about to show.
		until := time.Now().Add(census.RetryAfter(err, h.Cluster().Sites[h.site]))
		for time.Now().Before(until) && !h.Map.Snapshot().Founded() && pace.Sleep(ctx, 100*time.Millisecond) == nil {
		}
	}
	return err == nil
}
