package catalog

import (
	"bytes"
	"context"
	"strings"

	"golang.org/x/sync/errgroup"
)

const maxPage = 1000

// List returns a page of a bucket's keys. It shows every change that was acknowledged before it
// began. It is no snapshot: of two changes made while it runs, it may show either alone.
func (c *Catalog) List(ctx context.Context, bucket string, q Query) (*Page[*Object], error) {
	base := objectKey(bucket, "")
	return list(ctx, c, bucket, q, base, after(base+q.After), func(_ bucketRecord, kv *keyValue) (row[*Object], error) {
		key := string(kv.Key[len(base):])
		o, err := decodeObject(key, kv)
		return row[*Object]{key: key, entry: o}, err
	})
}

// ListUploads returns a page of a bucket's uploads, by key and then id.
func (c *Catalog) ListUploads(ctx context.Context, bucket string, q Query) (*Page[*Upload], error) {
	start := beyond(uploadKey(bucket, q.After, ""))
	if q.AfterUpload != "" {
		start = after(uploadKey(bucket, q.After, q.AfterUpload))
	}
	base := uploadSpace + name(bucket, "")
	return list(ctx, c, bucket, q, base, start, func(b bucketRecord, kv *keyValue) (row[*Upload], error) {
		u, born, err := decodeUpload(kv)
		if err != nil {
			return row[*Upload]{}, err
		}
		return row[*Upload]{key: u.Key, upload: u.ID, entry: u, hidden: born != b.Born}, nil
	})
}

type row[T any] struct {
	key, upload string
	entry       T
	hidden      bool
}

// list merges the groups' keys under base, from start on, and rolls them up at the delimiter.
func list[T any](
	ctx context.Context, c *Catalog, bucket string, q Query, base, start string,
	parse func(bucketRecord, *keyValue) (row[T], error),
) (*Page[T], error) {
	q.Limit = min(q.Limit, maxPage)
	keys := under(base + q.Prefix)
	keys.from = max(keys.from, start)
	m := c.merge(keys, q.Limit)

	var b bucketRecord
	var first errgroup.Group
	first.Go(func() (err error) { b, err = c.readBucket(ctx, bucket); return err })
	first.Go(func() error { return m.fill(ctx) })
	if err := first.Wait(); err != nil {
		return nil, err
	}

	page := &Page[T]{}
	var last row[T]
	for q.Limit > 0 {
		kv, err := m.next(ctx)
		if kv == nil {
			return page, err
		}
		r, err := parse(b, kv)
		if err != nil {
			return nil, err
		}
		if r.hidden || !strings.HasPrefix(r.key, q.Prefix) {
			continue
		}
		prefix, rolled := q.commonPrefix(r.key)
		if rolled {
			m.skipTo(beyond(base + prefix))
			if prefix <= q.After {
				continue
			}
		}
		switch {
		case len(page.Entries)+len(page.Prefixes) == q.Limit:
			page.Truncated, page.Next, page.NextUpload = true, last.key, last.upload
			return page, nil
		case rolled:
			page.Prefixes, last = append(page.Prefixes, prefix), row[T]{key: prefix}
		default:
			page.Entries, last = append(page.Entries, r.entry), r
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

// merger yields the keys of all groups in order.
type merger []*scanner

// merge expects that about n keys will be taken.
func (c *Catalog) merge(keys span, n int) (m merger) {
	share := max(n, 0) / len(c.groups)
	for _, g := range c.groups {
		m = append(m, newScanner(g, keys, share+share/8+minBatch))
	}
	return m
}

func (m merger) fill(ctx context.Context) error {
	var all errgroup.Group
	for _, s := range m {
		if s.starved() {
			all.Go(func() error { return s.fill(ctx) })
		}
	}
	return all.Wait()
}

// next returns nil at the end.
func (m merger) next(ctx context.Context) (*keyValue, error) {
	if err := m.fill(ctx); err != nil {
		return nil, err
	}
	var least *scanner
	for _, s := range m {
		if len(s.ready) > 0 && (least == nil || bytes.Compare(s.ready[0].Key, least.ready[0].Key) < 0) {
			least = s
		}
	}
	if least == nil {
		return nil, nil
	}
	kv := least.ready[0]
	least.ready = least.ready[1:]
	return kv, nil
}

func (m merger) skipTo(key string) {
	for _, s := range m {
		s.skipTo(key)
	}
}
