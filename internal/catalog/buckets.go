package catalog

import (
	"context"
	"maps"
	"slices"
)

// Buckets lists all buckets by name. What it shows holds for every key, so it finishes the changes whose callers died.
func (c *Catalog) Buckets(ctx context.Context) (buckets []Bucket, _ error) {
	records := make(map[string]bucketRecord)
	err := c.home().walkLatest(ctx, under(bucketSpace), func(kv *keyValue) error {
		b, err := decodeBucket(kv)
		if b.State != absent {
			records[string(kv.Key[len(bucketSpace):])] = b
		}
		return err
	})
	for _, name := range slices.Sorted(maps.Keys(records)) {
		buckets = append(buckets, records[name].public(name))
	}
	if err != nil {
		return buckets, err
	}
	return buckets, harmless(c.eachGroup(func(g *group) error { return g.catchUp(ctx, records) }))
}

// catchUp leaves the copies that are not open, since nobody believes those.
func (g *group) catchUp(ctx context.Context, records map[string]bucketRecord) error {
	return g.walkLatest(ctx, under(copySpace), func(kv *keyValue) error {
		name := string(kv.Key[len(copySpace):])
		if copied, _ := decodeBucket(kv); copied.State == open && copied.Version < records[name].Version {
			return g.copyBucket(ctx, name, records[name])
		}
		return nil
	})
}
