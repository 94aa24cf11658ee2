package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// peekFor bounds a guess, which is worthless once it is slower than the truth.
const peekFor = 250 * time.Millisecond

// clocksDiffer is the most by which two gateways can disagree about the time.
const clocksDiffer = 10 * time.Second

// check says whether a key whose version is old (nil if absent) may be replaced or deleted.
func (cond Condition) check(b bucketRecord, old *Object) error {
	switch {
	case cond.Basis != Basis{} && b.Versioning != Enabled, cond.Import != Import{} && b.Versioning == Suspended:
		return ErrNotEnabled
	case b.Versioning == Unversioned && !cond.Import.mayReplace(old):
		return ErrPrecondition
	case cond.Still != nil && (old == nil || !old.sameAs(cond.Still) || !slices.Equal(old.Tags, cond.Still.Tags)):
		return ErrReplaced
	case old == nil && cond.IfMatch != "":
		return ErrNoSuchKey
	case old == nil:
		return nil
	case cond.IfMatch != "" && cond.IfMatch != "*" && cond.IfMatch != old.ETag():
		return UnmetCondition("If-Match")
	case cond.IfAbsent, cond.IfNot == old.ETag():
		return UnmetCondition("If-None-Match")
	}
	return cond.mayReplace(b)
}

// Admission is a write that was not refused before its body was stored.
type Admission struct {
	Condition Condition
	Quota     int64 // the bucket's, for Fits
	Life      int64 // the bucket's, for the labels
	// VersionID is the one that the first Commit will give, unless the bucket's versioning has changed by then.
	VersionID string
	IsCopy    bool // for its event

	c       *Catalog
	bucket  string
	guess   *snapshot
	drawnID string
	locking Locking
	rules   uint64
	began   <-chan int64 // on a hot key; see beginning
}

// Commit is the catalog's, for the key that was admitted and extents that are new. If that key was absent, it
// goes by what Admit saw and does not read again. A key that exists may be a hot one, and worth a fresh look.
func (a *Admission) Commit(ctx context.Context, o *Object) error {
	return a.c.commit(ctx, o, a)
}

func (a *Admission) foresee(v Versioning) {
	switch v {
	case Enabled:
		a.drawnID = a.c.newVersionID()
		a.VersionID = a.drawnID
	case Suspended:
		a.VersionID = NullVersion
	default:
		a.VersionID = ""
	}
}

// Admit says whether Commit would be refused now, so that a doomed body need not be stored.
// Saying yes waits for no link and promises nothing; a refusal is linearizable.
func (c *Catalog) Admit(ctx context.Context, bucket, key string, cond Condition) (*Admission, error) {
	a := &Admission{Condition: cond, c: c, bucket: bucket}
	var hot bool
	err := c.confirmRefusal(ctx, func(ctx context.Context, how consistency) error {
		seen, b, err := c.readInBucket(ctx, how, bucket, key, replacementReads(bucket, key)...)
		if err != nil {
			return err
		}
		a.Quota, a.Life, a.locking, a.rules = b.Settings.Quota, b.Created, b.Locking, b.rulesOfVersions()
		a.foresee(b.Versioning)
		old, err := decodeObject(key, seen.first(seenRecord))
		if err != nil {
			return err
		}
		if copied, err := decodeBucket(seen.first(seenMore)); old == nil && err == nil && copied.State == open {
			a.guess = &snapshot{revision: seen.revision, position: seen.position, how: local, spans: append(make([]*etcdserverpb.ResponseOp, seenOwn), seen.spans[:seenMore]...)}
			a.guess.spans[seenBucket] = seen.spans[seenMore]
		}
		hot = old != nil && c.now().Sub(old.Modified) < hotFor && c.absorbs(b, cond)
		return cmp.Or(cond.check(b, old), c.Room(bucket, key))
	})
	if err == nil && hot {
		a.began = c.groupOf(bucket, key).beginning(ctx)
	}
	return a, err
}

// Allows refuses properties that the commit would refuse. Like Admit it asks a quorum before it says no.
func (a *Admission) Allows(ctx context.Context, p Properties) error {
	if p.Lock != (Lock{}) && !a.locking.Enabled {
		var err error
		if a.locking, err = a.c.Locking(ctx, a.bucket); !a.locking.Enabled {
			return cmp.Or(err, ErrNoLocking)
		}
		a.foresee(Enabled)
	}
	return a.c.CheckRetention(p.Lock.Retention)
}

