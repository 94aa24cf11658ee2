package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const mapSettingsKey = "M"

// EditMapSettings is that of a clustermap.Mirror.
func (c *Catalog) EditMapSettings(ctx context.Context, edit func([]byte) ([]byte, error)) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for {
		seen, err := c.home().read(ctx, linearizable, one(mapSettingsKey))
		if err != nil {
			return err
		}
		next, err := edit(seen.first(0).GetValue())
		if next == nil || err != nil {
			return err
		}
		r, err := c.home().write(ctx, txn{
			when: []clientv3.Cmp{unchanged(mapSettingsKey, seen.first(0))}, then: []clientv3.Op{clientv3.OpPut(mapSettingsKey, string(next))},
		})
		if err != nil || r.Succeeded {
			return err
		}
	}
}

// MapSettings gives the value that EditMapSettings keeps, or nil.
func (c *Catalog) MapSettings(ctx context.Context) ([]byte, error) {
	seen, err := c.home().read(ctx, linearizable, one(mapSettingsKey))
	if err != nil {
		return nil, err
	}
	return seen.first(0).GetValue(), nil
}

// MapSettingsRow has that value, for the first group of a catalog that is being built.
func MapSettingsRow(value []byte) *keyValue { return firstRow(mapSettingsKey, string(value)) }
