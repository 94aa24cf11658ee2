package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Locking is a bucket's Object Lock. Once it is enabled it stays so, and so does the bucket's versioning. It is off, as in S3, because
// locked data cannot be deleted, and what is deleted keeps its room for the grace period. Enable it where a law or a contract
// demands retention. See journal/object-lock.md.
type Locking struct {
	Enabled bool `cbor:"1,keyasint,omitempty"`
	Default Term `cbor:"2,keyasint,omitzero"`
	// Loss names the last restore that gave up changes, until an operator ends the holds that it has put on the bucket's versions.
	Loss int64 `cbor:"3,keyasint,omitempty"`
}

// afterLoss holds all the versions that a locked bucket has now.
func (l Locking) afterLoss(now time.Time) Locking {
	if l.Enabled {
		l.Loss = max(now.UnixMilli(), l.Loss+1)
	}
	return l
}

// mostLockedNames keeps S3's clients from filling the nodes' list of protected buckets, which would then stand for all buckets.
const mostLockedNames = 2000

// mayEnableLocking is given the record of a name, which may have no bucket.
func (c *Catalog) mayEnableLocking(ctx context.Context, b bucketRecord) error {
	if b.EverLocked {
		return nil
	}
	protected, err := c.WriteOnce(ctx)
	if err == nil && len(protected) >= mostLockedNames {
		err = fmt.Errorf("%w: %d names of buckets have had Object Lock or are write-once; use one of those", ErrInvalid, len(protected))
	}
	return err
}

// SetLocking enables Object Lock in a bucket with versioning, and sets or removes its default. It holds as SetVersioning does.
func (c *Catalog) SetLocking(ctx context.Context, name string, term Term) error {
	return c.editBucket(ctx, name, func(b *bucketRecord) error {
		if err := c.mayEnableLocking(ctx, *b); err != nil {
			return err
		} else if b.Versioning != Enabled {
			return fmt.Errorf("%w, which Object Lock needs", ErrNotEnabled)
		}
		b.enableLocking(c.now())
		b.Locking.Default = term
		return nil
	})
}

func (b *bucketRecord) enableLocking(now time.Time) {
	mayHaveHadLocks := b.Unconfirmed && !b.Locking.Enabled
	b.Locking.Enabled, b.EverLocked, b.Versioning = true, true, Enabled
	if mayHaveHadLocks {
		b.Locking = b.Locking.afterLoss(now)
	}
}

// ReleaseHolds ends the holds that a loss of changes has put on all of a bucket's versions. Those in their own records stay.
func (c *Catalog) ReleaseHolds(ctx context.Context, name string) error {
	return c.editBucket(ctx, name, func(b *bucketRecord) error {
		if !b.Locking.Enabled {
			return ErrNoLocking
		}
		b.Locking.Loss = 0
		return nil
	})
}

// Locking gives a bucket's, once it holds for every key.
func (c *Catalog) Locking(ctx context.Context, name string) (Locking, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	b, err := c.readBucket(ctx, name)
	if err != nil || !b.Locking.Enabled {
		return Locking{}, err
	}
	return b.Locking, harmless(c.catchUpCopies(ctx, name, b))
}

// OnlyLocked says that the nodes protect a name's data because it has had Object Lock, and not because it is write-once.
// The answer may be a few seconds old.
func (c *Catalog) OnlyLocked(ctx context.Context, name string) (bool, error) {
	b, err := c.recentBucket(ctx, name)
	return b.EverLocked && !b.WriteOnce, err
}

// editBucket changes what every change of a key must heed. After ErrUnknown that may hold for some keys only.
func (c *Catalog) editBucket(ctx context.Context, name string, edit func(*bucketRecord) error, also ...clientv3.Op) error {
	if err := c.awaitBucketRound(ctx, name); err != nil {
		return err
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	var lostAt uint64 // see overtaken
	for {
		b, err := c.readBucket(ctx, name)
		if err != nil {
			return err
		}
		next := b
		if err := edit(&next); err != nil {
			return err
		} else if overtaken(lostAt, b) && next == b {
			return harmless(c.catchUpCopies(ctx, name, b))
		}
		b, err = c.advance(ctx, name, b, func(b *bucketRecord) { *b = next }, also...)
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
