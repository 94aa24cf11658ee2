package catalog

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// maxInline is the most extents that Complete copies into the record. A larger object (5 TB has
// over 300,000) leaves them in its part keys.
const maxInline = 256

func (u *Upload) key() string { return uploadKey(u.Bucket, u.Key, u.ID) }

func (u *Upload) parts() span { return under(partSpace + u.ID) }

func encodeUpload(u *Upload, born uint64) string {
	return encode(uploadRecord{born, u.Started.UnixMilli(), u.Headers, u.Checksum, u.Starter, u.Life, u.If, u.Tags, u.Lock})
}

// decodeUpload also says which life of its bucket the upload belongs to.
func decodeUpload(kv *keyValue) (u *Upload, born uint64, err error) {
	rest := kv.Key[len(uploadSpace):]
	n, width := binary.Uvarint(rest)
	keyEnd := len(rest) - uploadIDLen - 1
	if width <= 0 || keyEnd < width || n > uint64(keyEnd-width) {
		return nil, 0, fmt.Errorf("%w: a malformed upload key", ErrCorrupt)
	}
	keyStart := width + int(n)
	r, err := decode[uploadRecord](kv.Value)
	return &Upload{
		Bucket: string(rest[width:keyStart]), Key: string(rest[keyStart:keyEnd]), ID: string(rest[keyEnd+1:]),
		Started: fromMillis(r.Started), Headers: r.Headers, Checksum: r.Checksum, Starter: r.Starter, Life: r.Life, If: r.If,
		Tags: r.Tags, Lock: r.Lock,
	}, r.Born, err
}

// began says that an upload is of this bucket, and not of another of its name. A restore into empty groups counts Born anew.
func (b bucketRecord) began(u *Upload, born uint64) bool {
	return born == b.Born || u.Life != 0 && u.Life == b.Created
}

// openUpload returns the upload in kv, unless it has ended or belongs to an earlier bucket.
func openUpload(b bucketRecord, kv *keyValue) (*Upload, error) {
	if kv == nil {
		return nil, ErrNoSuchUpload
	}
	u, born, err := decodeUpload(kv)
	if err == nil && !b.began(u, born) {
		return nil, ErrNoSuchUpload
	} else if err == nil {
		u.Quota, u.Life, u.locking, u.rules = b.Settings.Quota, b.Created, b.Locking, b.rulesInForce()
	}
	return u, err
}

// CreateUpload starts a multipart upload, and fills in u.ID and u.Started.
func (c *Catalog) CreateUpload(ctx context.Context, u *Upload) error {
	g := c.groupOf(u.Bucket, u.Key)
	id, err := c.NewBlob(ctx, g.id)
	if err != nil {
		return err
	}
	u.ID, u.Started = hex.EncodeToString(id[:]), id.Time().UTC()
	siblings := under(uploadKey(u.Bucket, u.Key, ""))
	siblings.limit = 1
	return c.apply(ctx, change{
		group: g, bucket: u.Bucket, reads: []span{siblings},
		decide: func(_ context.Context, b bucketRecord, seen snapshot) (txn, error) {
			if seen.count(0) >= maxOpenUploads {
				return txn{}, fmt.Errorf("%w: this key has %d uploads open; complete or abort some", ErrInvalid, maxOpenUploads)
			}
			if _, err := c.newLock(b, u.Lock, u.Started); err != nil {
				return txn{}, err
			}
			u.Life, u.rules = b.Created, b.rulesInForce()
			return txn{then: g.putListed(u.key(), encodeUpload(u, b.Born))}, nil
		},
	})
}

// Upload reads an upload in progress. Finding it crosses no link; ErrNoSuchUpload is linearizable.
func (c *Catalog) Upload(ctx context.Context, bucket, key, id string) (u *Upload, err error) {
	if !validUploadID(id) {
		id = "" // which no upload has; a missing bucket is still reported first
	}
	err = c.confirmRefusal(ctx, func(ctx context.Context, how consistency) error {
		seen, b, err := c.readInBucket(ctx, how, bucket, key, one(uploadKey(bucket, key, id)))
		if err == nil {
			u, err = openUpload(b, seen.first(0))
		}
		return err
	})
	return u, err
}

// Parts lists up to limit parts with numbers above after, linearizably. limit may be MaxParts.
func (c *Catalog) Parts(ctx context.Context, u *Upload, after, limit int) (parts []Part, more bool, err error) {
	return c.parts(ctx, linearizable, u, after, limit)
}

// PeekParts guesses all of an upload's parts, without crossing a link. Complete checks the guess.
func (c *Catalog) PeekParts(ctx context.Context, u *Upload) []Part {
	parts, _, _ := c.parts(ctx, local, u, 0, MaxParts)
	return parts
}

func (c *Catalog) parts(ctx context.Context, how consistency, u *Upload, after, limit int) (parts []Part, more bool, err error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	keys := u.parts()
	limit = min(max(limit, 0), MaxParts)
	keys.from, keys.limit = partKey(u.ID, min(max(after, 0), MaxParts)+1), limit+1
	seen, b, err := c.readInBucket(ctx, how, u.Bucket, u.Key, one(u.key()), keys)
	if err != nil {
		return nil, false, err
	}
	if _, err := openUpload(b, seen.first(0)); err != nil {
		return nil, false, err
	}
	for _, kv := range seen.all(1) {
		if len(parts) == limit {
			return parts, true, nil
		}
		p, err := decodePart(kv)
		if err != nil {
			return nil, false, err
		}
		parts = append(parts, p)
	}
	return parts, false, nil
}