// confirmRefusal trusts a local read to say yes, but not to say no.
func (c *Catalog) confirmRefusal(ctx context.Context, try func(context.Context, consistency) error) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	if err := try(ctx, local); !isRefusal(err) {
		return err
	}
	return try(ctx, linearizable)
}

// readInBucket reads spans in a key's group, and with them finds the bucket or ErrNoSuchBucket.
func (c *Catalog) readInBucket(
	ctx context.Context, how consistency, bucket, key string, spans ...span,
) (snapshot, bucketRecord, error) {
	g := c.groupOf(bucket, key)
	seen, err := g.read(ctx, how, append(spans, one(copySpace+bucket))...)
	if err != nil {
		return seen, bucketRecord{}, err
	}
	b, err := c.resolveBucket(ctx, g, bucket, seen.first(len(spans)))
	if err == nil {
		c.noteBucket(bucket, b)
		err = c.checkReader(ctx, bucket, b)
	}
	return seen, b, err
}

// Commit publishes o as the current version of o.Key, in one linearizable call unless a guess was
// wrong. After any error the caller should Release the stripes; that is safe also after ErrUnknown.
// Extents can be offered only once, so a copy must write its own.
func (c *Catalog) Commit(ctx context.Context, bucket string, o *Object, cond Condition) error {
	return c.commit(ctx, o, &Admission{Condition: cond, bucket: bucket})
}

func (c *Catalog) commit(ctx context.Context, o *Object, a *Admission) error {
	bucket, cond, life := a.bucket, a.Condition, a.Life
	if err := checkSize(o.Size, o.Extents); err != nil {
		return err
	}
	o.Upload, o.Parts = "", nil
	s := replacement{c: c, bucket: bucket, key: o.Key, cond: cond, date: o.Modified, drawnID: a.drawnID, lock: o.Lock, creates: EventPut}
	if a.IsCopy {
		s.creates = EventCopy
	}
	a.drawnID = "" // no other commit may have it
	ch := s.change(func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error) {
		if life != 0 && life != b.Created { // a restore would go by its labels, and take it for deleted
			return txn{}, fmt.Errorf("%w: its bucket was deleted and made again meanwhile", ErrAbandoned)
		}
		t, err := s.to(ctx, o, b, seen)
		return s.orAbsorbed(t, o, b, seen), err
	})
	ch.owner, ch.extents = reference{Bucket: bucket, Key: o.Key}, slices.Concat(o.Extents, o.Trace)
	if a.began != nil {
		s.began = <-a.began
	}
	ch.guess, ch.since = a.guess, s.began
	return c.apply(ctx, ch)
}

// Delete removes a key, or with versioning adds a delete marker. Without a condition, an absent key is no error.
func (c *Catalog) Delete(ctx context.Context, bucket, key string, cond Condition) error {
	_, err := c.DeleteVersion(ctx, bucket, key, "", cond)
	return err
}

func checkSize(size int64, extents []stripe.Extent) error {
	var stored int64
	for _, e := range extents {
		stored += int64(e.Length)
	}
	if stored != size {
		return fmt.Errorf("%w: the extents hold %d bytes of %d", ErrInvalid, stored, size)
	}
	return nil
}

// date sets a time that the caller left zero, and rounds it as it will be stored.
func (c *Catalog) date(t *time.Time) {
	if t.IsZero() {
		*t = c.now()
	}
	*t = fromMillis(t.UnixMilli())
}

// replacement puts one version of a key in the place of another, or none.
//
// Each try is dated anew, and applies only to the version that it saw, or if there was none, only while the key's cell
// shows no delete since. So one that is held up on its way does not land on later changes, under an old date or after its client has gone.
//
// On a hot key, a try that needs no one version and follows a lost race may overtake the other members of its round, if nothing has been changed
// under a later second. It logs the version that it expects to replace, and if the ledger reports another, logs that one
// afterwards. The same goes for a cell that keeps changing, perhaps for another key.
//
// In a bucket with versioning, addVersion and removeVersion make the tries.
type replacement struct {
	c            *Catalog
	bucket, key  string
	cond         Condition
	date         time.Time // zero unless the caller has chosen it
	lock         Lock      // that the new version's writer asks for
	keepsStripes bool      // the new version takes over those of the one that it replaces
	creates      EventType // of the new version
	expires      bool      // a lifecycle rule makes the delete
	deleted      int64     // for a key's first import: see latestDelete
	tries        int
	tried        *snapshot // what its last try saw
	entrant

	version *Object // that its last try adds or removes; nil without versioning
	drawnID string  // the same for every try
	triedOn int64   // the revision of the newest version that addVersion last saw
}

