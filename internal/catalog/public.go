package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// PublicKey is the id of the access key that stands for everybody in a public bucket. Being a key, it is revoked,
// cached, saved and restored as the others are. It signs nothing, since its grant is the whole bucket and only its Permits narrow that.
func PublicKey(bucket string) string { return "public/" + bucket }

// IsPublicKey says whether an id is some bucket's PublicKey.
func IsPublicKey(id string) bool { return strings.HasPrefix(id, PublicKey("")) }

// noSecret is a PublicKey's Sealed. No key of the ring opens it, and a record with no secret at all would count as revoked.
var noSecret = []byte{0}

// Publish lets anyone read a bucket's objects and nothing else, until its PublicKey is revoked or the bucket is deleted.
func (c *Catalog) Publish(ctx context.Context, bucket string) error {
	return c.publish(ctx, bucket, func(*AccessKey) (Permits, string) { return nil, "" })
}

// PublishPrefix lets anyone read the objects under a prefix, and list them or not. What is public by other prefixes stays so.
func (c *Catalog) PublishPrefix(ctx context.Context, bucket, prefix string, listed bool) error {
	if strings.ContainsAny(prefix, "*?") {
		return fmt.Errorf("%w: a public prefix is no pattern, and can have neither * nor ?", ErrInvalid)
	}
	reading, listing := readingUnder(bucket, prefix), Permit{Actions: []string{ListBucket}, Resources: []string{bucket}}
	if prefix != "" {
		listing.PrefixLike = []string{prefix + "*"}
	}
	return c.publish(ctx, bucket, func(old *AccessKey) (permits Permits, _ string) {
		if old != nil {
			permits = slices.DeleteFunc(old.PublicPermits(), func(p Permit) bool { return p.equal(reading) || p.equal(listing) })
		}
		if permits = append(permits, reading); listed {
			permits = append(permits, listing)
		}
		return permits, ""
	})
}

func readingUnder(bucket, prefix string) Permit {
	return Permit{Actions: []string{GetObject}, Resources: []string{bucket + "/" + prefix + "*"}}
}

// PublicPermits says what a PublicKey allows.
func (k *AccessKey) PublicPermits() Permits {
	if k.Permits == nil {
		return Permits{readingUnder(strings.TrimPrefix(k.ID, PublicKey("")), "")}
	}
	return k.Permits
}

// SetPolicy replaces what anyone may do in a bucket. The document is kept only to be shown.
func (c *Catalog) SetPolicy(ctx context.Context, bucket string, permits Permits, document string) error {
	if len(permits) == 0 {
		return fmt.Errorf("%w: the policy allows nothing", ErrInvalid)
	}
	return c.publish(ctx, bucket, func(*AccessKey) (Permits, string) { return permits, document })
}

// Unpublish makes a bucket private. Doing it twice is no error.
func (c *Catalog) Unpublish(ctx context.Context, bucket string) error {
	_, err := c.revoke(ctx, PublicKey(bucket))
	return err
}

// Publication reads a bucket's PublicKey linearizably. It is nil if the bucket is private.
func (c *Catalog) Publication(ctx context.Context, bucket string) (*AccessKey, error) {
	_, _, k, err := c.readPublication(ctx, bucket)
	return k, err
}

func (c *Catalog) readPublication(ctx context.Context, bucket string) (b bucketRecord, row *keyValue, k *AccessKey, _ error) {
	seen, err := c.home().read(ctx, linearizable, one(bucketSpace+bucket), one(accessSpace+PublicKey(bucket)))
	if err != nil {
		return b, nil, nil, err
	}
	if b, err = decodeBucket(seen.first(0)); err != nil || b.State == absent {
		return b, nil, nil, cmp.Or(err, ErrNoSuchBucket)
	}
	if k, _ = decodeAccessKey(seen.first(1)); k != nil && (k.Unconfirmed || b.Created > k.Created.UnixMilli()) {
		k = nil
	}
	return b, seen.first(1), k, nil
}

// publish gives a bucket a new PublicKey. next gets the present one, or nil.
func (c *Catalog) publish(ctx context.Context, bucket string, next func(*AccessKey) (_ Permits, document string)) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	k := &AccessKey{ID: PublicKey(bucket), Sealed: noSecret, Note: "anyone, with no signature", Grants: map[string]Access{bucket: ReadOnly}}
	defer c.accessKeys.Remove(k.ID)
	for key := accessSpace + k.ID; ; {
		b, row, old, err := c.readPublication(ctx, bucket)
		if err != nil {
			return err
		}
		k.Created = fromMillis(b.Created) // by which a read or a restore tells whose it is
		k.Permits, k.Policy = next(old)
		r, err := c.home().write(ctx, txn{
			when: []clientv3.Cmp{unchanged(key, row), unchanged(bucketSpace+bucket, b.stored)},
			then: []clientv3.Op{clientv3.OpPut(key, encodeAccessKey(k)), touch(bucketSpace + bucket)}, // which stops a late delete of it

			otherwise: []clientv3.Op{c.openBucketRound(bucket)},
			wanted:    wantedIn(ctx),
			author:    authorIn(ctx),
		})
		if err != nil || r.Succeeded {
			return err
		}
	}
}

// Public is AccessKey for a bucket's PublicKey. Anyone can make a gateway ask, so a refusal is cached, and crosses no link
// while this site's member is known to be up to date.
func (c *Catalog) Public(ctx context.Context, bucket string) (*AccessKey, error) {
	id, now := PublicKey(bucket), c.now()
	if known, _ := c.accessKeys.Get(id); !known.fresh(now) {
		seen, err := c.home().readRecent(ctx, one(accessSpace+id))
		if err != nil {
			return nil, err
		}
		if k, _ := decodeAccessKey(seen.first(0)); k == nil || k.Unconfirmed {
			c.accessKeys.Add(id, cached[*AccessKey]{nil, now})
		}
	}
	return c.AccessKey(ctx, id)
}

type anyoneKey struct{}

// AsAnyone gives the context for reads that k, a bucket's PublicKey, allows. They give ErrNotPublic in a later bucket of that name.
func AsAnyone(ctx context.Context, k *AccessKey) context.Context {
	return context.WithValue(ctx, anyoneKey{}, k)
}

// checkReader ties a public key, which was read earlier and from a cache, to the bucket that a read has found.
func (c *Catalog) checkReader(ctx context.Context, bucket string, b bucketRecord) error {
	k, anonymous := ctx.Value(anyoneKey{}).(*AccessKey)
	if !anonymous || b.Created <= k.Created.UnixMilli() {
		return nil
	}
	c.forgetBucket(bucket)
	return ErrNotPublic
}
