package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// AsideBucket gets the objects that a restore found whole, and could not give their keys back.
const AsideBucket = "regrow-set-aside"

// maxOldName is how much of its former name such an object's key has. S3 allows 1,024 bytes.
const maxOldName = 900

// Found is an object that was put together from its stripes.
type Found struct {
	Entry
	Life  int64     // its bucket's Created, or zero if the labels do not say
	Began time.Time // when its first byte was stored
	// Stored is when its last write began, which may be a copy. No delete can have come before that.
	Stored time.Time
	// BeforeLedgers says that 0.1.0 or 0.1.1 made that write.
	BeforeLedgers bool
	// WasWriteOnce says that the nodes know its bucket's name as write-once.
	WasWriteOnce bool
	WasLocked    bool // its label says that its bucket had Object Lock
	Superseded   bool // another that was found has a better claim to be its key's current object
}

// Vacant says that an object can have its key back. The key has no other, it is still of the same bucket, and no client
// can have been told since that the object was deleted, aborted or refused. A version needs only its former place to be free.
func (c *Catalog) Vacant(ctx context.Context, f Found) (bool, error) {
	when, err := c.vacancy(ctx, &f)
	return when != nil, err
}

// vacancy gives the conditions under which the key stays Vacant, or nil if it is not. It gives a version its id back.
func (c *Catalog) vacancy(ctx context.Context, f *Found) (when []clientv3.Cmp, _ error) {
	b, err := c.readBucket(ctx, f.Bucket)
	if err != nil && !errors.Is(err, ErrNoSuchBucket) {
		return nil, err
	} else if b.stored != nil && b.outlives(f.Life, f.Began) || !validBucketName(f.Bucket) {
		return nil, nil
	}
	g := c.groupOf(f.Bucket, f.Key())
	when, revision, err := g.unmarked(ctx, f)
	if when == nil {
		return nil, err
	}
	h, err := g.readHead(ctx, revision, f.Bucket, f.Key())
	if err != nil {
		return nil, err
	}
	switch version, free, err := g.formerPlace(ctx, h, f.Entry); {
	case version != nil:
		f.Object = version
		return append(when, free...), nil
	case err != nil || f.Superseded || cmp.Or(h.current, h.newest) != nil:
		return nil, err
	}
	return append(when, unused(f.Bucket, f.Key())...), nil
}

// unused holds while a key has no object, version or delete marker.
func unused(bucket, key string) []clientv3.Cmp {
	return []clientv3.Cmp{unchanged(objectKey(bucket, key), nil), unwrittenSince(versionsOf(bucket, key), 0)}
}

// outlives says that something was written to a bucket of this name which has been deleted since. life is that bucket's
// Created, or zero if that is not on record. The time of the write then tells.
func (b bucketRecord) outlives(life int64, written time.Time) bool {
	switch {
	case b.State == absent:
		return true
	case b.Guessed:
		return false
	case life != 0:
		return life != b.Created
	}
	return b.Born > 1 && written.Before(fromMillis(b.Created).Add(clocksDiffer))
}

