package catalog

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"
)

const maxPage = 1000

// List returns a page of a bucket's keys. It shows every change that was acknowledged before it
// began. It is no snapshot: of two changes made while it runs, it may show either alone.
func (c *Catalog) List(ctx context.Context, bucket string, q Query) (*Page[*Object], error) {
	base := objectKey(bucket, "")
	return list(ctx, c, bucket, q, base, after(base+q.After), q.Delimiter, func(_ bucketRecord, kv *keyValue) row {
		return row{key: string(kv.Key[len(base):])}
	}, decodeObject)
}

// ListUploads returns a page of a bucket's uploads, by key and then id.
func (c *Catalog) ListUploads(ctx context.Context, bucket string, q Query) (*Page[*Upload], error) {
	start := beyond(uploadKey(bucket, q.After, ""))
	if q.AfterUpload != "" {
		start = after(uploadKey(bucket, q.After, q.AfterUpload))
	}
	base := uploadSpace + name(bucket, "")
	const seekPast = "" // an upload's key goes on with its id, and the first in a folder may be hidden
	return list(ctx, c, bucket, q, base, start, seekPast, func(b bucketRecord, kv *keyValue) row {
		u, born, err := decodeUpload(kv)
		if u == nil {
			return row{key: q.Prefix} // so that it is decoded, and fails the listing
		}
		return row{key: u.Key, upload: u.ID, hidden: err == nil && !b.began(u, born)}
	}, func(_ string, kv *keyValue) (*Upload, error) {
		u, _, err := decodeUpload(kv)
		return u, err
	})
}

// row is where a record comes in a listing.
type row struct {
	key, upload, version string
	hidden               bool
}

// list merges the groups' keys under base, from start on, and rolls them up at the delimiter. It crosses the links
// once, to learn how far each group has come.
func list[T any](
	ctx context.Context, c *Catalog, bucket string, q Query, base, start, seekPast string,
	place func(bucketRecord, *keyValue) row, decode func(key string, kv *keyValue) (T, error),
) (*Page[T], error) {
	q.Limit = min(q.Limit, maxPage)
	scan := &scanner{groups: c.groups, since: make([]int64, len(c.groups)), unread: under(base + q.Prefix)}
	scan.unread.from, scan.folders = max(scan.unread.from, start), folders{len(base + q.Prefix), seekPast}

	var b bucketRecord
	var first errgroup.Group
	first.Go(func() (err error) { b, err = c.readBucket(ctx, bucket); return err })
	for i, g := range c.groups {
		first.Go(func() error {
			seen, err := g.read(ctx, linearizable, one(stampKey))
			scan.since[i] = seen.revision
			return err
		})
	}
	if err := first.Wait(); err != nil {
		return nil, err
	} else if err := c.checkReader(ctx, bucket, b); err != nil {
		return nil, err
	}
	shown := func(r row) bool { return !r.hidden && strings.HasPrefix(r.key, q.Prefix) }
	scan.entry = func(kv *keyValue) span {
		if r := place(b, kv); shown(r) {
			if prefix, rolled := q.commonPrefix(r.key); rolled {
				return under(base + prefix)
			}
		}
		return alone(kv)
	}

	page := &Page[T]{}
	var last row
	for q.Limit > 0 {
		scan.want = q.Limit - len(page.Entries) - len(page.Prefixes) + 1
		kv, err := scan.next(ctx)
		if kv == nil {
			return page, err
		}
		r := place(b, kv)
		if !shown(r) {
			continue
		}
		switch prefix, rolled := q.commonPrefix(r.key); {
		case rolled && prefix <= q.After:
		case scan.want == 1:
			page.Truncated, page.Next, page.NextUpload, page.NextVersion = true, last.key, last.upload, last.version
			return page, nil
		case rolled:
			page.Prefixes, last = append(page.Prefixes, prefix), row{key: prefix}
		default:
			entry, err := decode(r.key, kv)
			if err != nil {
				return nil, err
			}
			page.Entries, last = append(page.Entries, entry), r
		}
	}
	return page, nil
}

func (q Query) commonPrefix(key string) (string, bool) {
	i := strings.Index(key[len(q.Prefix):], q.Delimiter)
	if q.Delimiter == "" || i < 0 {
		return "", false
	}
	return key[:len(q.Prefix)+i+len(q.Delimiter)], true
}
