package importer

import (
	"context"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// cursor lists the archive's bucket in step with the source's, so that a key which is here already costs no call of its own.
// What it gives may be old, but each change is judged again as it commits.
type cursor struct {
	catalog        *catalog.Catalog
	bucket, prefix string
	passed         func(*catalog.Object) // is told of each key that was not sought

	page   []*catalog.Object // each key's newest version or delete marker
	listed string            // up to this key
	ended  bool
	sought string
}

// seek gives a key's newest version or delete marker, or nil.
func (c *cursor) seek(ctx context.Context, key string) (*catalog.Object, error) {
	if key <= c.sought {
		return newestOf(ctx, c.catalog, c.bucket, key)
	}
	c.sought = key
	for {
		o, err := c.peek(ctx)
		if o == nil || o.Key > key {
			return nil, err
		}
		c.page = c.page[1:]
		if o.Key == key {
			return o, nil
		}
		c.passed(o)
	}
}

// finish passes the remaining keys.
func (c *cursor) finish(ctx context.Context) error {
	for {
		o, err := c.peek(ctx)
		if o == nil {
			return err
		}
		c.page = c.page[1:]
		c.passed(o)
	}
}

// peek is nil at the end.
func (c *cursor) peek(ctx context.Context) (*catalog.Object, error) {
	for len(c.page) == 0 && !c.ended {
		page, err := c.catalog.ListVersions(ctx, c.bucket, catalog.Query{Prefix: c.prefix, After: c.listed, Limit: perPage})
		if err != nil {
			return nil, err
		}
		for _, o := range page.Entries {
			if o.Latest {
				c.page = append(c.page, o)
			}
		}
		c.listed, c.ended = page.Next, !page.Truncated
	}
	if len(c.page) == 0 {
		return nil, nil
	}
	return c.page[0], nil
}

func newestOf(ctx context.Context, c *catalog.Catalog, bucket, key string) (*catalog.Object, error) {
	page, err := c.ListVersions(ctx, bucket, catalog.Query{Prefix: key, Limit: 1})
	if err != nil || len(page.Entries) == 0 || page.Entries[0].Key != key {
		return nil, err
	}
	return page.Entries[0], nil
}
