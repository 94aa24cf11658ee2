package catalog

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The key ring spreads from gateway to gateway, and a copy cannot tell that it is out of date. So the catalog has the ids of the
// ring's distrusted keys, and whoever is about to encrypt must have read them lately. A gateway reads them with each confirmation.

// distrustKey is in the space of the revoked access keys, which ledgers keep in memory. No access key has such an id.
const distrustKey = endedSpace + "/keyring"

// DistrustDelay is how long after Distrust a gateway may still begin a write without knowing of it.
const DistrustDelay = confirmedFor

func decodeDistrust(kv *keyValue) ([]stripe.KeyID, error) {
	if kv == nil {
		return nil, nil
	}
	return decode[[]stripe.KeyID](kv.Value)
}

// Distrust records for good that some keys of the ring were stolen, and gives all such keys. With no ids it only reads.
func (c *Catalog) Distrust(ctx context.Context, ids ...stripe.KeyID) ([]stripe.KeyID, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for {
		seen, err := c.home().read(ctx, linearizable, one(distrustKey))
		if err != nil {
			return nil, err
		}
		had, err := decodeDistrust(seen.first(0))
		all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(had, ids))))
		if err != nil || len(all) == len(had) {
			return had, err
		}
		r, err := c.home().write(ctx, txn{
			when: []clientv3.Cmp{unchanged(distrustKey, seen.first(0))},
			then: []clientv3.Op{clientv3.OpPut(distrustKey, encode(all))},
		})
		if err != nil || r.Succeeded {
			return all, err
		}
	}
}

// OnDistrust has heed told of all distrusted keys, whenever Watch or AwaitDistrust reads them. It must be called before either.
func (c *Catalog) OnDistrust(heed func([]stripe.KeyID)) { c.home().memory.heed = heed }

// AwaitDistrust returns once OnDistrust's function has been told of all that was recorded DistrustDelay ago.
// While Watch runs and reaches a quorum, that takes no call.
func (c *Catalog) AwaitDistrust(ctx context.Context) error {
	if c.home().confirmed() > 0 {
		return nil
	}
	return c.home().confirm(ctx)
}