// Complete publishes the chosen parts, which came from Parts and ascend, as o, and ends the upload.
// The caller sets o.MD5, Headers, Tags, Lock, Checksum and Trace; the rest is filled in. ErrPartChanged if a part
// was replaced meanwhile. A repeated request gets ErrNoSuchUpload: compare Lookup's Object.Upload.
// While versioning is enabled, the version's id is the upload's.
func (c *Catalog) Complete(ctx context.Context, u *Upload, chosen []Part, o *Object, cond Condition) error {
	return (&Admission{Condition: cond, c: c}).Complete(ctx, u, chosen, o)
}

// Complete is the catalog's, for the key that was admitted.
func (a *Admission) Complete(ctx context.Context, u *Upload, chosen []Part, o *Object) error {
	c, cond := a.c, a.Condition
	if err := o.assemble(u, chosen); err != nil {
		return err
	}
	g := c.groupOf(u.Bucket, u.Key)
	s := replacement{c: c, bucket: u.Bucket, key: u.Key, cond: cond, date: o.Modified, lock: o.Lock, creates: EventComplete}
	var unlogged []stripe.Ref // the unused stripes for which the transaction has no room
	ch := s.change(func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error) {
		if _, err := openUpload(b, seen.first(seenMore)); err != nil {
			return txn{}, err
		}
		unused, err := g.unusedStripes(ctx, seen.revision, u, chosen)
		if err != nil {
			return txn{}, err
		}
		fit := min(len(unused), maxLogged)
		unused, unlogged = unused[:fit], unused[fit:]
		t, err := s.to(ctx, o, b, seen)
		t.when = append(t.when, unchanged(u.key(), seen.first(seenMore)))
		t.then = slices.Concat(t.then, g.deleteListed(u.key()), c.log(g, logRecord{Refs: unused}))
		t.then = append(t.then, c.enqueueStranded(u.Bucket, o, chosen)...)
		if !o.paged() {
			t.then = append(t.then, clientv3.OpDelete(u.parts().from, clientv3.WithPrefix()))
		}
		return c.aheadOfParts(t, u, seen.revision, seen.first(seenMore+1)), err
	})
	ch.reads = append(ch.reads, one(u.key()), one(u.round()))
	ch.owner, ch.extents = reference{Bucket: u.Bucket, Key: u.Key}, o.Trace
	err := c.apply(ctx, ch)
	if len(unlogged) > 0 && (err == nil || errors.Is(err, ErrUnknown)) {
		ctx, cancel := c.bound(context.WithoutCancel(ctx))
		defer cancel()
		_ = c.release(ctx, g, unlogged) // Watch tries again
	}
	return err
}

func (o *Object) assemble(u *Upload, chosen []Part) error {
	if len(chosen) == 0 {
		return fmt.Errorf("%w: no parts", ErrInvalid)
	}
	o.Key, o.Upload, o.Size, o.Parts, o.Extents = u.Key, u.ID, 0, nil, nil
	for i, p := range chosen {
		if i > 0 && p.Number <= chosen[i-1].Number {
			return fmt.Errorf("%w: the parts do not ascend", ErrInvalid)
		}
		o.Size += p.Size
		o.Parts = append(o.Parts, PartSize{p.Number, p.Size})
		o.Extents = append(o.Extents, p.Extents...)
	}
	if len(o.Extents) > maxInline {
		o.Extents = nil
	}
	return nil
}

// unusedStripes checks that the chosen parts are the stored ones, and returns the others' stripes.
func (g *group) unusedStripes(ctx context.Context, revision int64, u *Upload, chosen []Part) ([]stripe.Ref, error) {
	var unused []stripe.Ref
	err := g.walk(ctx, revision, u.parts(), func(kv *keyValue) error {
		p, err := decodePart(kv)
		if len(chosen) > 0 && chosen[0].Number == p.Number && slices.Equal(chosen[0].Extents, p.Extents) {
			chosen = chosen[1:]
		} else {
			unused = append(unused, stripe.RefsOf(p.Extents)...)
		}
		return err
	})
	if err == nil && len(chosen) > 0 {
		err = ErrPartChanged
	}
	return unused, err
}

// Abort ends an upload and releases its parts.
func (c *Catalog) Abort(ctx context.Context, u *Upload) error { return c.apply(ctx, c.abortion(u)) }

func (c *Catalog) abortion(u *Upload) change {
	g := c.groupOf(u.Bucket, u.Key)
	reads, imported := []span{one(u.key()), one(u.round())}, u.Headers.Imported.Mark != 0
	if imported {
		reads = append(reads, markReads(u.Bucket, u.Key)...)
	}
	return change{
		group: g, aborts: Name{Bucket: u.Bucket, Key: u.Key}, reads: reads,
		decide: func(_ context.Context, _ bucketRecord, seen snapshot) (txn, error) {
			if seen.first(0) == nil {
				return txn{}, ErrNoSuchUpload
			}
			marks := []clientv3.Op{c.markRefused(u.Bucket, u.Key)}
			if imported {
				marks = c.markImportRefused(u.Bucket, u.Key, u.Life, keyMarks{seen.from(2)})
			}
			return c.aheadOfParts(txn{
				when: []clientv3.Cmp{unchanged(u.key(), seen.first(0))},
				then: append(append(c.log(g, logRecord{Upload: u.ID}), clientv3.OpDelete(u.key())), marks...),
			}, u, seen.revision, seen.first(1)), nil
		},
	}
}
