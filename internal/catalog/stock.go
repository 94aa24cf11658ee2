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
		put := func(key, value string) { ops[g] = append(ops[g], clientv3.OpPut(key, value)) }
		StockRecord(bucket, o, put)
		StockReferences(bucket, o, put)
	}
	return c.eachGroup(func(g *group) error { return g.writeAll(ctx, ops[g.id]) })
}

// StockRecord gives the row of an object, as Stock writes it.
func StockRecord(bucket string, o *Object, put func(key, value string)) {
	put(objectKey(bucket, o.Key), encodeObject(o))
}

// StockReferences gives the rows that lead from an object's stripes to it, as Stock writes them.
func StockReferences(bucket string, o *Object, put func(key, value string)) {
	for _, w := range (Entry{Object: o}).Writes() {
		owner := reference{Bucket: bucket, Key: o.Key}
		if w.Part > 0 {
			owner.Upload, owner.Part = o.Upload, uint16(w.Part)
		}
		put(refKey(w.Extents[0]), encode(owner))
	}
}

// StockStamp gives the rows that Format leaves in a catalog of one group.
func StockStamp(put func(key, value string)) {
	for _, op := range formatting(encode(stampRecord{Group: 0, Of: 1})) {
		put(string(op.KeyBytes()), string(op.ValueBytes()))
	}
}
