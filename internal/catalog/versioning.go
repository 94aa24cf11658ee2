package catalog

import (
	"context"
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
	return c.editBucket(ctx, name, func(b *bucketRecord) error {
		switch {
		case b.WriteOnce:
			return ErrVersionedWriteOnce
		case b.Unconfirmed && b.Versioning == Unversioned:
			return fmt.Errorf("%w, and this one is write-once until an operator confirms its settings after a restore", ErrVersionedWriteOnce)
		case b.Locking.Enabled && v != Enabled:
			return ErrLockedVersioning
		}
		b.Versioning = v
		return nil
	})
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
