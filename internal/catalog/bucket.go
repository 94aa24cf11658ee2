package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A bucket's record in group 0 is the truth, and every step in its life is one compare-and-swap
// there. Each group keeps a copy for its transactions to check, and group 0's changes with the record. Copies only move forward, and
// whoever meets one that is not open asks group 0, so a gateway may die at any step. Records and
// copies outlive their bucket: otherwise a late transaction could bring it back.

type bucketState uint8

const (
	absent  bucketState = iota
	open                // takes writes
	closing             // being deleted, unless a writer opens it again
)

type bucketRecord struct {
	Version uint64      `cbor:"-"` // stored in front, where etcd can compare it
	State   bucketState `cbor:"1,keyasint"`
	Born    uint64      `cbor:"2,keyasint"` // the version that created it
	Created int64       `cbor:"3,keyasint"`
	// WriteOnce forbids overwrites and deletes, and spares reads the quorum: a small object took 3.6 ms at the median, against 70
	// (single runs, sites 30 ms apart). It is off because it cannot be undone, and the bucket can never be deleted. Set it for data
	// that must never change. See journal/write-once.md and journal/write-once-reads.md.
	WriteOnce bool   `cbor:"4,keyasint,omitempty"`
	Spreading bool   `cbor:"5,keyasint,omitempty"` // some group may not enforce WriteOnce yet
	Writer    uint64 `cbor:"6,keyasint"`           // random, so that a retry knows its own work

	Unconfirmed bool     `cbor:"7,keyasint,omitempty"`
	Settings    Settings `cbor:"8,keyasint,omitempty"`
	Guessed     bool     `cbor:"20,keyasint,omitempty"` // a restore made it for objects that it had found, so these are older than it
	// Versioning lets overwrites and deletes be undone. It is off, as in S3, because no space comes back until old versions are deleted
	// by their ids or by a rule. Enable it where the archive is the only copy. See journal/versions.md.
	Versioning Versioning `cbor:"9,keyasint,omitempty"`
	Locking    Locking    `cbor:"30,keyasint,omitzero"`
	EverLocked bool       `cbor:"31,keyasint,omitempty"` // some bucket of this name has had Object Lock, which the nodes never forget

	Lifecycle     lifecycleRef `cbor:"40,keyasint,omitzero"`
	Notifications string       `cbor:"32,keyasint,omitempty"` // its rules for events, encoded

	stored *keyValue
}

const bucketHeaderLen = 1 + 8

func (b bucketRecord) encode() string {
	return string(binary.BigEndian.AppendUint64([]byte{format.Version}, b.Version)) + encode(b)[1:]
}

func decodeBucket(kv *keyValue) (bucketRecord, error) {
	if kv == nil {
		return bucketRecord{}, nil
	}
	if len(kv.Value) < bucketHeaderLen {
		return bucketRecord{}, fmt.Errorf("%w: a short bucket record", ErrCorrupt)
	}
	b, err := decode[bucketRecord](append([]byte{kv.Value[0]}, kv.Value[bucketHeaderLen:]...))
	b.Version, b.stored = binary.BigEndian.Uint64(kv.Value[1:]), kv
	return b, err
}

func (b bucketRecord) public(name string) Bucket {
	writeOnce := b.WriteOnce && !b.Spreading
	return Bucket{
		Name: name, Created: fromMillis(b.Created), WriteOnce: writeOnce, Unconfirmed: b.Unconfirmed && !writeOnce, Settings: b.Settings,
		Guessed: b.Guessed, Versioning: b.Versioning, Locking: b.Locking,
	}
}

// CreateBucket makes a bucket, or returns ErrBucketExists.
func (c *Catalog) CreateBucket(ctx context.Context, name string, writeOnce bool) error {
	return c.CreateBucketWith(ctx, name, NewBucket{WriteOnce: writeOnce})
}

// NewBucket is what a bucket can have from its first moment.
type NewBucket struct {
	WriteOnce bool
	Locked    bool // it has versioning and Object Lock
	Tags      Tags
}

// CreateBucketWith is CreateBucket with more choices.
func (c *Catalog) CreateBucketWith(ctx context.Context, name string, with NewBucket) error {
	old, err := c.readBucket(ctx, name)
	if !errors.Is(err, ErrNoSuchBucket) { // before any lack of room
		return cmp.Or(err, ErrBucketExists)
	}
	if err := c.room(c.home().id); err != nil {
		return err
	}
	want := Bucket{Name: name, Created: c.now(), WriteOnce: with.WriteOnce}
	if with.Locked {
		if err := c.mayEnableLocking(ctx, old); err != nil {
			return err
		}
		want.Versioning, want.Locking.Enabled = Enabled, true
	}
	return c.createBucket(ctx, want, with.Tags...)
}

