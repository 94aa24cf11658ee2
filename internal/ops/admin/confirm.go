package admin

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/clustermap"
)

// Confirm is for a command that finds the topology as it should be. No change that was given up earlier can apply afterwards.
func (c *Client) Confirm(ctx context.Context) error {
	return c.decide(ctx, func(etcd *clientv3.Client, m *clustermap.Snapshot) error { return clustermap.Confirm(ctx, etcd, m) })
}
