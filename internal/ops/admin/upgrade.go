package admin

import (
	"context"
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/change"
	"github.com/regrow-archive/regrow/internal/release"
)

// RaiseFormat takes the cluster to the newest format that this program knows, if every process knows it too. It gives
// the format from before. The format is part of the topology, so it is signed, only rises, and outlasts a restore.
func (c *Client) RaiseFormat(ctx context.Context) (was release.Format, _ error) {
	if _, err := c.Fetch(ctx); err != nil {
		return 0, err
	} else if err := release.CheckCluster(c.Cluster().Edition.ClusterFormat()); err != nil {
		return 0, err
	}
	seen, err := c.loadMap(ctx)
	if err != nil {
		return 0, err
	}
	cluster, newest := c.Cluster(), release.Supported.Newest
	e := cluster.Edition
	if was = e.ClusterFormat(); was == newest {
		return was, nil
	}
	status, err := c.Status(ctx, true)
	if err != nil {
		return was, err
	}
	if names := change.NotReadyFor(newest, cluster, status); len(names) > 0 {
		return was, fmt.Errorf("the cluster stays at format %d, since these have not said that they work at %d: %s. "+
			"Upgrade and start them, or take them out of the cluster file. `regrow status --detail` shows what each runs", was, newest, report.Some(names))
	}
	_, err = c.Apply(ctx, &Reviewed{Change: Change{Text: []byte(e.File())}, was: e, next: cluster, seen: seen, removed: e.RemovedNames(), format: newest})
	return was, err
}
