package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// PageBy is Page for the objects that references to some of a group's blobs name. It stops once it has about n, and says how many
// of the blobs it has been through. An object comes once, and may have left its blob by now.
func (c *Catalog) PageBy(ctx context.Context, group stripe.Group, blobs []stripe.Blob, n int) (entries []Entry, through int, _ error) {
	g, named := c.groups[group], make(map[Name]bool)
	for some := range slices.Chunk(blobs, packsPerCall) {
		if len(entries) >= n {
			break
		}
		names, since, err := g.namedBy(ctx, some)
		if err != nil {
			return nil, 0, err
		}
		names = slices.DeleteFunc(names, func(n Name) bool {
			again := named[n]
			named[n] = true
			return again
		})
		records, err := g.readVersions(ctx, &since, names)
		if err != nil {
			return nil, 0, err
		}
		for i, record := range records {
			if e, err := g.objectEntry(ctx, since, names[i], record); err != nil && !errors.Is(err, ErrCorrupt) {
				return nil, 0, err
			} else if err == nil && e != nil {
				entries = append(entries, *e)
			}
		}
		through += len(some)
	}
	return entries, through, nil
}

// namedBy gives every version that may own one of the blobs, as of a revision.
func (g *group) namedBy(ctx context.Context, blobs []stripe.Blob) (names []Name, revision int64, _ error) {
	spans := make([]span, len(blobs))
	for i, b := range blobs {
		spans[i] = under(blobKey(refSpace, b))
	}
	seen, err := g.readSince(ctx, 1, spans...)
	if err != nil {
		return nil, 0, err
	}
	for i := range blobs {
		for _, kv := range seen.all(i) {
			if owner, err := decode[reference](kv.Value); err == nil && owner.Bucket != "" {
				for _, id := range owner.versions() {
					names = append(names, Name{Bucket: owner.Bucket, Key: owner.Key, Version: id})
				}
			}
		}
	}
	return names, seen.revision, nil
}

// readVersions gives each name's record, or nil. It sees at least a revision, and moves that on.
func (g *group) readVersions(ctx context.Context, since *int64, names []Name) ([]*keyValue, error) {
	records, err := g.readKeys(ctx, since, objectKeys(names))
	if err == nil {
		*since, err = g.findVersions(ctx, *since, names, records)
	}
	return records, err
}
