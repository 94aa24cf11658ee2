package catalog

import (
	"cmp"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Tag is one of the pairs with which a client marks a version or a bucket.
type Tag struct {
	_          struct{} `cbor:",toarray"`
	Key, Value string
}

// Tags ascend by their keys, which differ.
type Tags []Tag

// Bytes is the length of all their text.
func (tags Tags) Bytes() (n int) {
	for _, t := range tags {
		n += len(t.Key) + len(t.Value)
	}
	return n
}

// SetTags replaces a version's tags. A write-once bucket refuses, since its objects are read without asking whether they have changed.
func (c *Catalog) SetTags(ctx context.Context, n Name, tags Tags) (*Object, error) {
	event := EventTag
	if len(tags) == 0 {
		event = EventUntag
	}
	// The labels keep the former tags, by which a lifecycle rule might erase the object. So if its record is ever lost, a restore
	// must set it aside.
	mark := c.markRefused(n.Bucket, n.Key)
	return c.amend(ctx, n, event, func(b bucketRecord, o *Object) error {
		if err := (Condition{}).mayReplace(b); err != nil {
			return fmt.Errorf("%w, and its objects keep the tags that they were written with", err)
		} else if err := c.Room(n.Bucket, n.Key); err != nil && tags.Bytes() > o.Tags.Bytes() {
			return err
		}
		o.Tags = tags
		return nil
	}, mark)
}

// bucketTags has a row of its own, since the bucket's record is read with every key.
type bucketTags struct {
	Life int64 `cbor:"1,keyasint"` // its bucket's Created
	Tags Tags  `cbor:"2,keyasint,omitempty"`
}

func putTags(bucket string, life int64, tags Tags) clientv3.Op {
	return clientv3.OpPut(tagSpace+bucket, encode(bucketTags{life, tags}))
}

// SetBucketTags replaces a bucket's tags.
func (c *Catalog) SetBucketTags(ctx context.Context, name string, tags Tags) error {
	if err := c.room(c.home().id); err != nil && len(tags) > 0 {
		return err
	}
	row := tagSpace + name
	ch := change{
		group: c.home(), bucket: name, reads: []span{one(row)},
		decide: func(_ context.Context, b bucketRecord, seen snapshot) (txn, error) {
			put := putTags(name, b.Created, tags) // even of none, which stops a change that was given up
			return txn{when: []clientv3.Cmp{unchanged(row, seen.first(0))}, then: []clientv3.Op{put}}, nil
		},
	}
	return c.apply(ctx, c.inTurn(ch, roundOf(name, tagSpace)))
}

// BucketTags reads them linearizably.
func (c *Catalog) BucketTags(ctx context.Context, name string) (Tags, error) {
	seen, err := c.home().read(ctx, linearizable, one(bucketSpace+name), one(tagSpace+name))
	if err != nil {
		return nil, err
	}
	b, err := decodeBucket(seen.first(0))
	if err != nil || b.State == absent {
		return nil, cmp.Or(err, ErrNoSuchBucket)
	} else if seen.first(1) == nil {
		return nil, nil
	}
	stored, err := decode[bucketTags](seen.first(1).Value)
	if stored.Life != b.Created {
		return nil, err
	}
	return stored.Tags, err
}