func validBucketName(name string) bool { return name != "" && name != AnyBucket }

func (c *Catalog) createBucket(ctx context.Context, want Bucket, tags ...Tag) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	name := want.Name
	if !validBucketName(name) {
		return fmt.Errorf("%w: %q cannot name a bucket", ErrInvalid, name)
	}
	for {
		old, err := c.readBucket(ctx, name)
		if err == nil {
			return ErrBucketExists
		} else if !errors.Is(err, ErrNoSuchBucket) {
			return err
		}
		created := max(want.Created.UnixMilli(), old.Created+1)
		var tagging []clientv3.Op
		if len(tags) > 0 {
			tagging = append(tagging, putTags(name, created, tags))
		}
		b, err := c.advance(ctx, name, old, func(b *bucketRecord) {
			*b = bucketRecord{
				State: open, Born: old.Version + 1, Created: created,
				WriteOnce: want.WriteOnce, Versioning: want.Versioning, Locking: want.Locking, EverLocked: old.EverLocked || want.Locking.Enabled,
				Settings: Settings{Changed: old.Settings.Changed, Quota: old.Settings.Quota}, // or its user could be rid of it
			}
		}, tagging...)
		if err == nil {
			_ = c.spread(ctx, name, b) // only saves the first writers a trip
		}
		if !errors.Is(err, errReread) {
			return err
		}
	}
}

// DeleteBucket removes a bucket that holds no object, version or delete marker, and is not write-once. Its uploads end with it.
func (c *Catalog) DeleteBucket(ctx context.Context, name string) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	defer c.forgetBucket(name)
	for {
		b, err := c.readBucket(ctx, name)
		if err == nil {
			err = c.tryDeleteBucket(ctx, name, b)
		}
		if !errors.Is(err, errReread) {
			return err
		}
	}
}

func (c *Catalog) tryDeleteBucket(ctx context.Context, name string, b bucketRecord) (err error) {
	// Look first, so that a mistaken request does not disturb a busy bucket.
	if err := c.checkEmpty(ctx, name); err != nil {
		return err
	}
	if b.WriteOnce || b.Unconfirmed { // or it could be made again as an ordinary one
		return fmt.Errorf("%w, and cannot itself be deleted", ErrWriteOnce)
	}
	if b.State != closing { // or two deletes would keep failing each other's last step
		if b, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.State = closing }); err != nil {
			return harmless(err)
		}
	}
	if err := c.spread(ctx, name, b); err != nil {
		return harmless(err)
	}
	// No group takes a write now, unless the record moves on, which would fail the last step.
	if err := c.checkEmpty(ctx, name); err != nil {
		_ = c.openCopy(ctx, c.home(), name) // or else the next writer does
		return err
	}
	if b, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.State = absent }); err != nil {
		return err
	}
	_ = c.spread(ctx, name, b) // only lets Prune end the uploads sooner
	return nil
}

// harmless is for a step whose unknown outcome no client could observe.
func harmless(err error) error {
	if errors.Is(err, ErrUnknown) {
		return fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
	return err
}

func (c *Catalog) checkEmpty(ctx context.Context, bucket string) error {
	return c.eachGroup(func(g *group) error {
		if kv, err := newScanner(g, under(versionSpace+name(bucket, "")), 1, 0).next(ctx); kv == nil {
			return err
		}
		return ErrBucketNotEmpty
	})
}

// SetWriteOnce forbids overwrites and deletes in a bucket, for good. After ErrUnknown only some
// keys may be protected, and the bucket does not claim the setting until the call is repeated.
func (c *Catalog) SetWriteOnce(ctx context.Context, name string) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for {
		b, err := c.readBucket(ctx, name)
		if err != nil || b.public(name).WriteOnce {
			return err
		}
		if b.Versioning != Unversioned {
			return ErrVersionedWriteOnce
		}
		if !b.WriteOnce {
			b, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.WriteOnce, b.Spreading = true, true })
		}
		if err == nil {
			err = c.spread(ctx, name, b)
		}
		if err == nil {
			_, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.Spreading = false })
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, errReread) {
			return unknown(err)
		}
	}
}

// ConfirmBucket says that a bucket which a restore left Unconfirmed is not meant to be write-once. After an
// error only some keys may be open again, until the call is repeated.
func (c *Catalog) ConfirmBucket(ctx context.Context, name string) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for {
		b, err := c.readBucket(ctx, name)
		if err == nil {
			b, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.Unconfirmed = false })
		}
		if err == nil {
			return c.spread(ctx, name, b)
		} else if !errors.Is(err, errReread) {
			return err
		}
	}
}

// Bucket reads one bucket, linearizably.
func (c *Catalog) Bucket(ctx context.Context, name string) (*Bucket, error) {
	b, err := c.readBucket(ctx, name)
	if err != nil {
		return nil, err
	}
	return new(b.public(name)), nil
}

