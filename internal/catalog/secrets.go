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
	key, found := ring.Sealing()
	if !found {
		return nil
	}
	return c.home().walkLatest(ctx, under(accessSpace), func(kv *keyValue) error {
		k, err := decodeAccessKey(kv)
		if k == nil || k.Sealed != nil && !ring.Distrusts(stripe.SealerOf(k.Sealed)) {
			return err
		}
		if IsPublicKey(k.ID) {
			k.Secret, k.Sealed = "", noSecret
		} else if k.Secret, err = k.OpenSecret(ring.Find); err != nil {
			return nil // a damaged seal opens for nobody, and must not keep the rest from their turn
		} else {
			k = k.SealedWith(key)
		}
		_, err = c.home().write(ctx, txn{
			when: []clientv3.Cmp{unchanged(string(kv.Key), kv)},
			then: []clientv3.Op{clientv3.OpPut(string(kv.Key), encodeAccessKey(k))},
		})
		return err
	})
}
