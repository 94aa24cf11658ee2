package clustermap

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Saved is the map as a backup keeps it. It leaves out the nodes' standing, so after a restore the
// healers compare every slot with its peers. Nor would anyone want an old pause or maintenance back.
type Saved struct {
	Volumes    map[volume.ID]*volume.Volume
	NextVolume volume.ID
	Draining   map[topology.NodeID]bool
	Budgets    map[Link]int64
	Limits     map[topology.SiteID]int64
	Totals     map[topology.SiteID]report.Totals
	Stamp      topology.Stamp
	Era        lineage.Era
	Cluster    topology.ClusterID

	// Only a restore sets these. Held are the sites whose repair is paused until the settings are back.
	Unsettled bool              `cbor:"-"`
	Held      []topology.SiteID `cbor:"-"`
}

// Saved shares the snapshot's memory.
func (s *Snapshot) Saved() Saved {
	return Saved{s.Volumes, s.NextVolume, s.Draining, s.budgets, s.Limits, s.Totals, s.Stamp, s.Era, s.Cluster(), false, nil}
}

// Restore replaces a map that is fenced or not Founded, and opens it in the last step.
func Restore(ctx context.Context, etcd *clientv3.Client, s Saved) error {
	return RestoreDespite(ctx, etcd, s, Loss{})
}

// RestoreDespite is Restore for a map that may lack volumes. The step that opens it records the loss, joined with any that it had.
func RestoreDespite(ctx context.Context, etcd *clientv3.Client, s Saved, loss Loss) error {
	ops := []clientv3.Op{put(stampKey, stampRecord{s.Stamp, s.Cluster})}
	for id, v := range s.Volumes {
		op, err := putVolume(id, v)
		if err != nil {
			return err
		}
		ops = append(ops, op)
	}
	for node, draining := range s.Draining {
		ops = append(ops, put(drainKey(node), draining))
	}
	for l, budget := range s.Budgets {
		ops = append(ops, put(budgetKey(l), budget))
	}
	for site, limit := range s.Limits {
		ops = append(ops, put(limitKey(site), limit))
	}
	for site, totals := range s.Totals {
		ops = append(ops, put(totalsKey(site), totals))
	}
	for _, site := range s.Held {
		ops = append(ops, put(pauseKey(site), true))
	}
	if s.Unsettled {
		ops = append(ops, put(unsettledKey, true))
	}
	claim, err := FenceOf(etcd).Claim(ctx, nextKey)
	if err != nil {
		return fmt.Errorf("restoring the cluster map: %w", err)
	}
	old, err := Load(ctx, etcd)
	if err != nil {
		return err
	}
	for id := range old.Volumes {
		if s.Volumes[id] == nil {
			ops = append(ops, clientv3.OpDelete(volumeKey(id)))
		}
	}
	last := append(claim.Lift(s.Era), clientv3.OpDelete(standingPrefix, clientv3.WithPrefix()), put(nextKey, s.NextVolume))
	if loss != (Loss{}) {
		last = append(last, put(lossKey, Loss{loss.Era, loss.Log || old.Loss.Log}))
	}
	for _, batch := range append(slices.Collect(slices.Chunk(ops, 2*maxBatch)), last) {
		if _, err := commit(ctx, etcd, []clientv3.Cmp{claim.Stands()}, batch...); err != nil {
			return fmt.Errorf("restoring the cluster map: %w", err)
		}
	}
	return nil
}
