package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Stock is for benchmarks. It leaves the keys that writing these objects and pruning would, a hundred times faster.
// It checks nothing.
func (c *Catalog) Stock(ctx context.Context, bucket string, objects []*Object) error {
	ops := make([][]clientv3.Op, len(c.groups))
	for _, o := range objects {
		g := c.Group(bucket, o.Key)
		ops[g] = append(ops[g], clientv3.OpPut(objectKey(bucket, o.Key), encodeObject(o)))
		for _, w := range (Entry{Object: o}).Writes() {
			owner := reference{Bucket: bucket, Key: o.Key}
			if w.Part > 0 {
				owner.Upload, owner.Part = o.Upload, uint16(w.Part)
			}
			ops[g] = append(ops[g], clientv3.OpPut(refKey(w.Extents[0]), encode(owner)))
		}
	}
	return c.eachGroup(func(g *group) error { return g.writeAll(ctx, ops[g.id]) })
}