// The spans that a replacement reads.
const (
	seenRecord = iota
	seenSeconds
	seenCell
	seenRound
	seenMore // the first of its caller's
)

func replacementReads(bucket, key string) []span {
	return []span{
		seenRecord: one(objectKey(bucket, key)), seenSeconds: under(secondSpace),
		seenCell: one(cellOf(bucket, key)), seenRound: one(roundOf(bucket, key)),
	}
}

func (s *replacement) change(decide func(context.Context, bucketRecord, snapshot) (txn, error)) change {
	key := objectKey(s.bucket, s.key)
	return change{
		group: s.c.groupOf(s.bucket, s.key), bucket: s.bucket, key: s.key, reads: replacementReads(s.bucket, s.key), record: key,
		decide: decide, release: s.releaseOvertaken,
		version: func() string {
			if s.version == nil {
				return ""
			}
			return s.version.VersionID
		},
	}
}

// to is the transaction that leaves next, which is nil for a delete.
func (s *replacement) to(ctx context.Context, next *Object, b bucketRecord, seen snapshot) (t txn, err error) {
	if err := s.awaitTurn(ctx, seen); err != nil {
		return t, err
	}
	if next != nil {
		next.rules = b.rulesOfVersions()
	}
	notDeleted, err := s.checkDeletes(ctx, b, seen.revision)
	if err != nil {
		return t, err
	}
	if b.Versioning == Unversioned {
		t, err = s.replace(next, b, seen)
	} else {
		t, err = s.addVersion(ctx, next, b, seen)
	}
	t.when = append(t.when, notDeleted...)
	// Without versioning, a delete that finds nothing changes nothing, unless it overtakes a write.
	if err == nil && (next != nil || s.version != nil || seen.first(seenRecord) != nil || seen.first(seenRound) != nil) {
		t, err = s.announced(ctx, t, b, next, s.version != nil)
	}
	if err != nil {
		return t, err
	}
	return s.inRound(t, b, seen)
}

// replace is to without versioning.
func (s *replacement) replace(next *Object, b bucketRecord, seen snapshot) (t txn, _ error) {
	s.version = nil
	g, key := s.c.groupOf(s.bucket, s.key), objectKey(s.bucket, s.key)
	old, err := decodeObject(s.key, seen.first(seenRecord))
	if err != nil {
		return t, err
	}
	if err := s.cond.check(b, old); err != nil {
		return t, err
	}
	removal, err := s.remove(b, old, key)
	if err == nil && s.lock != (Lock{}) {
		err = ErrNoLocking
	}
	if err != nil {
		return t, err
	}
	date, when := s.try(b, old, next, seen)
	date, t.when = cmp.Or(s.date, date), when
	if next != nil {
		next.Modified, next.VersionID, next.rank = fromMillis(date.UnixMilli()), "", 0
		s.stampImport(next, old)
		next.succeed(old, seen)
		next.secondShared = s.sharesSecond(next, old, seen)
		t.then = g.putListed(key, encodeObject(next))
	} else {
		t.then = append(g.deleteListed(key), s.c.markDeleted(s.bucket, s.key, old))
	}
	t.then = slices.Concat(t.then, markSecond(date), removal)
	return t, nil
}

// try gives the date and the conditions of the next one.
func (s *replacement) try(b bucketRecord, old, next *Object, seen snapshot) (time.Time, []clientv3.Cmp) {
	now, tried := s.c.now(), s.tried
	s.tried = &seen
	changed := func(i int) bool {
		return tried != nil && tried.first(i).GetModRevision() != seen.first(i).GetModRevision()
	}
	date := now
	if old != nil {
		date = follow(now, date, old.Modified.Add(time.Millisecond))
	}
	latest, nothingLater := latestSecond(now, date, seen)
	same := unchanged(objectKey(s.bucket, s.key), seen.first(seenRecord))
	switch inRound := seen.first(seenRound) != nil; {
	case inRound && changed(seenRecord) && s.mayOvertake(b, true):
		return latest, []clientv3.Cmp{nothingLater}
	case old != nil || next == nil:
		return date, []clientv3.Cmp{same}
	case inRound && changed(seenCell) && tried.how == linearizable: // a guess may be as old as the upload, and is no sign of a race
		return latest, []clientv3.Cmp{same, nothingLater}
	case seen.first(seenCell) != nil:
		date = latest
	}
	return date, []clientv3.Cmp{same, unchanged(cellOf(s.bucket, s.key), seen.first(seenCell))}
}

