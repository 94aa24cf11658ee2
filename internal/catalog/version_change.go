package catalog

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Deletion is the delete marker that a delete added, or else the version that it named. It is zero without versioning.
type Deletion struct {
	VersionID string
	Marker    bool
}

// DeleteVersion removes the version with an id for good. If that was the current one, the next newest takes its place
// in the same step. Without a condition, an absent one is no error. With an empty id it is Delete.
func (c *Catalog) DeleteVersion(ctx context.Context, bucket, key, id string, cond Condition) (Deletion, error) {
	if err := checkVersionID(id); err != nil {
		return Deletion{}, err
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	for s := (replacement{}); ; {
		s = replacement{c: c, bucket: bucket, key: key, cond: cond, entrant: s.entrant}
		ch := s.change(func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error) {
			return s.delete(ctx, id, b, seen)
		})
		err := c.apply(ctx, ch)
		none, foundNothing := errors.AsType[*nothingToDelete](err)
		switch {
		case foundNothing:
			r, err := ch.group.write(ctx, none.mark)
			if err != nil || r.Succeeded {
				return none.answer, err
			}
		case err != nil || s.version == nil:
			return Deletion{}, err
		default:
			return Deletion{s.version.id(), s.version.DeleteMarker}, nil
		}
	}
}

// nothingToDelete refuses a delete whose receipt would take room, and free none. The delete then only marks its key's cell.
// That stops a write which is on its way, and keeps a restore from bringing back a record that was lost.
type nothingToDelete struct {
	mark   txn
	answer Deletion
}

// onlyMark gives a nothingToDelete, whose mark applies while the conditions hold.
func (s *replacement) onlyMark(ctx context.Context, seen snapshot, answer Deletion, while ...clientv3.Cmp) error {
	if err := s.awaitTurn(ctx, seen); err != nil {
		return err
	}
	return &nothingToDelete{s.keepToRound(txn{when: while, then: []clientv3.Op{s.c.markAbsent(s.bucket, s.key)}}, seen), answer}
}

func (*nothingToDelete) Error() string { return "there is nothing to delete" }

// delete is the transaction of DeleteVersion.
func (s *replacement) delete(ctx context.Context, id string, b bucketRecord, seen snapshot) (txn, error) {
	switch {
	case id != "" && b.Versioning != Unversioned:
		return s.removeVersion(ctx, id, b, seen)
	case id != "" && id != NullVersion:
		if err := s.cond.check(b, nil); err != nil {
			return txn{}, err
		}
		return txn{}, s.onlyMark(ctx, seen, Deletion{})
	}
	t, err := s.to(ctx, nil, b, seen)
	switch full := s.c.Room(s.bucket, s.key); {
	case err == nil && full == nil && b.Versioning != Unversioned && seen.first(seenRecord) == nil:
		err = s.c.FitsRecords(ctx, s.bucket, b.Settings.Quota, 1) // the objects bound only the markers that hide one
	case err != nil || full == nil:
	case b.Versioning != Unversioned:
		err = full // a marker frees nothing
	case seen.first(seenRecord) == nil:
		err = s.onlyMark(ctx, seen, Deletion{VersionID: id}, unused(s.bucket, s.key)...)
	}
	return t, err
}

// addVersion is the transaction that makes next the key's newest version, or a delete marker if that is nil.
//
// A first try applies only on top of the version that it saw. As in any replacement, one that follows a lost race may overtake
// others of its round. But it must outrank them, so ranks are in the ledger's order whatever the clocks say.
func (s *replacement) addVersion(ctx context.Context, next *Object, b bucketRecord, seen snapshot) (t txn, _ error) {
	h, err := s.c.groupOf(s.bucket, s.key).readHead(ctx, seen.revision, s.bucket, s.key)
	if err != nil {
		return t, err
	}
	old, err := decodeObject(s.key, h.current)
	if err == nil {
		err = cmp.Or(s.cond.check(b, old), s.checkImport(h))
	}
	if err != nil {
		return t, err
	}
	asJudged, err := s.checkBasis(ctx, h)
	if err != nil {
		return t, err
	}
	if next == nil {
		next = &Object{Key: s.key, DeleteMarker: true, Headers: Headers{Imported: s.cond.Import.Imported}}
	}
	id, fresh := s.chooseID(next, b)
	inRound := s.tries > 0 && seen.first(seenRound) != nil
	rewrites := identityOf(h.newest.GetValue()).Version == id
	moves := old != nil && old.rank == 0 // cover writes the record as it was read, which would undo an amendment
	overtakes := inRound && !moves && h.newest != nil && h.newest.ModRevision != s.triedOn && s.mayOvertake(b, rewrites)
	before, _ := decodeObject(s.key, cmp.Or(h.newest, h.current))
	rank := s.bid(h, before)
	if newest := identityOf(h.newest.GetValue()); newest.Version == id {
		// Null versions that follow each other keep one rank. If a try overtakes one, apply releases that.
		rank = newest.Rank
		if t.then, err = s.remove(b, old, versionKey(s.bucket, s.key, rank), indexKey(s.bucket, s.key, id)); err != nil {
			return t, err
		}
		t.when = []clientv3.Cmp{hasRank(indexKey(s.bucket, s.key, id), rank), noneAbove(s.bucket, s.key, rank)}
	} else {
		if !fresh {
			if t, err = s.displace(ctx, id, b, h); err != nil {
				return t, err
			}
		}
		t.when = append(t.when, noneAbove(s.bucket, s.key, rank-1))
	}
	date, inOrder := s.dateVersion(before, h, seen, overtakes)
	next.VersionID, next.rank, next.Modified = id, rank, fromMillis(cmp.Or(s.date, date).UnixMilli())
	if !next.DeleteMarker {
		if next.Lock, err = s.c.newLock(b, s.lock, next.Modified); err != nil {
			return t, err
		}
	}
	s.stampImport(next, before)
	next.succeed(before, seen)
	next.secondShared = s.sharesSecond(next, before, seen)
	if old != nil && old.rank == 0 {
		before = old
	}
	if before != nil && before.id() != id {
		t.then = append(t.then, s.cover(before, next)...)
	}
	s.version, s.triedOn = next, h.newest.GetModRevision()
	t.when = slices.Concat(t.when, inOrder, asJudged)
	if !inRound && (h.current == nil || !fresh) { // a delete by id may leave no other trace
		t.when = append(t.when, unchanged(cellOf(s.bucket, s.key), seen.first(seenCell)))
	}
	t.then = slices.Concat(s.makeCurrent([]byte(encodeObject(next))), t.then, puts(next.versionRows(s.bucket)), markSecond(next.Modified))
	return t, nil
}

