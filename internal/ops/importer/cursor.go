package importer

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// cursor lists the archive's bucket in step with the source's, so that a key which is here already costs the archive no call of its own.
// What it gives may be old, but each change is judged again as it commits.
type cursor struct {
	catalog *catalog.Catalog
	bucket  string
	query   catalog.Query         // of the next page
	passed  func(*catalog.Object) // is told the newest version of each key that was not sought

	listed []*catalog.Object
	ended  bool
	sought string
}

// seek gives a key's versions and delete markers, newest first.
func (c *cursor) seek(ctx context.Context, key string) ([]*catalog.Object, error) {
	if key <= c.sought {
		return versionsOf(ctx, c.catalog, c.bucket, key)
	}
	c.sought = key
	for {
		versions, err := c.peek(ctx)
		if len(versions) == 0 || versions[0].Key > key {
			return nil, err
		}
		c.listed = c.listed[len(versions):]
		if versions[0].Key == key {
			return versions, nil
		}
		c.passed(versions[0])
	}
}

// finish passes the remaining keys.
func (c *cursor) finish(ctx context.Context) error {
	for {
		versions, err := c.peek(ctx)
		if len(versions) == 0 {
			return err
		}
		c.listed = c.listed[len(versions):]
		c.passed(versions[0])
	}
}

// peek gives all versions of the next key, or none at the end.
func (c *cursor) peek(ctx context.Context) ([]*catalog.Object, error) {
	for {
		if n := slices.IndexFunc(c.listed, func(o *catalog.Object) bool { return o.Key != c.listed[0].Key }); n >= 0 {
			return c.listed[:n:n], nil
		} else if c.ended {
			return c.listed, nil
		}
		page, err := c.catalog.ListVersions(ctx, c.bucket, c.query)
		if err != nil {
			return nil, err
		}
		c.listed, c.ended = append(c.listed, page.Entries...), !page.Truncated
		c.query.After, c.query.AfterVersion, c.query.Limit = page.Next, page.NextVersion, min(8*c.query.Limit, perPage)
	}
}

// versionsOf begins with a short page, since the key may also be the prefix of many others.
func versionsOf(ctx context.Context, c *catalog.Catalog, bucket, key string) ([]*catalog.Object, error) {
	versions, err := (&cursor{catalog: c, bucket: bucket, query: catalog.Query{Prefix: key, Limit: 8}}).peek(ctx)
	if len(versions) == 0 || versions[0].Key != key {
		return nil, err
	}
	return versions, nil
}