// Revive records an object under its key if that is Vacant and no other record needs its rows, and says whether it did.
func (h *Hold) Revive(ctx context.Context, f Found) (bool, error) {
	when, err := h.c.vacancy(ctx, &f)
	if when == nil {
		return false, err
	}
	b, err := h.c.ensureBucket(ctx, Bucket{Name: f.Bucket, Unconfirmed: f.WasWriteOnce}, false)
	if errors.Is(err, ErrNoSuchBucket) || err == nil && b.outlives(f.Life, f.Began) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if f.WasLocked && !b.Locking.Enabled { // the bucket's record has been lost or changed too
		if b, err = h.c.relock(ctx, f.Bucket); errors.Is(err, ErrVersionedWriteOnce) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	added, err := h.add(ctx, f.Entry, b, when)
	if errors.Is(err, errOwned) {
		return false, nil
	} else if !added || err != nil {
		return added, err
	}
	if x := f.Object.Extents; len(x) == 1 && x[0].Sharers > 0 { // packing took its stripe for empty
		err = h.c.groupOf(f.Bucket, f.Key()).writeAll(ctx, []clientv3.Op{h.c.requeue(f.Bucket, x[0])})
	}
	return true, err
}

// Held gives a found object a legal hold if it may have had a lock, since its label lacks any extension or later hold.
func (c *Catalog) Held(ctx context.Context, f Found) (Found, error) {
	b, err := c.readBucket(ctx, f.Bucket)
	if err != nil && !errors.Is(err, ErrNoSuchBucket) {
		return f, err
	}
	if f.WasLocked || b.Locking.Enabled {
		held := *f.Object
		held.Lock.Hold = HoldOn
		f.Object = &held
	}
	return f, nil
}

func (c *Catalog) relock(ctx context.Context, name string) (bucketRecord, error) {
	err := c.editBucket(ctx, name, func(b *bucketRecord) error {
		if b.WriteOnce {
			return ErrVersionedWriteOnce
		}
		b.enableLocking(c.now())
		return nil
	})
	if err != nil {
		return bucketRecord{}, err
	}
	return c.readBucket(ctx, name)
}

// SetAside records an object in AsideBucket. That takes nothing from any other, even if they list the same stripes.
func (h *Hold) SetAside(ctx context.Context, e Entry) error {
	b, err := h.c.ensureBucket(ctx, Bucket{Name: AsideBucket}, true)
	if err != nil {
		return err
	}
	const tries = 8
	o, first := *e.Object, e.Extents()[0]
	old := oldName(e.Bucket, o.Key)
	// Each search has names of its own, so that none returns after the operator has deleted it.
	for n, taken := h.began, 0; taken < tries; n++ {
		o.Key = fmt.Sprintf("%s.%s.%v-%d-%d", old, o.Modified.Format("20060102T150405Z"), first.Stripe, first.Offset, n)
		if h.c.Group(AsideBucket, o.Key) != first.Stripe.Blob().Group() { // which must own its stripes
			continue
		}
		free := unused(AsideBucket, o.Key)
		if added, err := h.add(ctx, Entry{Bucket: AsideBucket, Object: &o, Parts: e.Parts}, b, free); added || err != nil {
			return err
		}
		taken++
	}
	return fmt.Errorf("%w: the bucket %s does not take %q", ErrUnavailable, AsideBucket, o.Key)
}

// ensureBucket makes a bucket whose record is gone, from a group's copy if there is one. One that was deleted has a record.
func (c *Catalog) ensureBucket(ctx context.Context, want Bucket, evenIfDeleted bool) (bucketRecord, error) {
	b, err := c.readBucket(ctx, want.Name)
	if !errors.Is(err, ErrNoSuchBucket) || b.stored != nil && !evenIfDeleted {
		return b, err
	}
	next := bucketRecord{State: open, Born: b.Version + 1, Created: max(c.now().UnixMilli(), b.Created+1), Guessed: true, Unconfirmed: want.Unconfirmed}
	for _, g := range c.groups {
		versions := under(versionSpace + name(want.Name, ""))
		versions.limit = 1
		seen, err := g.read(ctx, linearizable, one(copySpace+want.Name), versions)
		if err != nil {
			return b, err
		}
		if copied, err := decodeBucket(seen.first(0)); err == nil && copied.Version > b.Version {
			next, b.Version = copied, copied.Version
		}
		if seen.first(1) != nil {
			next.Versioning = cmp.Or(next.Versioning, Enabled)
		}
	}
	if _, err = c.advance(ctx, want.Name, b, func(b *bucketRecord) { *b = next }); err != nil && !errors.Is(err, errReread) {
		return b, err
	}
	return c.readBucket(ctx, want.Name)
}

// add writes an entry into a bucket, and says whether the conditions held.
func (h *Hold) add(ctx context.Context, e Entry, b bucketRecord, when []clientv3.Cmp) (bool, error) {
	g := h.c.groupOf(e.Bucket, e.Key())
	if err := h.c.openCopy(ctx, g, e.Bucket); errors.Is(err, ErrNoSuchBucket) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	seen, err := g.read(ctx, linearizable, one(copySpace+e.Bucket))
	if err != nil {
		return false, err
	}
	if copied, err := decodeBucket(seen.first(0)); err != nil || copied.State != open || copied.Created != b.Created {
		return false, err
	}
	rows, err := h.c.freeRows(ctx, e)
	if err != nil {
		return false, err
	}
	added, err := h.put(ctx, g, rows, seen.revision, append(when, unchanged(copySpace+e.Bucket, seen.first(0))))
	if !added || e.Object.Upload == "" {
		return added, err
	}
	return true, h.putAgain(ctx, g, rows)
}

// putAgain is for an object in parts, which may take several calls to write. Its first references and parts had no owner
// for a while, so a gateway of 0.2.0, whose Prune heeds no Hold, may have removed them.
func (h *Hold) putAgain(ctx context.Context, g *group, rows []*keyValue) error {
	own := rows[slices.IndexFunc(rows, func(row *keyValue) bool { return row.Key[0] == versionSpace[0] || IsObject(row.Key) })]
	key, value := string(own.Key), string(own.Value)
	untouched := []clientv3.Cmp{clientv3.Compare(clientv3.Version(key), "=", 1), clientv3.Compare(clientv3.Value(key), "=", value)}
	isRecord := func(row *keyValue) bool { return row.Key[0] != refSpace[0] && row.Key[0] != partSpace[0] }
	_, err := h.put(ctx, g, slices.DeleteFunc(rows, isRecord), anyRevision, untouched)
	return err
}

// Mend writes again the references of an entry that Owners gave, and the records of its parts. It says whether that was still current.
func (h *Hold) Mend(ctx context.Context, e Entry) (bool, error) {
	g, rows := h.c.groupOf(e.Bucket, e.Key()), e.Rows()
	if e.Bucket == AsideBucket { // the plain references may be another's
		id, err := h.c.NewBlob(ctx, g.id)
		if err != nil {
			return false, err
		}
		rows = withSuffix(rows, id)
	}
	if e.Upload != nil { // whose parts may be replaced meanwhile. A reference to one that is gone keeps nothing alive
		return h.put(ctx, g, slices.DeleteFunc(rows, func(row *keyValue) bool { return row.Key[0] != refSpace[0] }), anyRevision, nil)
	}
	return h.put(ctx, g, rows[:len(rows)-1], anyRevision, []clientv3.Cmp{e.Object.unchanged(e.Bucket)})
}

const (
	rowsPerCall = maxOps / 2 // each has a condition of its own
	anyRevision = math.MaxInt64 - 1
)

// put writes rows in order while the conditions hold, and none of them has been written after a revision. An object's own
// comes last, so nobody sees it half made. Tombstones may stay, since they count for nothing against an owner.
func (h *Hold) put(ctx context.Context, g *group, rows []*keyValue, revision int64, when []clientv3.Cmp) (bool, error) {
	var ops []clientv3.Op
	for _, row := range rows {
		ops = append(ops, clientv3.OpPut(string(row.Key), string(row.Value)))
	}
	for len(ops) > 0 {
		n := min(fitting(ops), rowsPerCall)
		if n > 1 && n == len(ops)-1 { // a version's record and its copy go together
			n--
		}
		t := txn{when: append(slices.Clip(when), h.stands()), then: ops[:n]}
		keys := []span{one(h.key)}
		for _, op := range t.then {
			key := one(string(op.KeyBytes()))
			keys, t.when = append(keys, key), append(t.when, unwrittenSince(key, revision))
		}
		t.otherwise = gets(linearizable, keys)
		r, err := g.write(ctx, t)
		if err != nil {
			return false, err
		}
		switch seen := snapshotOf(r, linearizable); {
		case r.Succeeded:
		case seen.first(0).GetCreateRevision() != h.began:
			return false, errHoldEnded
		case !seen.from(1).shows(t.then): // or else an earlier copy has applied
			return false, nil
		}
		ops = ops[len(t.then):]
	}
	return true, nil
}

// shows says that each span has the value of the put in its place.
func (s snapshot) shows(puts []clientv3.Op) bool {
	for i, op := range puts {
		if !bytes.Equal(s.first(i).GetValue(), op.ValueBytes()) {
			return false
		}
	}
	return true
}

// Owners gives what a key has now: its object or its versions, if the records can be read, and those of some uploads that are open.
func (c *Catalog) Owners(ctx context.Context, n Name, uploads []string) ([]Entry, error) {
	g := c.groupOf(n.Bucket, n.Key)
	owners, revision, err := g.allVersions(ctx, n)
	if err != nil {
		return nil, err
	}
	for _, id := range uploads {
		seen, err := g.readSince(ctx, revision, one(uploadKey(n.Bucket, n.Key, id)))
		if err != nil {
			return nil, err
		} else if seen.first(0) == nil {
			continue
		}
		e := Entry{Bucket: n.Bucket}
		if e.Upload, _, err = decodeUpload(seen.first(0)); err == nil {
			err = g.addParts(ctx, seen.revision, &e)
		}
		if err == nil {
			owners = append(owners, e)
		} else if !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
	}
	return owners, nil
}

// CommittedAt gives the revision at which the write that begins with an extent was committed, or zero if nothing says that it was.
func (c *Catalog) CommittedAt(ctx context.Context, first stripe.Extent) (int64, error) {
	seen, err := c.groups[first.Stripe.Blob().Group()].read(ctx, linearizable, one(refKey(first)))
	if err != nil || seen.first(0) == nil || isCancelled(seen.first(0).Value) {
		return 0, err
	}
	return seen.first(0).CreateRevision, nil
}

// Revision is one that has every change to a group that was acknowledged before the call.
func (c *Catalog) Revision(ctx context.Context, id stripe.Group) (int64, error) {
	seen, err := c.groups[id].read(ctx, linearizable, one(stampKey))
	return seen.revision, err
}
