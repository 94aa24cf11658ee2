package catalog

import "context"

// PartName is a place in a multipart upload.
type PartName struct {
	Name
	Upload string
	Part   int
}

// OpenParts is Current for the parts of uploads that are still open. It leaves out any other, and any that cannot be read.
func (c *Catalog) OpenParts(ctx context.Context, names []PartName) (map[PartName]Stored, error) {
	byGroup := make(map[*group][]PartName)
	for _, n := range names {
		if validUploadID(n.Upload) && n.Part >= 1 && n.Part <= MaxParts {
			g := c.groupOf(n.Bucket, n.Key)
			byGroup[g] = append(byGroup[g], n)
		}
	}
	found := make(map[PartName]Stored)
	for g, names := range byGroup {
		var keys []string // each upload's, and then its part's
		for _, n := range names {
			keys = append(keys, uploadKey(n.Bucket, n.Key, n.Upload), partKey(n.Upload, n.Part))
		}
		var open bool
		err := g.eachLatest(ctx, keys, func(i int, kv *keyValue, _ int64) error {
			if i%2 == 0 {
				open = kv != nil
			} else if open && kv != nil {
				if p, err := decodePart(kv); err == nil {
					n := names[i/2]
					found[n] = Stored{Name: n.Name, Revision: kv.ModRevision, Extents: p.Extents, Writes: []Write{{Part: n.Part, Extents: p.Extents}}}
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}
