package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	keepMarks   = 6 * time.Hour // and so how long a write may go without a Renew
	keepLog     = 24 * time.Hour
	keepUploads = 7 * 24 * time.Hour // since their last part

	prunePage  = 2000
	prunePages = 100 // in one call; the rest waits for the next
)

// Prune ends abandoned uploads, trims the log, forgets old tombstones, renewals and receipts, and bundles old references.
// Any number of gateways may call it at any time.
func (c *Catalog) Prune(ctx context.Context) error {
	now := c.now()
	return c.eachGroup(func(g *group) error {
		if err := c.expireUploads(ctx, g, now); err != nil {
			return err
		}
		for _, prune := range []func(context.Context, time.Time) (bool, error){g.trimLog, g.raiseFloor} {
			for page, more := 0, true; more && page < prunePages; page++ {
				var err error
				if more, err = prune(ctx, now); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// expireUploads aborts the uploads that have been idle too long, and those whose bucket is gone.
func (c *Catalog) expireUploads(ctx context.Context, g *group, now time.Time) error {
	buckets := make(map[string]bucketRecord)
	return g.walk(ctx, 0, under(uploadSpace), func(kv *keyValue) error {
		u, born, err := decodeUpload(kv)
		if err != nil {
			return nil // nobody can tell its age
		}
		b, known := buckets[u.Bucket]
		if !known {
			seen, err := g.read(ctx, local, one(copySpace+u.Bucket))
			if err != nil {
				return err
			}
			if b, err = decodeBucket(seen.first(0)); err != nil {
				return err
			}
			buckets[u.Bucket] = b
		}
		if orphan := b.Version > born && (b.State == absent || b.Born != born); !orphan {
			if busy, err := g.activeSince(ctx, u, now.Add(-keepUploads)); busy || err != nil {
				return err
			}
		}
		if err := c.Abort(ctx, u); !errors.Is(err, ErrNoSuchUpload) {
			return err
		}
		return nil
	})
}

func (g *group) activeSince(ctx context.Context, u *Upload, t time.Time) (active bool, err error) {
	if u.Started.After(t) {
		return true, nil
	}
	err = g.walk(ctx, 0, u.parts(), func(kv *keyValue) error {
		p, err := decodePart(kv)
		active = active || err != nil || p.Modified.After(t)
		return nil
	})
	return active, err
}

// trimLog deletes a page of old log entries, after the part keys that they stand for.
func (g *group) trimLog(ctx context.Context, now time.Time) (more bool, err error) {
	seen, err := g.read(ctx, local, span{from: logSpace, to: timeKey(logSpace, now.Add(-keepLog)), limit: prunePage})
	if err != nil || seen.first(0) == nil {
		return false, err
	}
	var last string
	for _, kv := range seen.all(0) {
		r, _ := decode[logRecord](kv.Value) // an unreadable entry stands for nothing
		last = string(kv.Key)
		if err := g.dropParts(ctx, seen.revision, r.Upload); err != nil {
			return false, err
		}
	}
	return seen.more(0), g.writeAll(ctx, []clientv3.Op{clientv3.OpDelete(logSpace, clientv3.WithRange(after(last)))})
}

// dropParts deletes an upload's part keys, unless it is open or an object still has them. The log's word is not enough:
// any healer can write there, and a restore may have brought the object back.
func (g *group) dropParts(ctx context.Context, since int64, upload string) error {
	if !validUploadID(upload) {
		return nil
	}
	parts := under(partSpace + upload)
	var blobs []stripe.Blob
	var written int64
	err := g.walk(ctx, since, parts, func(kv *keyValue) error {
		p, _ := decodePart(kv) // an unreadable part names no stripes
		blobs, written = append(blobs, blobsOf(p.Extents)...), max(written, kv.ModRevision)
		return nil
	})
	if err != nil || written == 0 {
		return err
	}
	uses := func(c claim) bool { return c.garbled || c.owner.Upload == upload && len(c.live) > 0 }
	for some := range slices.Chunk(blobs, blobsPerCall) {
		histories, _, err := g.histories(ctx, max(since, written), some)
		if err != nil || slices.ContainsFunc(histories, func(h *history) bool { return h.garbled || slices.ContainsFunc(h.claims, uses) }) {
			return err
		}
	}
	_, err = g.write(ctx, txn{
		when: []clientv3.Cmp{unwrittenSince(parts, written)},
		then: []clientv3.Op{clientv3.OpDelete(parts.from, clientv3.WithRange(parts.to))},
	})
	return err
}

// raiseFloor forgets a page of old marks, and bundles the references behind them. The floor rises only to the last
// blob forgotten, never to the time on this clock, so a clock that is years ahead fails just the writes under way.
func (g *group) raiseFloor(ctx context.Context, now time.Time) (more bool, err error) {
	seen, err := g.read(ctx, local, span{from: markSpace, to: timeKey(markSpace, now.Add(-keepMarks)), limit: prunePage})
	if err != nil {
		return false, err
	}
	blobs, buried, stopped := forgettable(seen.all(0), now)
	if len(blobs) == 0 {
		_, err := g.bundle(ctx, seen.revision) // what a restore wrote, or the last call left
		return false, err
	}
	last := blobs[len(blobs)-1]
	floor := blobKey(floorSpace, last)
	raise := txn{
		when: []clientv3.Cmp{unwrittenSince(floorsFrom(last), 0)}, // burials must look again after each
		then: []clientv3.Op{clientv3.OpPut(floor, ""), clientv3.OpDelete(floorSpace, clientv3.WithRange(floor))},
	}
	r, err := g.write(ctx, raise)
	if err != nil {
		return false, err
	}
	since, err := g.bundle(ctx, r.Header.Revision)
	for some := range slices.Chunk(buried, blobsPerCall) {
		if err == nil && since > 0 {
			since, err = g.forget(ctx, since, some)
		}
	}
	if err != nil || since == 0 {
		return false, err
	}
	// A tombstone that came meanwhile has references still to be deleted, so it must be read first.
	marks := span{from: markSpace, to: beyond(blobKey(markSpace, last))}
	r, err = g.write(ctx, txn{
		when: []clientv3.Cmp{unwrittenSince(marks, seen.revision)},
		then: []clientv3.Op{clientv3.OpDelete(marks.from, clientv3.WithRange(marks.to))},
	})
	return err == nil && (!r.Succeeded || seen.more(0) && !stopped), err
}

// forgettable returns the blobs of these marks, and those with a tombstone. It stops short of a
// write that is still going.
func forgettable(marks []*keyValue, now time.Time) (blobs, buried []stripe.Blob, stopped bool) {
	for _, kv := range marks {
		b := blobOf(kv.Key)
		switch string(kv.Key[len(markSpace)+blobLen:]) {
		case "":
			buried = append(buried, b)
		case renewalSuffix:
			renewed, _ := decode[int64](kv.Value) // an unreadable renewal spares nothing
			if now.Sub(fromMillis(renewed)) < keepMarks && now.Sub(b.Time()) < keepUploads {
				same := func(other stripe.Blob) bool { return other == b }
				return slices.DeleteFunc(blobs, same), slices.DeleteFunc(buried, same), true
			}
		}
		blobs = append(blobs, b)
	}
	return blobs, buried, false
}
