package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Sweep is how far a pass through a bucket has come. The zero value is its start.
type Sweep struct {
	After       string `cbor:"1,keyasint,omitempty"` // the last key that it has dealt with
	Uploads     bool   `cbor:"2,keyasint,omitempty"` // it has been through the versions
	AfterUpload string `cbor:"3,keyasint,omitempty"`
	Done        bool   `cbor:"4,keyasint,omitempty"`
}

// sweepStep is about how many versions one call of Due looks at. It ends only between two keys.
const sweepStep = 20_000

// Due goes on with a sweep, and gives take all that the rules have made due by a time from now. Locked versions are left out.
// Like locks it goes by the sites' median time, so one wrong clock makes nothing due.
func (c *Catalog) Due(ctx context.Context, l *Lifecycle, day Day, ahead time.Duration, from Sweep, take func(Expiry) error) (Sweep, error) {
	now := c.agreedTime().Add(ahead)
	if from.Uploads {
		return c.dueUploads(ctx, l, day, now, from, take)
	}
	offer := func(e Expiry, due bool) error {
		if !due || e.Kind == OldVersion && l.record.lockOf(e.Object).Binds(now) {
			return nil
		}
		return take(e)
	}
	since, looked := make([]int64, len(c.groups)), 0
	for _, prefix := range l.Rules.prefixes() {
		scan := &scanner{groups: c.groups, since: since, entry: alone, unread: under(versionSpace + name(l.Bucket, prefix)), want: maxBatch}
		if from.After != "" {
			scan.unread.from = max(scan.unread.from, versionsOf(l.Bucket, from.After).to)
		}
		var judge keyJudge
		for key := ""; ; looked++ {
			kv, err := scan.next(ctx)
			if err != nil {
				return from, err
			}
			n, _ := versionAt(kv.GetKey())
			if n.Key != key {
				if err := offer(judge.end()); err != nil {
					return from, err
				} else if key != "" && looked >= sweepStep {
					return Sweep{After: key}, nil
				}
				key, judge = n.Key, keyJudge{rules: l.Rules, day: day, now: now}
			}
			if kv == nil {
				break
			} else if o, err := decodeObject(key, kv); err != nil {
				judge.rules = nil // nothing under a record that cannot be read has a known age or place
			} else if err := offer(judge.next(o)); err != nil {
				return from, err
			}
		}
	}
	return Sweep{Uploads: true}, nil
}

func (c *Catalog) dueUploads(ctx context.Context, l *Lifecycle, day Day, now time.Time, from Sweep, take func(Expiry) error) (Sweep, error) {
	if !slices.ContainsFunc(l.Rules, func(r Rule) bool { return r.Enabled && r.UploadDays > 0 }) {
		return Sweep{Done: true}, nil
	}
	page, err := c.ListUploads(ctx, l.Bucket, Query{After: from.After, AfterUpload: from.AfterUpload, Limit: maxPage})
	if err != nil {
		return from, err
	}
	for _, u := range page.Entries {
		if e := (Expiry{Expiration: l.Rules.ofUpload(u, day), Kind: StaleUpload, Upload: u}); e.passed(now) {
			if err := take(e); err != nil {
				return from, err
			}
		}
	}
	return Sweep{After: page.Next, Uploads: true, AfterUpload: page.NextUpload, Done: !page.Truncated}, nil
}

// errRulesChanged refuses an expiry whose rules have been replaced, removed or halted.
var errRulesChanged = errors.New("the bucket's lifecycle rules have changed")

func (l *Lifecycle) holdsIn(b bucketRecord) error {
	if l.Digest() == 0 || b.rulesInForce() != l.Digest() || b.Created != l.record.Created {
		return errRulesChanged
	}
	return nil
}

// Expire removes what Due has given. It does nothing if that or the rules have changed since, or if a lock keeps it.
func (c *Catalog) Expire(ctx context.Context, l *Lifecycle, e Expiry) (removed bool, _ error) {
	var ch change
	if e.Kind == StaleUpload {
		ch = c.abortion(e.Upload)
		ch.bucket = l.Bucket
	} else {
		ch = c.expiry(l.Bucket, e)
	}
	decide := ch.decide
	ch.decide = func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error) {
		if err := l.holdsIn(b); err != nil {
			return txn{}, err
		}
		return decide(ctx, b, seen)
	}
	err := c.apply(ctx, ch)
	for _, moot := range []error{errRulesChanged, ErrReplaced, ErrContended, ErrLocked, ErrNoSuchUpload, ErrNoSuchBucket} {
		if errors.Is(err, moot) {
			return false, nil
		}
	}
	return err == nil, err
}

// expiry is a client's delete, with conditions for all that made it due.
func (c *Catalog) expiry(bucket string, e Expiry) change {
	o, id := e.Object, e.Object.id()
	if e.Kind == CurrentVersion {
		id = ""
	}
	row := o.recordKey(bucket)
	older := span{from: after(row), to: versionsOf(bucket, o.Key).to, limit: 1}
	s := &replacement{c: c, bucket: bucket, key: o.Key, expires: true, cond: Condition{Still: o}}
	ch := s.change(func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error) {
		own := seen.from(seenMore)
		now, err := decodeObject(o.Key, own.first(0))
		if now == nil || !now.sameAs(o) || !slices.Equal(now.Tags, o.Tags) || e.Kind == LoneMarker && own.first(1) != nil {
			return txn{}, cmp.Or(err, ErrReplaced)
		}
		when := []clientv3.Cmp{unchanged(row, own.first(0))}
		if e.Kind == LoneMarker {
			when = append(when, unwrittenSince(older, 0))
		}
		for i, newer := range e.newer {
			if own.first(1+i) == nil {
				return txn{}, ErrReplaced
			}
			when = append(when, clientv3.Compare(clientv3.ModRevision(newer.recordKey(bucket)), ">", 0))
		}
		t, err := s.delete(ctx, id, b, seen)
		t.when = append(t.when, when...)
		return t, err
	})
	if ch.reads = append(ch.reads, one(row)); e.Kind == LoneMarker {
		ch.reads = append(ch.reads, older)
	}
	for _, newer := range e.newer {
		ch.reads = append(ch.reads, one(newer.recordKey(bucket)))
	}
	return ch
}
