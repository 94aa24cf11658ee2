package admin

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Check asks the nodes for every object under a prefix of a bucket, or in all buckets if that is empty.
func (c *Client) Check(
	ctx context.Context, bucket, prefix string, depth protocol.Depth, progress func(checked int64),
) (result *check.Result, err error) {
	ctx = access.Unarchived(ctx) // it is needed most while too few nodes can store the log
	err = c.withChecker(ctx, func(checker *check.Checker, register check.Register) error {
		if m := checker.Map.Snapshot(); !m.Founded() || m.Refusal() != nil {
			return errors.New("the cluster map is empty or has gone back, so nothing says where objects lie; see `regrow restore --help`")
		}
		if bucket != "" {
			if _, err := checker.Catalog.Bucket(ctx, bucket); err != nil {
				return err
			}
		}
		served := c.keyFinder(ctx, c.ringOfGateways)
		checker.Keys = func(context.Context) stripe.KeyFinder { return served }
		result, err = checker.Run(ctx, catalog.Walk{Bucket: bucket, Prefix: prefix}, depth, register, progress)
		return err
	})
	return result, err
}

func (c *Client) withChecker(ctx context.Context, f func(*check.Checker, check.Register) error) error {
	return c.WithMetadata(ctx, func(metadata recovery.Cluster) error {
		m := clustermap.New(metadata.Map, slog.New(slog.DiscardHandler))
		following, stop := context.WithCancel(ctx)
		var wg sync.WaitGroup
		defer wg.Wait()
		defer stop()
		wg.Go(func() { m.Follow(following) })
		if _, err := m.Sync(ctx); err != nil {
			return err
		}
		sites := &check.Gateways{Cluster: c.Cluster, Via: metadata.Via}
		return f(&check.Checker{Cluster: c.Cluster, Catalog: metadata.Catalog, Map: m, Inspect: sites.Inspect}, check.Register{Records: m.Records()})
	})
}