// WriteOnce gives the buckets that this site's member takes to be write-once, or to have had Object Lock.
func (c *Catalog) WriteOnce(ctx context.Context) (stripe.Buckets, error) {
	var hashes []stripe.BucketHash
	err := c.home().walk(ctx, 0, under(bucketSpace), func(kv *keyValue) error {
		hash := stripe.HashBucket(string(kv.Key[len(bucketSpace):]))
		if b, _ := decodeBucket(kv); b.WriteOnce { // one spoilt record must not hide the others
			hashes = append(hashes, hash)
		} else if b.EverLocked {
			hashes = append(hashes, hash.Locked())
		}
		return nil
	})
	return stripe.Buckets{}.With(hashes...), err
}

// readBucket returns the record also with ErrNoSuchBucket.
func (c *Catalog) readBucket(ctx context.Context, name string) (bucketRecord, error) {
	seen, err := c.home().read(ctx, linearizable, one(bucketSpace+name))
	if err != nil {
		return bucketRecord{}, err
	}
	b, err := decodeBucket(seen.first(0))
	if err == nil && b.State == absent {
		err = ErrNoSuchBucket
	}
	return b, err
}

// resolveBucket returns g's copy if that is open, since the bucket then exists. Otherwise it asks
// group 0.
func (c *Catalog) resolveBucket(ctx context.Context, g *group, name string, copied *keyValue) (bucketRecord, error) {
	if b, err := decodeBucket(copied); err != nil || b.State == open {
		return b, err
	}
	b, err := c.readBucket(ctx, name)
	if err == nil && b.State == open {
		_ = g.copyBucket(ctx, name, b) // only saves the next reader a trip
	}
	return b, err
}

// advance replaces old with its next version, or returns errReread if another writer came first.
func (c *Catalog) advance(
	ctx context.Context, name string, old bucketRecord, edit func(*bucketRecord), also ...clientv3.Op,
) (bucketRecord, error) {
	next, key := old, bucketSpace+name
	edit(&next)
	next.Version, next.Writer = old.Version+1, rand.Uint64()
	get := clientv3.OpGet(key)
	copying := copyOf(name, next)
	then := []clientv3.Op{clientv3.OpPut(key, next.encode()), clientv3.OpTxn(copying.when, nil, copying.otherwise)}
	if next.State == absent { // whoever takes the name next must not find it public
		isPublic := clientv3.Compare(clientv3.Value(accessSpace+PublicKey(name)), "!=", revoked) // which fails if there is no key
		then = append(then, clientv3.OpTxn([]clientv3.Cmp{isPublic}, c.revocation(PublicKey(name)), nil), clientv3.OpDelete(tagSpace+name))
		then = append(then, clientv3.OpDelete(lifecycleSpace+name))
	}
	r, lost, err := c.home().send(ctx, txn{
		when:      []clientv3.Cmp{unchanged(key, old.stored)},
		then:      append(append(then, also...), get),
		otherwise: []clientv3.Op{c.openBucketRound(name), get},
		wanted:    wantedIn(ctx),
		author:    authorIn(ctx),
	})
	if err != nil && lost {
		return old, unknown(err)
	} else if err != nil {
		return old, err
	}
	now, err := decodeBucket(snapshotOf(r, linearizable).first(len(r.Responses) - 1))
	switch {
	case err != nil || now.Writer == next.Writer:
		return now, err
	case lost && now.Version > next.Version:
		return old, unknown(errors.New("the bucket has changed again since"))
	default:
		return old, errReread
	}
}

// spread brings every group's copy up to b.
func (c *Catalog) spread(ctx context.Context, name string, b bucketRecord) error {
	return c.eachGroup(func(g *group) error { return g.copyBucket(ctx, name, b) })
}

func (g *group) copyBucket(ctx context.Context, name string, b bucketRecord) error {
	_, err := g.write(ctx, copyOf(name, b))
	return err
}

// copyOf brings a group's copy up to b, unless it is there already.
func copyOf(name string, b bucketRecord) txn {
	key, value := copySpace+name, b.encode()
	return txn{
		when:      []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), ">", value[:bucketHeaderLen])},
		otherwise: []clientv3.Op{clientv3.OpPut(key, value)},
	}
}

// openCopy lets g take writes for a bucket that exists. A writer wins against a deletion under
// way, whose gateway may be dead.
func (c *Catalog) openCopy(ctx context.Context, g *group, name string) error {
	b, err := c.readBucket(ctx, name)
	if err == nil && b.State == closing {
		b, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.State = open })
	}
	if err == nil {
		err = g.copyBucket(ctx, name, b)
	}
	return harmless(err)
}
