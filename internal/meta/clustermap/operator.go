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

// SetDraining starts or ends moving every slot off some nodes, whatever else has happened.
func SetDraining(ctx context.Context, etcd *clientv3.Client, nodes []topology.NodeID, draining bool) error {
	return setAll(ctx, etcd, drainKey, nodes, draining)
}

// A topology, a drain and a window of maintenance are each judged against all three. So each is set only if none has been
// since the snapshot that it was judged by, and two operators cannot each be told that their change is safe, when both
// together are not. The end of a drain takes nothing away, and does not count.
func noneSince(etcd *clientv3.Client, revision int64) []clientv3.Cmp {
	older := func(key string) clientv3.Cmp { return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1) }
	return append(unfenced(etcd), older(editionKey), older(windowsKey), older(drainPrefix).WithPrefix())
}

// TakesMoreThan says that a drain or a window has been set since an earlier snapshot.
func (s *Snapshot) TakesMoreThan(earlier *Snapshot) bool {
	for id := range s.Draining {
		if !earlier.Draining[id] {
			return true
		}
	}
	for name, until := range s.Maintenance {
		if until > earlier.Maintenance[name] {
			return true
		}
	}
	return false
}

// StartDrains is SetDraining for drains that were judged by a snapshot. It gives ErrChanged if they must be judged again.
func StartDrains(ctx context.Context, etcd *clientv3.Client, since *Snapshot, nodes []topology.NodeID) error {
	revision := since.Revision
	for batch := range slices.Chunk(nodes, 2*maxBatch) {
		var ops []clientv3.Op
		for _, id := range batch {
			ops = append(ops, put(drainKey(id), true))
		}
		done, err := commit(ctx, etcd, noneSince(etcd, revision), ops...)
		if err != nil {
			return err
		}
		revision = done.Header.Revision
	}
	return nil
}

// SetMaintenance replaces the windows of a snapshot. It gives ErrChanged if they must be judged again.
func SetMaintenance(ctx context.Context, etcd *clientv3.Client, since *Snapshot, windows maintenance.Windows) error {
	_, err := commit(ctx, etcd, noneSince(etcd, since.Revision), put(windowsKey, windows))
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
