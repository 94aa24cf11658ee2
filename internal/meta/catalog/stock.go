package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Stock is for benchmarks. It leaves the keys that writing these objects and pruning would, a hundred times faster.
// It checks nothing: their blobs must ascend, and no other call's may lie between them.
func (c *Catalog) Stock(ctx context.Context, bucket string, objects []*Object) error {
	ops, refs := make([][]clientv3.Op, len(c.groups)), make([][]bundled, len(c.groups))
	flush := func(g stripe.Group) {
		if len(refs[g]) > 0 {
			ops[g] = append(ops[g], putBundles(refs[g][len(refs[g])-1].blob(), refs[g])...)
		}
		refs[g] = nil
	}
	for _, o := range objects {
		g := c.Group(bucket, o.Key)
		ops[g] = append(ops[g], c.groups[g].putListed(objectKey(bucket, o.Key), encodeObject(o))...)
		for _, w := range (Entry{Object: o}).Writes() {
			owner := reference{Bucket: bucket, Key: o.Key}
			if w.Part > 0 {
				owner.Upload, owner.Part = o.Upload, uint16(w.Part)
			}
			r := bundled{Key: []byte(refKey(w.Extents[0])), Value: []byte(encode(owner))}
			if c.groups[g].ledger != nil {
				ops[g] = append(ops[g], clientv3.OpPut(string(r.Key), string(r.Value)))
				continue
			}
			if len(refs[g]) > 0 && period(refs[g][0].blob()) != period(r.blob()) {
				flush(g)
			}
			refs[g] = append(refs[g], r)
		}
	}
	return c.eachGroup(func(g *group) error {
		flush(g.id)
		return g.writeAll(ctx, ops[g.id])
	})
}
