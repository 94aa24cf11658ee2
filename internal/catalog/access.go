package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	mostCached = 4096
	cacheFor   = time.Second // the delay of a revocation, beyond the lag of this site's member
)

// accessRecord has no secret once revoked. It stays, so that a late creation cannot bring it back.
type accessRecord struct {
	Secret  string            `cbor:"1,keyasint,omitempty"`
	Note    string            `cbor:"2,keyasint,omitempty"`
	Created int64             `cbor:"3,keyasint,omitempty"`
	Grants  map[string]Access `cbor:"4,keyasint,omitempty"`

	Unconfirmed bool   `cbor:"5,keyasint,omitempty"`
	Sealed      []byte `cbor:"6,keyasint,omitempty"` // in the place of Secret
}

func (r accessRecord) revoked() bool { return r.Secret == "" && r.Sealed == nil }

// cached is a record as it was read a moment ago.
type cached[T any] struct {
	value T
	read  time.Time
}

func (c cached[T]) fresh(now time.Time) bool { return now.Sub(c.read).Abs() < cacheFor }

func encodeAccessKey(k *AccessKey) string {
	return encode(accessRecord{k.Secret, k.Note, k.Created.UnixMilli(), k.Grants, k.Unconfirmed, k.Sealed})
}

// decodeAccessKey returns nil for a key that is absent or revoked.
func decodeAccessKey(kv *keyValue) (*AccessKey, error) {
	if kv == nil {
		return nil, nil
	}
	r, err := decode[accessRecord](kv.Value)
	if err != nil || r.revoked() {
		return nil, err
	}
	return &AccessKey{string(kv.Key[len(accessSpace):]), r.Secret, r.Note, fromMillis(r.Created), r.Grants, r.Unconfirmed, r.Sealed}, nil
}

// NewAccessKey draws a random id and secret.
func NewAccessKey(note string, grants map[string]Access) *AccessKey {
	return &AccessKey{ID: "RG" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40], Note: note, Grants: maps.Clone(grants)}
}

// CreateAccessKey stores a new key. Doing it twice makes one key, and is no error.
func (c *Catalog) CreateAccessKey(ctx context.Context, k *AccessKey) error {
	c.date(&k.Created)
	_, err := c.home().write(ctx, txn{
		when: []clientv3.Cmp{unchanged(accessSpace+k.ID, nil)},
		then: []clientv3.Op{clientv3.OpPut(accessSpace+k.ID, encodeAccessKey(k))},
	})
	return err
}

// PublicKey is the id of the access key that stands for everybody in a public bucket. Being a key, it is revoked,
// cached, saved and restored as the others are. Nobody is told its secret.
func PublicKey(bucket string) string { return "public/" + bucket }

