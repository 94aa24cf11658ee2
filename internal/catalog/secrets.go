package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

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

// SealSecrets seals those that are not, as after an upgrade or a restore from an old backup. A key that changes meanwhile is
// left as it is then, so none that is revoked comes back.
func (c *Catalog) SealSecrets(ctx context.Context, key stripe.Key) error {
	return c.home().walkLatest(ctx, under(accessSpace), func(kv *keyValue) error {
		k, err := decodeAccessKey(kv)
		if k == nil || k.Sealed != nil {
			return err
		}
		_, err = c.home().write(ctx, txn{
			when: []clientv3.Cmp{unchanged(string(kv.Key), kv)},
			then: []clientv3.Op{clientv3.OpPut(string(kv.Key), encodeAccessKey(k.SealedWith(key)))},
		})
		return err
	})
}
