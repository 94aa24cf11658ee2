package catalog

import (
	"context"
	"errors"
	"fmt"
)

// Versioning says whether a bucket keeps what is overwritten or deleted. The values are S3's.
type Versioning string

// A bucket never goes back to Unversioned.
const (
	Unversioned Versioning = ""
	Enabled     Versioning = "Enabled"   // each write or delete adds a version
	Suspended   Versioning = "Suspended" // each replaces the key's NullVersion, and leaves the others
)

// SetVersioning holds for every change that commits after it has returned, since each compares its group's copy of
// the bucket. After ErrUnknown it may hold for some keys only, until it is repeated or Versioning is asked.
func (c *Catalog) SetVersioning(ctx context.Context, name string, v Versioning) error {
	if v != Enabled && v != Suspended {
		return fmt.Errorf("%w: versioning is either %s or %s", ErrInvalid, Enabled, Suspended)
	}
	if err := c.awaitBucketRound(ctx, name); err != nil {
		return err
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	var lostAt uint64 // see overtaken
	for {
		b, err := c.readBucket(ctx, name)
		switch {
		case err != nil:
			return err
		case b.WriteOnce:
			return ErrVersionedWriteOnce
		case b.Unconfirmed && b.Versioning == Unversioned:
			return fmt.Errorf("%w, and this one is write-once until an operator confirms its settings after a restore", ErrVersionedWriteOnce)
		case overtaken(lostAt, b) && b.Versioning == v:
			return harmless(c.catchUpCopies(ctx, name, b))
		}
		b, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.Versioning = v })
		if errors.Is(err, errReread) {
			lostAt = b.Version
			continue
		} else if err != nil {
			return err
		}
		if err := c.catchUpCopies(ctx, name, b); err != nil {
			return unknown(err)
		}
		return nil
	}
}

// Versioning gives a bucket's, once it holds for every key. So it finishes a SetVersioning whose gateway died.
func (c *Catalog) Versioning(ctx context.Context, name string) (Versioning, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	b, err := c.readBucket(ctx, name)
	if err != nil || b.Versioning == Unversioned {
		return Unversioned, err
	}
	return b.Versioning, harmless(c.catchUpCopies(ctx, name, b))
}

// catchUpCopies is spread, but writes only to the groups that are behind.
func (c *Catalog) catchUpCopies(ctx context.Context, name string, b bucketRecord) error {
	return c.eachGroup(func(g *group) error {
		seen, err := g.read(ctx, linearizable, one(copySpace+name))
		if err != nil {
			return err
		}
		if copied, err := decodeBucket(seen.first(0)); err == nil && copied.Version >= b.Version {
			return nil
		}
		return g.copyBucket(ctx, name, b)
	})
}