// Publish gives a bucket its PublicKey, until that is revoked or the bucket is deleted.
func (c *Catalog) Publish(ctx context.Context, bucket string) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	k := NewAccessKey("anyone, with no signature", map[string]Access{bucket: ReadOnly})
	k.ID = PublicKey(bucket)
	defer c.accessKeys.Remove(k.ID)
	for key := accessSpace + k.ID; ; {
		b, err := c.readBucket(ctx, bucket)
		if err != nil {
			return err
		}
		k.Created = fromMillis(b.Created) // by which a read or a restore tells whose it is
		seen, err := c.home().read(ctx, linearizable, one(key))
		if err != nil {
			return err
		}
		r, err := c.home().write(ctx, txn{
			when: []clientv3.Cmp{unchanged(key, seen.first(0)), unchanged(bucketSpace+bucket, b.stored)},
			then: []clientv3.Op{clientv3.OpPut(key, encodeAccessKey(k)), touch(bucketSpace + bucket)}, // which stops a late delete of it

			otherwise: []clientv3.Op{c.openBucketRound(bucket)},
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

// forgetBucket drops what is cached of a bucket that has been deleted.
func (c *Catalog) forgetBucket(name string) {
	c.accessKeys.Remove(PublicKey(name))
	c.settings.Remove(name)
}

var revoked = encode(accessRecord{})

func (c *Catalog) revocation(id string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(accessSpace+id, revoked)}
}

// RevokeAccessKey ends a key. Every gateway refuses it within a few seconds. Doing it twice is no error.
func (c *Catalog) RevokeAccessKey(ctx context.Context, id string) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	defer c.accessKeys.Remove(id)
	for key := accessSpace + id; ; {
		seen, err := c.home().read(ctx, linearizable, one(key))
		if err != nil {
			return err
		}
		t, outcome := txn{when: []clientv3.Cmp{unchanged(key, seen.first(0))}, then: c.revocation(id)}, error(nil)
		bucket, public := strings.CutPrefix(id, PublicKey(""))
		if !public && seen.first(0) == nil {
			return ErrNoSuchAccessKey
		} else if !public { // first, so that a key which is listed no more has no change left that could land
			end := []clientv3.Op{clientv3.OpPut(endedSpace+id, "")}
			if err := c.eachGroup(func(g *group) error { return g.writeAll(ctx, end) }); err != nil {
				return err
			}
		} else if seen.first(0) == nil {
			t.then, outcome = []clientv3.Op{touch(bucketSpace + bucket)}, ErrNoSuchAccessKey // which stops a Publish that is on its way
		}
		if r, err := c.home().write(ctx, t); err != nil || r.Succeeded {
			return cmp.Or(err, outcome)
		}
	}
}

// ConfirmAccessKey lets a key work again after a restore. Doing it twice is no error.
func (c *Catalog) ConfirmAccessKey(ctx context.Context, id string) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for key := accessSpace + id; ; {
		seen, err := c.home().read(ctx, linearizable, one(key))
		if err != nil {
			return err
		}
		k, err := decodeAccessKey(seen.first(0))
		if err == nil && k == nil {
			return ErrNoSuchAccessKey
		} else if err != nil || !k.Unconfirmed {
			return err
		}
		k.Unconfirmed = false
		_, err = c.home().write(ctx, txn{
			when: []clientv3.Cmp{unchanged(key, seen.first(0))}, then: []clientv3.Op{clientv3.OpPut(key, encodeAccessKey(k))},
		})
		if err != nil {
			return err
		}
	}
}

// AccessKey finds a key, from a short-lived cache or this site's member. The result is shared.
// The member counts only if it has a leader and is known to be up to date, so it cannot keep a revoked key alive.
func (c *Catalog) AccessKey(ctx context.Context, id string) (k *AccessKey, err error) {
	now := c.now()
	if known, _ := c.accessKeys.Get(id); known.fresh(now) && known.value == nil {
		return nil, ErrNoSuchAccessKey
	} else if known.fresh(now) {
		return known.value, nil
	}
	err = c.confirmRefusal(ctx, func(ctx context.Context, how consistency) error {
		ctx, g := clientv3.WithRequireLeader(ctx), c.home()
		var seen snapshot
		var err error
		if how == local {
			seen, err = g.readRecent(ctx, one(accessSpace+id))
		} else {
			seen, err = g.read(ctx, linearizable, one(accessSpace+id))
		}
		if err != nil {
			return err
		}
		if k, err = decodeAccessKey(seen.first(0)); err == nil && (k == nil || k.Unconfirmed) {
			k = nil
			return ErrNoSuchAccessKey
		}
		return err
	})
	if err == nil {
		c.accessKeys.Add(k.ID, cached[*AccessKey]{k, now})
	}
	return k, err
}

// AccessKeys lists all keys by id, the unconfirmed ones too.
func (c *Catalog) AccessKeys(ctx context.Context) (keys []*AccessKey, err error) {
	err = c.home().walkLatest(ctx, under(accessSpace), func(kv *keyValue) error {
		k, err := decodeAccessKey(kv)
		if k != nil {
			keys = append(keys, k)
		}
		return err
	})
	return keys, err
}
