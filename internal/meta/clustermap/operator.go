package clustermap

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// SetBudget sets the repair budget of some links, in bytes a second. Zero restores the default.
func SetBudget(ctx context.Context, etcd *clientv3.Client, links []Link, budget int64) error {
	return setAll(ctx, etcd, budgetKey, links, budget)
}

// SetLimit sets the bytes a second that repair may rebuild or move in each of some sites. Zero lifts the limit.
func SetLimit(ctx context.Context, etcd *clientv3.Client, sites []topology.SiteID, limit int64) error {
	return setAll(ctx, etcd, limitKey, sites, limit)
}

// SetPaused pauses or resumes repair in some sites.
func SetPaused(ctx context.Context, etcd *clientv3.Client, sites []topology.SiteID, paused bool) error {
	return setAll(ctx, etcd, pauseKey, sites, paused)
}

// SetDraining starts or ends moving every slot off some nodes.
func SetDraining(ctx context.Context, etcd *clientv3.Client, nodes []topology.NodeID, draining bool) error {
	return setAll(ctx, etcd, drainKey, nodes, draining)
}

// SetMaintenance replaces the windows, unless they have changed since a snapshot. So two operators cannot each be
// told that their part is safe to stop, when both together are not.
func SetMaintenance(ctx context.Context, etcd *clientv3.Client, since *Snapshot, windows maintenance.Windows) error {
	_, err := commit(ctx, etcd, append(unfenced(etcd), unchanged(windowsKey, since.revisions[windowsKey])), put(windowsKey, windows))
	return err
}

// setAll gives some records one value. The zero value deletes them.
func setAll[K any, V comparable](ctx context.Context, etcd *clientv3.Client, key func(K) string, all []K, value V) error {
	var ops []clientv3.Op
	for _, k := range all {
		if value == *new(V) {
			ops = append(ops, clientv3.OpDelete(key(k)))
		} else {
			ops = append(ops, put(key(k), value))
		}
	}
	for batch := range slices.Chunk(ops, 2*maxBatch) {
		if _, err := commit(ctx, etcd, unfenced(etcd), batch...); err != nil {
			return err
		}
	}
	return nil
}
