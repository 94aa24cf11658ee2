package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A signature can be checked only with the secret itself, so a hash of it would not do. It is
// sealed with a key of the ring, which no ledger or etcd member has.

// SealedWith gives the key as it is to be stored.
func (k AccessKey) SealedWith(key stripe.Key) *AccessKey {
	k.Secret, k.Sealed = "", key.SealSecret(k.ID, k.Secret)
	return &k
}

// OpenSecret gives the secret, whether it is sealed or not.
func (k *AccessKey) OpenSecret(find stripe.KeyFinder) (string, error) {
	if k.Sealed == nil {
		return k.Secret, nil
	}
	return find.OpenSecret(k.ID, k.Sealed)
}

// SealSecrets seals, with the key for new data, each secret that is plain or that a distrusted key has sealed. An S3 key that
// changes meanwhile is left as it is then, so none that is revoked comes back.
func (c *Catalog) SealSecrets(ctx context.Context, ring *keyring.Keys) error {
	return c.home().walkLatest(ctx, under(accessSpace), func(kv *keyValue) error {
		t, err := sealing(kv, ring)
		if t != nil {
			_, err = c.home().write(ctx, *t)
		}
		return err
	})
}

// SealSecrets is the catalog's, for the rows that a migration leaves in etcd.
func (g OldGroup) SealSecrets(ctx context.Context, ring *keyring.Keys) error {
	return g.pages(ctx, under(accessSpace), rowsPerRange, func(rows []*keyValue) error {
		for _, kv := range rows {
			t, err := sealing(kv, ring)
			if t != nil {
				limited, cancel := context.WithTimeout(ctx, rangeLimit)
				_, err = g.KV.Txn(limited).If(t.when...).Then(t.then...).Commit()
				cancel()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// sealing gives nil if a row is to stay as it is.
func sealing(kv *keyValue, ring *keyring.Keys) (*txn, error) {
	k, err := decodeAccessKey(kv)
	key, found := ring.Sealing()
	if !found || k == nil || k.Sealed != nil && !ring.Distrusts(stripe.SealerOf(k.Sealed)) {
		return nil, err
	}
	if IsPublicKey(k.ID) {
		k.Secret, k.Sealed = "", noSecret
	} else if k.Secret, err = k.OpenSecret(ring.Find); err != nil {
		return nil, nil // a damaged seal opens for nobody, and must not keep the rest from their turn
	} else {
		k = k.SealedWith(key)
	}
	return &txn{
		when: []clientv3.Cmp{unchanged(string(kv.Key), kv)},
		then: []clientv3.Op{clientv3.OpPut(string(kv.Key), encodeAccessKey(k))},
	}, nil
}

// SecretKeys gives the range of the first group's keys that have secrets.
func SecretKeys() (from, to string) { return accessSpace, beyond(accessSpace) }

// LastSealing is given the rows of SecretKeys. No secret that still works has been sealed anew after the revision that it gives,
// which is zero if each has only ever had its present form.
func LastSealing(rows []*keyValue) (revision int64) {
	for _, kv := range rows {
		if r, err := decode[accessRecord](kv.Value); err == nil && stripe.SealerOf(r.Sealed) != 0 && kv.ModRevision > kv.CreateRevision {
			revision = max(revision, kv.ModRevision)
		}
	}
	return revision
}
