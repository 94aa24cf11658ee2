package clustermap

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Saved is the map as a backup keeps it. It leaves out the nodes' standing, so after a restore the
// healers doubt every slot and compare it with its peers.
type Saved struct {
	Volumes    map[volume.ID]*volume.Volume
	NextVolume volume.ID
	Draining   map[topology.NodeID]bool
	Budgets    map[Link]int64
	Totals     map[topology.SiteID]report.Totals
	Stamp      topology.Stamp
}

// Saved shares the snapshot's memory.
func (s *Snapshot) Saved() Saved {
	return Saved{s.Volumes, s.NextVolume, s.Draining, s.budgets, s.Totals, s.Stamp}
}

// Restore fills a map that is not Founded, and founds it in the last step.
func Restore(ctx context.Context, etcd *clientv3.Client, s Saved) error {
	ops := []clientv3.Op{put(stampKey, s.Stamp)}
	for id, v := range s.Volumes {
		ops = append(ops, put(volumeKey(id), v))
	}
	for node, draining := range s.Draining {
		ops = append(ops, put(drainKey(node), draining))
	}
	for l, budget := range s.Budgets {
		ops = append(ops, put(budgetKey(l), budget))
	}
	for site, totals := range s.Totals {
		ops = append(ops, put(totalsKey(site), totals))
	}
	for batch := range slices.Chunk(append(ops, put(nextKey, s.NextVolume)), 2*maxBatch) {
		if _, err := commit(ctx, etcd, []clientv3.Cmp{unchanged(nextKey, 0)}, batch...); err != nil {
			return fmt.Errorf("restoring the cluster map: %w", err)
		}
	}
	return nil
}