// latestSecond moves a date into the last second under which the group has a change. The condition holds while that stays the last.
func latestSecond(now, date time.Time, seen snapshot) (time.Time, clientv3.Cmp) {
	latest := date // or another gateway's clock, if that is ahead. No deleted version has a later second
	for _, kv := range seen.all(seenSeconds) {
		latest = follow(now, latest, secondOf(kv.Key))
	}
	if latest.After(date) { // versions must not all fall on that second's start, since they are told apart by their dates
		latest = latest.Add(time.Duration(now.Nanosecond()))
	}
	return latest, unwrittenSince(span{from: after(secondKey(latest)), to: beyond(secondSpace)}, seen.revision)
}

func markSecond(date time.Time) []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(secondSpace, clientv3.WithRange(secondKey(date))), clientv3.OpPut(secondKey(date), "")}
}

func secondKey(t time.Time) string { return timeKey(secondSpace, t.Truncate(time.Second)) }

func secondOf(key []byte) time.Time {
	var b stripe.Blob
	copy(b[:], key[len(secondSpace):])
	return b.Time()
}

// follow gives the later of two dates, unless the other is further ahead of now than clocks can differ. That one is
// wrong, and restores and recoding would be misled if it were handed on.
func follow(now, date, other time.Time) time.Time {
	if other.After(date) && other.Before(now.Add(clocksDiffer)) {
		return other
	}
	return date
}

// Lookup reads a key's current version in one linearizable call. If there is none, the error is
// ErrNoSuchKey or ErrNoSuchBucket, and only the latter costs a second call. A delete marker gives a MarkerError.
func (c *Catalog) Lookup(ctx context.Context, bucket, key string) (*Object, error) {
	return c.LookupVersion(ctx, bucket, key, "")
}

// Peek guesses what Lookup will say, without crossing a link, or returns nil. See SameRecord.
func (c *Catalog) Peek(ctx context.Context, bucket, key string) *Object {
	ctx, cancel := context.WithTimeout(ctx, peekFor)
	defer cancel()
	seen, err := c.groupOf(bucket, key).read(ctx, local, one(objectKey(bucket, key)))
	if err != nil {
		return nil
	}
	o, _ := decodeObject(key, seen.first(0))
	return o
}

// paged says that the object's extents are in its upload's part keys, not in its record.
func (o *Object) paged() bool { return o.Upload != "" && o.Size > 0 && len(o.Extents) == 0 }

func (o *Object) hasPart(number int) bool {
	_, found := slices.BinarySearchFunc(o.Parts, number, func(p PartSize, n int) int { return p.Number - n })
	return found
}

// Extents returns extents that cover a range of o, and the range's offset within them.
// It asks etcd only for large multipart objects.
func (c *Catalog) Extents(
	ctx context.Context, bucket string, o *Object, offset, length int64,
) ([]stripe.Extent, int64, error) {
	wholes, offset, err := c.Wholes(ctx, bucket, o, offset, length)
	return stripe.ExtentsOf(wholes), offset, err
}

// Wholes is Extents, with the MD5s that cover them.
func (c *Catalog) Wholes(
	ctx context.Context, bucket string, o *Object, offset, length int64,
) ([]stripe.Whole, int64, error) {
	if !o.paged() {
		return []stripe.Whole{o.whole()}, offset, nil
	}
	var wanted []PartSize
	var start, skipped int64
	for _, p := range o.Parts {
		if start+p.Size <= offset {
			skipped += p.Size
		} else if start < offset+length {
			wanted = append(wanted, p)
		}
		start += p.Size
	}
	if len(wanted) == 0 {
		return nil, 0, nil
	}
	var wholes []stripe.Whole
	keys := span{from: partKey(o.Upload, wanted[0].Number), to: partKey(o.Upload, wanted[len(wanted)-1].Number+1)}
	err := c.groupOf(bucket, o.Key).walk(ctx, o.Revision, keys, func(kv *keyValue) error {
		p, err := decodePart(kv)
		if len(wanted) > 0 && wanted[0] == (PartSize{p.Number, p.Size}) {
			wholes, wanted = append(wholes, (&Object{MD5: p.MD5, Extents: p.Extents}).whole()), wanted[1:]
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	if len(wanted) > 0 {
		return nil, 0, fmt.Errorf("%w: this version was deleted", ErrNoSuchKey)
	}
	return wholes, offset - skipped, nil
}
