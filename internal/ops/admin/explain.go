package admin

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/ops/explain"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// readUpTo is the size of the largest object whose fragments Explain has read. For others it asks the indexes.
const readUpTo = 1 << 30

// Explain describes an object as the nodes have it. The key may name a version: see catalog.ParseName.
func (c *Client) Explain(ctx context.Context, bucket, key string) (explained *explain.Object, err error) {
	ctx = access.Unarchived(ctx) // so that it answers while too few nodes can store the log
	var facts explain.Facts
	if facts.Status, err = c.Status(ctx, true); err != nil {
		return nil, err
	}
	err = c.withChecker(ctx, func(checker *check.Checker, _ check.Register) error {
		name := catalog.ParseName(bucket, key)
		o, err := checker.Catalog.LookupVersion(ctx, bucket, name.Key, name.Version)
		if err != nil {
			return err
		}
		stored := catalog.Stored{Name: name, Revision: o.Revision}
		if stored.Extents, _, err = checker.Catalog.Extents(ctx, bucket, o, 0, o.Size); err != nil {
			return err
		}
		depth := protocol.InIndex
		facts.Read = o.Size <= readUpTo
		if facts.Read {
			depth = protocol.OnDisk
		}
		found, err := checker.Examine(ctx, []catalog.Stored{stored}, depth)
		if err != nil {
			return err
		}
		facts.Cluster, facts.Volumes = c.Cluster(), checker.Map.Snapshot().Volumes
		for _, f := range found {
			if f.Revision != o.Revision {
				return errors.New("the object was replaced meanwhile; run this again")
			}
			facts.Volumes, facts.Silent, facts.Lacking = f.Seen.Volumes, f.Seen.Silent, f.Seen.Lacking
			facts.Unreadable = f.Grade >= check.Unreachable
		}
		explained, err = facts.Explain(bucket, o, stored.Extents)
		return err
	})
	return explained, err
}
