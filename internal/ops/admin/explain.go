package admin

import (
	"context"

	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/explain"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

// Explain describes the current version of an object.
func (c *Client) Explain(ctx context.Context, bucket, key string) (explained *explain.Object, err error) {
	status, err := c.Status(ctx, true)
	if err != nil {
		return nil, err
	}
	err = c.WithMetadata(ctx, func(metadata recovery.Cluster) error {
		o, err := metadata.Catalog.Lookup(ctx, bucket, key)
		if err != nil {
			return err
		}
		extents, _, err := metadata.Catalog.Extents(ctx, bucket, o, 0, o.Size)
		if err != nil {
			return err
		}
		m, err := clustermap.Load(ctx, metadata.Map) // after the object, so that it has all its volumes
		if err != nil {
			return err
		}
		explained, err = explain.Facts{Cluster: c.cluster, Volumes: m.Volumes, Status: status}.Explain(bucket, o, extents)
		return err
	})
	return explained, err
}
