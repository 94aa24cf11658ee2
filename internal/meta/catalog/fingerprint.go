package catalog

import (
	"context"
	"fmt"
	"hash"
)

// HashSettings writes to h what no verdict tells a restore: the access keys, the buckets' settings, and each group's
// era, since a restore leaves no verdicts on what it has decided. It crosses no link.
func (c *Catalog) HashSettings(ctx context.Context, h hash.Hash) error {
	for _, g := range c.groups {
		seen, err := g.read(ctx, local, g.eraSpan())
		if err != nil {
			return err
		}
		fmt.Fprintln(h, g.eraIn(seen.first(0)))
	}
	add := func(kv *keyValue) error {
		_, err := fmt.Fprintf(h, "%q %q\n", kv.Key, kv.Value)
		return err
	}
	if err := c.home().walk(ctx, 0, under(accessSpace), add); err != nil {
		return err
	}
	return c.home().walk(ctx, 0, under(bucketSpace), func(kv *keyValue) error {
		b, err := decodeBucket(kv)
		configured := b.WriteOnce || b.Unconfirmed || b.Settings != Settings{}
		if err != nil || b.State == absent || !configured {
			return err
		}
		return add(kv)
	})
}