// cover keeps a key's newest version under the next. Its record moves to v if it is only under o.
func (s *replacement) cover(o, next *Object) []clientv3.Op {
	// It may be current again one day, when nothing else recalls the version with which it shared its second.
	shared := next.secondShared && !o.secondShared && o.Date().Unix() == next.Date().Unix()
	o.secondShared = o.secondShared || shared
	switch {
	case o.rank == 0:
		o.VersionID, o.rank = NullVersion, firstRank
		return puts(o.versionRows(s.bucket))
	case shared: // a try that overtakes has not compared this record
		rewrite := []clientv3.Op{clientv3.OpPut(o.recordKey(s.bucket), encodeObject(o))}
		return []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{o.unchanged(s.bucket)}, rewrite, nil)}
	}
	return nil
}

// dateVersion also gives the conditions under which that date is in order.
func (s *replacement) dateVersion(before *Object, h head, seen snapshot, overtakes bool) (time.Time, []clientv3.Cmp) {
	now := s.c.now()
	date := now
	if before != nil {
		date = follow(now, date, before.Modified.Add(time.Millisecond))
	}
	if overtakes {
		date, nothingLater := latestSecond(now, date, seen)
		return date, []clientv3.Cmp{nothingLater}
	}
	newer := span{from: versionsOf(s.bucket, s.key).from, to: after(versionKey(s.bucket, s.key, h.rank()))}
	return date, []clientv3.Cmp{unchanged(objectKey(s.bucket, s.key), h.current), unwrittenSince(newer, h.revision)}
}

// chooseID also says that no version can have the id yet. That of an upload is the upload's, since the references of
// its parts were written before it, and must lead to it.
func (s *replacement) chooseID(next *Object, b bucketRecord) (id string, fresh bool) {
	switch {
	case b.Versioning == Suspended:
		return NullVersion, false
	case next.Upload != "":
		return next.Upload, false // a backup may have both an upload and its object
	case s.drawnID == "":
		s.drawnID = s.c.newVersionID()
	}
	return s.drawnID, true
}

// newVersionID has the form of an upload's.
func (c *Catalog) newVersionID() string {
	blob := stripe.MakeBlob(0, c.now(), c.draw())
	return hex.EncodeToString(blob[:])
}

// bid gives a rank above the newest. Going by the time lets tries that are under way together apply one after the other.
// Each lost race doubles a head start, or the writers that are nearest to the log's leader would starve the others.
func (s *replacement) bid(h head, newest *Object) int64 {
	const headStart, mostDoublings = 2000, 16 // in microseconds
	lead := int64(headStart) << min(s.tries, mostDoublings)
	now, above := s.c.now(), h.rank()
	if newest != nil && s.tries > 0 { // on a hot key ranks run ahead of the time, which must still count
		above += min(max(now.Sub(newest.Modified), 0), clocksDiffer).Microseconds()
	}
	return max(above, firstRank, now.UnixMicro()) + lead + int64(s.c.draw()%headStart)
}

// displace removes the version with an id, if there is one, for another that takes the id.
func (s *replacement) displace(ctx context.Context, id string, b bucketRecord, h head) (t txn, _ error) {
	o, err := s.find(ctx, id, h)
	if o == nil {
		return txn{when: []clientv3.Cmp{s.stillAbsent(id, h)}}, err
	}
	t.when = []clientv3.Cmp{o.unchanged(s.bucket)}
	t.then, err = s.remove(b, o, objectKey(s.bucket, s.key), indexKey(s.bucket, s.key, id))
	return t, err
}

