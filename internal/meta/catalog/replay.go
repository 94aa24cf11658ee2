package catalog

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Time is when the change was begun, by its gateway's clock. The verdict may have been stored much later.
func (v Verdict) Time() time.Time {
	if len(v.Receipt) > blobLen {
		return blobOf(v.Receipt).Time()
	}
	return fromMillis(v.Modified)
}

// Placed says that the verdict is on a change, and so has a position and a receipt.
func (v Verdict) Placed() bool {
	return v.Kind != Refused && v.Kind != SetAside && v.Kind != PartReplaced && !v.Restated()
}

// Restated says that the verdict is on what was seen, and not on the change that made it so: a bucket, an upload or a part
// that exists, or a key that does not.
func (v Verdict) Restated() bool {
	return (v.Lasts() || v.Kind == Deleted) && len(v.Receipt) == 0
}

// Lasts says that the verdict is of a kind that is stored again for as long as it is true.
func (v Verdict) Lasts() bool {
	return v.Kind == BucketMade || v.Kind == UploadBegun || v.Kind == PartEmpty
}

// Begun is the upload of a verdict that says UploadBegun, and is Fitting.
func (v Verdict) Begun() *Upload {
	var id stripe.Blob
	_, _ = hex.Decode(id[:], []byte(v.Upload))
	return &Upload{Bucket: v.Bucket, Key: v.Key, ID: v.Upload, Started: id.Time().UTC(), Headers: v.Headers, Checksum: v.Checksum, Starter: v.Starter, Life: v.Life}
}

// Link is how the next verdict names this one.
func (v Verdict) Link() Link {
	receipt := string(v.Receipt)
	if receipt == "" && v.Write != nil {
		receipt = refKey(*v.Write)
	}
	return Link{Revision: v.At.Revision, Receipt: hashOf(receipt)}
}

func hashOf(receipt string) uint32 { return uint32(xxh3.HashString(receipt)) }

// linkIn reads a value of lastKey, or nil.
func linkIn(kv *keyValue) *Link {
	receipt, _ := decode[uint32](kv.GetValue())
	return &Link{Revision: kv.GetModRevision(), Receipt: receipt}
}

// ReceiptTime is that by which the change's receipt is pruned. A slow write's is long before its commit.
func (v Verdict) ReceiptTime() time.Time {
	if len(v.Receipt) == 0 && v.Write != nil {
		return v.Write.Stripe.Blob().Time()
	}
	return v.Time()
}

// Fitting says that a verdict is whole, and one that this group can have reached.
func (c *Catalog) Fitting(v Verdict, g stripe.Group) bool {
	switch v.Kind {
	case BucketDeleted:
		return g == 0
	case BucketMade:
		return g == 0 && validBucketName(v.Bucket)
	case UploadBegun:
		if !validUploadID(v.Upload) || !validBucketName(v.Bucket) {
			return false
		}
	case PartEmpty:
		if v.Part < 1 || v.Part > MaxParts {
			return false
		}
	case Committed, Refused, PartReplaced:
		if v.Write == nil {
			return false
		}
	case Aborted:
		if v.Upload == "" {
			return false
		}
	case SetAside:
		if v.Bucket != AsideBucket {
			return false
		}
	}
	return v.Kind <= PartEmpty && c.Group(v.Bucket, v.Key) == g
}

// Position is where the group stands now, and the last change up to there that has a verdict.
func (s Contents) Position(ctx context.Context) (at stripe.Position, last Link, _ error) {
	seen, err := s.group.read(ctx, linearizable, under(statePrefix), one(lastKey))
	if err != nil {
		return at, last, err
	}
	h, err := s.group.fence.Parse(seen.all(0))
	if err != nil {
		return at, last, err
	}
	return stripe.Position{Era: uint64(h.Head.Era), Revision: seen.revision}, *linkIn(seen.first(1)), nil
}

// Floor is a time after which the group had pruned no receipt when it was fenced. No healer can change it.
// pruned says that pruning has raised it, so that it is no later than it must be. A restore's names a time and no blob.
func (s Contents) Floor(ctx context.Context) (floor time.Time, pruned bool, _ error) {
	h, err := s.group.fence.Read(ctx, nil)
	if err != nil {
		return floor, false, err
	}
	seen, err := s.group.read(ctx, linearizable, under(floorSpace))
	if err != nil {
		return floor, false, err
	}
	for _, kv := range seen.all(0) { // which ascend
		if h.Fence == "" || kv.CreateRevision < h.FencedAt { // a later one is the restore's own
			floor, pruned = blobOf(kv.Key).Time(), len(kv.Key) == len(floorSpace)+blobLen
		}
	}
	return floor, pruned, nil
}

// Knows says of each verdict whether the group had its receipt before it was fenced.
func (s Contents) Knows(ctx context.Context, verdicts []Verdict) ([]bool, error) {
	known := make([]bool, len(verdicts))
	var firsts []stripe.Extent
	var commits, others []int
	for i, v := range verdicts {
		if len(v.Receipt) > 0 {
			others = append(others, i)
		} else if v.Write != nil {
			firsts, commits = append(firsts, *v.Write), append(commits, i)
		}
	}
	decided, err := s.Decided(ctx, firsts)
	if err != nil {
		return nil, err
	}
	for j, i := range commits {
		known[i] = decided[j]
	}
	for some := range slices.Chunk(others, maxOps/2) {
		var spans []span
		for _, i := range some {
			spans = append(spans, one(string(verdicts[i].Receipt)))
		}
		seen, err := s.group.read(ctx, linearizable, spans...)
		if err != nil {
			return nil, err
		}
		for j, i := range some {
			known[i] = seen.first(j) != nil && !isCancelled(seen.first(j).Value)
		}
	}
	return known, nil
}

// EndBucket deletes a bucket, unless it was created later than that. Its objects are for the caller to take away.
func (r *Restore) EndBucket(ctx context.Context, name string, created int64) error {
	b, err := r.own.readBucket(ctx, name)
	if err != nil && !errors.Is(err, ErrNoSuchBucket) {
		return err
	} else if b.Created > created {
		return nil
	}
	delete(r.born, name)
	b.Version, b.State, b.Created, b.Spreading = b.Version+1, absent, created, false
	return r.reinstate(ctx, name, b)
}

// EndEarlierBucket deletes the bucket that had a name before a later one. One that is write-once cannot have been deleted, so
// the later is what an earlier restore has guessed for it.
func (r *Restore) EndEarlierBucket(ctx context.Context, later Bucket) error {
	b, err := r.own.readBucket(ctx, later.Name)
	if errors.Is(err, ErrNoSuchBucket) {
		return nil
	} else if err != nil || b.WriteOnce || b.Created >= later.Created.UnixMilli() {
		return err
	}
	return r.EndBucket(ctx, later.Name, b.Created)
}
