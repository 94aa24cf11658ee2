package catalog

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A change that was given up may still be on its way, and applies if what it saw is unchanged. So a request that finds its work
// done writes those rows anew, and only then looks at what it will report. A change whose client still waits just tries again.

// Reaffirm stops the changes that could replace or erase one version.
func (c *Catalog) Reaffirm(ctx context.Context, bucket string, o *Object) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	g, s := c.groupOf(bucket, o.Key), replacement{c: c, bucket: bucket, key: o.Key}
	for {
		seen, err := g.read(ctx, linearizable, replacementReads(bucket, o.Key)...)
		if err == nil {
			err = s.awaitTurn(ctx, seen)
		}
		if errors.Is(err, errReread) {
			continue
		} else if err != nil {
			return err
		}
		t := txn{then: []clientv3.Op{touch(objectKey(bucket, o.Key))}}
		if o.rank != 0 {
			t.then = append(t.then, touch(o.recordKey(bucket)))
		}
		if r, err := g.write(ctx, s.keepToRound(t, seen)); err != nil || r.Succeeded {
			return err
		}
	}
}

// ReaffirmBucket stops the changes of a bucket's settings, and of all its keys.
func (c *Catalog) ReaffirmBucket(ctx context.Context, name string) error {
	return c.Configure(ctx, name, func(*Settings) {})
}
