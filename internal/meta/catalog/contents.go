package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Contents reads what one group holds.
type Contents struct{ group *group }

// Contents is for a backup. It fails while the group is fenced or erased.
func (c *Catalog) Contents(id stripe.Group) Contents { return Contents{c.groups[id]} }

// ContentsBehindFence is for a restore, which merges into the group. It works although that is fenced.
func (c *Catalog) ContentsBehindFence(id stripe.Group) Contents {
	g := *c.groups[id]
	g.usable, g.memory = nil, new(memory)
	return Contents{&g}
}

// Objects gives the entry of each name, or nil, as they are now.
func (s Contents) Objects(ctx context.Context, names []Name) (entries []*Entry, err error) {
	err = s.group.eachRecord(ctx, names, func(n Name, kv *keyValue, revision int64) error {
		e, err := s.group.objectEntry(ctx, revision, n, kv)
		entries = append(entries, e)
		return err
	})
	return entries, err
}

// Export visits the group's uploads and then its objects, while writes go on. Each is as it was at some time during the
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
	return s.group.export(ctx, objectSpace, visit, func(kv *keyValue, revision int64) (*Entry, error) {
		n := nameOf(kv.Key)
		if n.Bucket == "" {
			return nil, fmt.Errorf("%w: a malformed object key", ErrCorrupt)
		}
		return s.group.objectEntry(ctx, revision, n, kv)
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

// WriteOnce visits the buckets that the group takes to be write-once.
func (s Contents) WriteOnce(ctx context.Context, visit func(bucket string)) error {
	return s.group.walkLatest(ctx, under(copySpace), func(kv *keyValue) error {
		b, err := decodeBucket(kv)
		if b.State != absent && b.WriteOnce {
			visit(string(kv.Key[len(copySpace):]))
		}
		return err
	})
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

// Commits visits the keys to which the group has committed an object that was begun since some time, with when it was
// begun. It remembers a version that is gone for some hours after its stripes were freed.
func (s Contents) Commits(ctx context.Context, since time.Time, visit func(Name, time.Time)) error {
	h, err := s.group.fence.Read(ctx, nil)
	if err != nil {
		return err
	}
	note := func(key, value []byte) {
		if owner, err := decode[reference](value); err == nil && owner.Bucket != "" && owner.Upload == "" {
			visit(Name{Bucket: owner.Bucket, Key: owner.Key}, blobOf(key).Time())
		}
	}
	return s.group.walkLatest(ctx, span{from: timeKey(refSpace, since), to: beyond(refSpace)}, func(kv *keyValue) error {
		if h.Fence == "" || kv.CreateRevision < h.FencedAt { // as in Decided
			note(kv.Key, kv.Value)
		}
		return nil
	})
}

// LastSign is when the group last heard that a write was still going, or else when that began.
func (s Contents) LastSign(ctx context.Context, b stripe.Blob) (time.Time, error) {
	seen, err := s.group.read(ctx, linearizable, one(blobKey(markSpace, b)+renewalSuffix))
	if err != nil || seen.first(0) == nil {
		return b.Time(), err
	}
	at, err := decode[int64](seen.first(0).Value)
	return fromMillis(at), err
}

// Decided says, of the writes that begin with these extents, whether the group had committed or refused each before
// it was fenced. So one that it does not list now was deleted or replaced, and not lost.
func (s Contents) Decided(ctx context.Context, firsts []stripe.Extent) (decided []bool, _ error) {
	h, err := s.group.fence.Read(ctx, nil)
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(firsts, maxOps/2) {
		var spans []span
		for _, x := range some {
			spans = append(spans, one(refKey(x)))
		}
		seen, err := s.group.readSince(ctx, h.FencedAt, spans...)
		if err != nil {
			return nil, err
		}
		for i := range some {
			// A later one was written by a restore that failed, perhaps before it wrote the object. Nothing is bundled meanwhile.
			ref := seen.first(i)
			loose := ref != nil && (h.Fence == "" || ref.CreateRevision < h.FencedAt)
			decided = append(decided, loose)
		}
	}
	return decided, nil
}
