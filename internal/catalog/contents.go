package catalog

import (
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Contents reads what one group holds.
type Contents struct{ group *group }

// Contents is for a backup.
func (c *Catalog) Contents(id stripe.Group) Contents { return Contents{c.groups[id]} }

// OpenUploads counts those of all buckets.
func (c *Catalog) OpenUploads(ctx context.Context) (n int, _ error) {
	for _, g := range c.groups {
		latest, err := g.read(ctx, linearizable, one(stampKey))
		if err == nil {
			err = g.walk(ctx, latest.revision, under(uploadSpace), func(*keyValue) error { n++; return nil })
		}
		if err != nil {
			return 0, err
		}
	}
	return n, nil
}

// Export visits the group's uploads and then its objects and versions, while writes go on. Each is as it was at some time during the
// call, so an upload that is completed meanwhile may come as both. It does not go by the list of buckets, which may be behind.
func (s Contents) Export(ctx context.Context, visit func(Entry) error) error {
	err := s.group.export(ctx, uploadSpace, visit, func(kv *keyValue, revision int64) (*Entry, error) {
		u, born, err := decodeUpload(kv)
		if err != nil {
			return nil, err
		}
		seen, err := s.group.read(ctx, linearizable, one(copySpace+u.Bucket))
		if err != nil {
			return nil, err
		}
		if b, err := decodeBucket(seen.first(0)); err != nil || b.State == absent || !b.began(u, born) {
			return nil, err
		}
		e := &Entry{Bucket: u.Bucket, Upload: u}
		return e, s.group.addParts(ctx, revision, e)
	})
	if err != nil {
		return err
	}
	var before Name
	return s.group.export(ctx, versionSpace, visit, func(kv *keyValue, revision int64) (*Entry, error) {
		n, _ := versionAt(kv.Key)
		if n.Bucket == "" {
			return nil, fmt.Errorf("%w: a malformed object key", ErrCorrupt)
		}
		e, err := s.group.objectEntry(ctx, revision, n, kv)
		if err == nil && e.Object.rank != 0 {
			e.Object.Latest, before = n != before, n
		}
		return e, err
	})
}

func (g *group) export(
	ctx context.Context, prefix string, visit func(Entry) error, parse func(_ *keyValue, revision int64) (*Entry, error),
) error {
	keys := newScanner(g, under(prefix), maxBatch, 0)
	for {
		kv, err := keys.next(ctx)
		if kv == nil {
			return err
		}
		e, err := parse(kv, keys.revision())
		if err != nil {
			return fmt.Errorf("%q: %w", kv.Key, err)
		} else if e == nil {
			continue
		}
		if err := visit(*e); err != nil {
			return err
		}
	}
}

// Released visits all stripes in the group's log.
func (s Contents) Released(ctx context.Context, visit func([]stripe.Ref) error) error {
	const page = 10_000
	end := time.UnixMilli(1<<48 - 1)
	for at := (stripe.Blob{}); ; {
		before := at
		refs, err := s.group.released(ctx, &at, end, page)
		if err == nil && at != before {
			err = visit(refs)
		}
		if err != nil || at == before {
			return err
		}
	}
}