// stillAbsent holds while no version has been given an id that none had.
func (s *replacement) stillAbsent(id string, h head) clientv3.Cmp {
	return unwrittenSince(one(indexKey(s.bucket, s.key, id)), h.revision)
}

// find reads a version's own record, and never the copy. It gives errReread if that is later than the head.
func (s *replacement) find(ctx context.Context, id string, h head) (*Object, error) {
	n := Name{Bucket: s.bucket, Key: s.key, Version: id}
	record, err := s.c.groupOf(s.bucket, s.key).findVersion(ctx, h.revision, n, cmp.Or(h.newest, h.current))
	if err != nil {
		return nil, err
	} else if record.GetModRevision() > h.revision {
		return nil, errReread
	}
	return decodeObject(s.key, record)
}

func (o *Object) unchanged(bucket string) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(o.recordKey(bucket)), "=", o.Revision)
}

func noneAbove(bucket, key string, rank int64) clientv3.Cmp {
	return unwrittenSince(span{from: versionsOf(bucket, key).from, to: versionKey(bucket, key, rank)}, 0)
}

func hasRank(indexKey string, rank int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(indexKey), "=", encode(rank))
}

// removeVersion is the transaction that deletes a version by its id.
func (s *replacement) removeVersion(ctx context.Context, id string, b bucketRecord, seen snapshot) (t txn, _ error) {
	h, err := s.c.groupOf(s.bucket, s.key).readHead(ctx, seen.revision, s.bucket, s.key)
	if err != nil {
		return t, err
	}
	o, err := s.find(ctx, id, h)
	if err := cmp.Or(err, s.cond.check(b, o)); err != nil {
		return t, err
	} else if o == nil {
		return t, s.onlyMark(ctx, seen, Deletion{VersionID: id}, s.stillAbsent(id, h))
	}
	asJudged, err := s.checkBasis(ctx, h)
	if err != nil {
		return t, err
	}
	s.version = o
	key, all := o.recordKey(s.bucket), versionsOf(s.bucket, s.key)
	t.when = append(asJudged, o.unchanged(s.bucket))
	if t.then, err = s.remove(b, o); err != nil {
		return t, err
	}
	t.then = append(t.then, s.c.markDeleted(s.bucket, s.key, o))
	// No write could undo the delete of any other version, which needs a turn only once it has lost a race.
	if id == NullVersion || key == string(h.newest.GetKey()) || s.tries > 0 {
		if err := s.awaitTurn(ctx, seen); err != nil {
			return t, err
		}
		t = s.keepToRound(t, seen)
	}
	if s.tries++; s.tries > 1 {
		t.otherwise = []clientv3.Op{s.openRound(roundOf(s.bucket, s.key), s.c.now())}
	}
	if h.second != nil { // which keeps the conditions cheap, however many versions there are
		all.to = after(string(h.second.Key))
	}
	switch {
	case o.rank == 0:
	case key == string(h.newest.GetKey()):
		t.when = append(t.when, unwrittenSince(all, h.revision))
		if h.second != nil {
			t.when = append(t.when, unchanged(string(h.second.Key), h.second))
		}
		t.then = append(t.then, s.uncover(h.second, o)...)
	default: // some newer version must remain. Any will do, so that many can be deleted at once
		t.when = append(t.when, clientv3.Compare(clientv3.ModRevision(all.from), ">", 0).WithRange(min(key, all.to)))
	}
	return s.announced(ctx, t, b, nil, false)
}

// uncover makes the version under a removed one the newest. Its record is nil if there is none.
func (s *replacement) uncover(record *keyValue, removed *Object) []clientv3.Op {
	o, _ := decodeObject(s.key, record)
	if o == nil {
		return s.makeCurrent(record.GetValue())
	}
	o.otherUntil = latestOf(fromMillis(s.c.now().UnixMilli()), removed.Modified, removed.otherUntil)
	value := encodeObject(o)
	return append(s.makeCurrent([]byte(value)), clientv3.OpPut(string(record.Key), value))
}

// makeCurrent keeps the copy under o in step with the record of the newest version, which is nil if none is left.
func (s *replacement) makeCurrent(record []byte) []clientv3.Op {
	g, key := s.c.groupOf(s.bucket, s.key), objectKey(s.bucket, s.key)
	if record == nil || identityOf(record).Marker {
		return g.deleteListed(key)
	}
	return g.putListed(key, string(record))
}

// versionRows are the row in the index and the record of an object that has a rank.
func (o *Object) versionRows(bucket string) []*keyValue {
	return []*keyValue{firstRow(indexKey(bucket, o.Key, o.VersionID), encode(o.rank)), firstRow(o.recordKey(bucket), encodeObject(o))}
}

func puts(rows []*keyValue) (ops []clientv3.Op) {
	for _, row := range rows {
		ops = append(ops, clientv3.OpPut(string(row.Key), string(row.Value)))
	}
	return ops
}
