package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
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

	// These are from format 3 on.
	Expires int64   `cbor:"7,keyasint,omitempty"`
	Permits Permits `cbor:"8,keyasint,omitempty"`
	Policy  string  `cbor:"9,keyasint,omitempty"`
}

func (r accessRecord) revoked() bool { return r.Secret == "" && r.Sealed == nil }

// cached is a record as it was read a moment ago.
type cached[T any] struct {
	value T
	read  time.Time
}

func (c cached[T]) fresh(now time.Time) bool { return now.Sub(c.read).Abs() < cacheFor }

func encodeAccessKey(k *AccessKey) string {
	r := accessRecord{
		Secret: k.Secret, Note: k.Note, Created: k.Created.UnixMilli(), Grants: k.Grants, Unconfirmed: k.Unconfirmed, Sealed: k.Sealed,
		Permits: k.Permits, Policy: k.Policy,
	}
	if !k.Expires.IsZero() {
		r.Expires = k.Expires.UnixMilli()
	}
	return encode(r)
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
	k := &AccessKey{
		ID: string(kv.Key[len(accessSpace):]), Secret: r.Secret, Note: r.Note, Created: fromMillis(r.Created), Grants: r.Grants,
		Unconfirmed: r.Unconfirmed, Sealed: r.Sealed, Permits: r.Permits, Policy: r.Policy,
	}
	if r.Expires != 0 {
		k.Expires = fromMillis(r.Expires)
	}
	return k, nil
}

// NewAccessKey draws a random id and secret.
func NewAccessKey(note string, grants map[string]Access) *AccessKey {
	return &AccessKey{ID: "RG" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40], Note: note, Grants: maps.Clone(grants)}
}

// CreateAccessKey stores a new key. Doing it twice makes one key, and is no error.
func (c *Catalog) CreateAccessKey(ctx context.Context, k *AccessKey) error {
	if err := k.checkGrants(); err != nil {
		return err
	}
	c.date(&k.Created)
	_, err := c.home().write(ctx, txn{
		when: []clientv3.Cmp{unchanged(accessSpace+k.ID, nil)},
		then: []clientv3.Op{clientv3.OpPut(accessSpace+k.ID, encodeAccessKey(k))},
	})
	return err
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
	existed, err := c.revoke(ctx, id)
	if err == nil && !existed {
		return ErrNoSuchAccessKey
	}
	return err
}

func (c *Catalog) revoke(ctx context.Context, id string) (existed bool, _ error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	defer c.accessKeys.Remove(id)
	for key := accessSpace + id; ; {
		seen, err := c.home().read(ctx, linearizable, one(key))
		if err != nil {
			return false, err
		}
		existed = seen.first(0) != nil
		t := txn{when: []clientv3.Cmp{unchanged(key, seen.first(0))}, then: c.revocation(id), wanted: wantedIn(ctx), author: authorIn(ctx)}
		bucket, public := strings.CutPrefix(id, PublicKey(""))
		if !public && !existed {
			return false, nil
		} else if !public { // first, so that a key which is listed no more has no change left that could land
			end := []clientv3.Op{clientv3.OpPut(endedSpace+id, "")}
			if err := c.eachGroup(func(g *group) error { return g.writeAll(ctx, end) }); err != nil {
				return true, err
			}
		} else if !existed {
			t.then = []clientv3.Op{touch(bucketSpace + bucket)} // which stops a Publish that is on its way
		}
		if r, err := c.home().write(ctx, t); err != nil || r.Succeeded {
			return existed, err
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

// AccessKey finds a key that works. The result is shared.
func (c *Catalog) AccessKey(ctx context.Context, id string) (*AccessKey, error) {
	k, err := c.findAccessKey(ctx, id)
	if err == nil && k.Expired(c.now()) {
		return nil, fmt.Errorf("%w: it expired at %s", ErrNoSuchAccessKey, k.Expires.UTC().Format(time.RFC3339))
	}
	return k, err
}

// findAccessKey asks a short-lived cache, or this site's member.
// The member counts only if it has a leader and is known to be up to date, so it cannot keep a revoked key alive.
func (c *Catalog) findAccessKey(ctx context.Context, id string) (k *AccessKey, err error) {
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
