package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Verdicts are freed by age, but three things need one for as long as they last. A bucket or an open upload may have nothing
// else on the nodes. And a version that a restore has set aside keeps its stripes, whose labels name its old key, which a later
// restore must not give it back. So gateways store those verdicts again from time to time. The group records from when on
// they cover everything, and healers free none from then on.

// AsideBucket gets the versions that a restore found whole but did not make current. Verdicts may
// be missing or forged, so its choice must not destroy anything.
const AsideBucket = "regrow-set-aside"

const restatedAtOnce = 1000

func asideObjects() span { return under(objectKey(AsideBucket, "")) }

// restatedAt is long ago if the record is absent or cannot be read.
func restatedAt(kv *keyValue) time.Time {
	at, _ := decode[int64](kv.GetValue())
	return fromMillis(at)
}

// RestatedSince gives, for each group that needs any, the time from which its verdicts must be kept.
func (c *Catalog) RestatedSince(ctx context.Context) (map[stripe.Group]time.Time, error) {
	var mu sync.Mutex
	all, aside := make(map[stripe.Group]time.Time), asideObjects()
	aside.limit = 1
	return all, c.eachGroup(func(g *group) error {
		seen, err := g.read(ctx, linearizable, one(restatedKey), aside)
		mu.Lock()
		defer mu.Unlock()
		if err == nil && (seen.first(0) != nil || seen.first(1) != nil) {
			all[g.id] = restatedAt(seen.first(0))
		}
		return err
	})
}

// Restate stores a verdict on each bucket, open upload and version that is set aside, in the groups that have been restored
// since the last time, or where that is longer ago than every. Any number of gateways may call it at any time.
func (c *Catalog) Restate(ctx context.Context, every time.Duration) error {
	return c.eachGroup(func(g *group) error {
		now := c.now()
		seen, err := g.read(ctx, local, one(restatedKey))
		if err != nil || now.Sub(restatedAt(seen.first(0))).Abs() < every || !g.wantsVerdicts() {
			return err
		}
		if seen, err = g.read(ctx, linearizable, g.eraSpan()); err != nil {
			return err
		}
		s := statement{
			group: g, at: stripe.Position{Era: g.eraIn(seen.first(0)), Revision: seen.revision},
			now: now, young: now.Add(-every / 2), since: now,
		}
		for _, step := range []func(context.Context) error{s.buckets, s.uploads, s.aside, s.store} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		_, err = g.write(ctx, txn{
			when: []clientv3.Cmp{unwrittenSince(under(floorSpace), seen.revision)}, // or a restore may have added to them
			then: []clientv3.Op{clientv3.OpPut(restatedKey, encode(s.since.UnixMilli()))},
		})
		return err
	})
}

// statement is one round of Restate in one group.
type statement struct {
	group      *group
	at         stripe.Position
	now, young time.Time // what was made after young is left to its first verdict
	since      time.Time // when the oldest of that was
	waiting    []Verdict
}

func (s *statement) add(ctx context.Context, v Verdict) error {
	if s.waiting = append(s.waiting, v); len(s.waiting) < restatedAtOnce {
		return nil
	}
	return s.store(ctx)
}

func (s *statement) store(ctx context.Context) (err error) {
	if len(s.waiting) > 0 {
		err, s.waiting = s.group.record(ctx, s.waiting...), nil
	}
	return err
}

// exists adds a verdict that Lasts. made is when its first was stored, or zero if there was none.
func (s *statement) exists(ctx context.Context, v Verdict, made time.Time) error {
	if !made.After(s.young) {
		v.At, v.Modified = s.at, s.now.UnixMilli()
		return s.add(ctx, v)
	} else if made.Before(s.since) {
		s.since = made
	}
	return nil
}

// buckets, like the other steps, passes over a spoilt record, which must not hide the others.
func (s *statement) buckets(ctx context.Context) error {
	return s.group.walkLatest(ctx, under(bucketSpace), func(kv *keyValue) error {
		b, err := decodeBucket(kv)
		if err != nil || b.State == absent {
			return nil
		}
		made := fromMillis(b.Created)
		if b.Guessed {
			made = time.Time{}
		}
		return s.exists(ctx, Verdict{Kind: BucketMade, Bucket: string(kv.Key[len(bucketSpace):]), Life: b.Created, Guessed: b.Guessed}, made)
	})
}

func (s *statement) uploads(ctx context.Context) error {
	var bucket string
	var b bucketRecord
	return s.group.walkLatest(ctx, under(uploadSpace), func(kv *keyValue) error {
		u, born, err := decodeUpload(kv)
		if err != nil {
			return nil
		}
		if u.Bucket != bucket { // a bucket's uploads lie together
			seen, err := s.group.read(ctx, linearizable, one(copySpace+u.Bucket))
			if err != nil {
				return err
			}
			bucket = u.Bucket
			b, _ = decodeBucket(seen.first(0))
		}
		if b.State == absent || !b.began(u, born) {
			return nil
		}
		u.Life = b.Created
		if err := s.exists(ctx, begun(u), u.Started); err != nil {
			return err
		}
		return s.group.walk(ctx, s.at.Revision, u.parts(), func(kv *keyValue) error {
			if p, err := decodePart(kv); err == nil && len(p.Extents) == 0 {
				return s.exists(ctx, emptyPart(u, &p), p.Modified)
			}
			return nil
		})
	})
}

func (s *statement) aside(ctx context.Context) error { return s.asideIn(ctx, asideObjects()) }

func (s *statement) asideIn(ctx context.Context, objects span) error {
	return s.group.walkLatest(ctx, objects, func(kv *keyValue) error {
		n := nameOf(kv.Key)
		o, err := decodeObject(n.Key, kv)
		if err != nil {
			return nil
		}
		v := Verdict{Kind: SetAside, Bucket: n.Bucket, Key: n.Key, Upload: o.Upload}
		if extents := slices.Concat(o.Trace, o.Extents); len(extents) > 0 {
			v.Write = &extents[0]
		}
		return s.add(ctx, v)
	})
}

// restateKey stores the verdict on a request that finds its key as it would leave it, with the version o or with none. It is
// for a group with no room for a receipt. The request may repeat one whose gateway died before its verdict.
func (c *Catalog) restateKey(ctx context.Context, v Verdict, o *Object) error {
	g, began := c.groupOf(v.Bucket, v.Key), time.Now()
	asked := c.now()
	seen, err := g.read(ctx, linearizable, g.eraSpan(), one(objectKey(v.Bucket, v.Key)), under(secondSpace))
	if err != nil {
		return err
	}
	now, err := decodeObject(v.Key, seen.first(1))
	if err != nil || (now == nil) != (o == nil) || o != nil && !now.sameAs(o) {
		return err // a later change has its own
	}
	ch := change{group: g, verdict: &v, applied: stripe.Position{Era: g.eraIn(seen.first(0)), Revision: seen.revision}}
	if o != nil { // just as its first verdict would have been
		ch.applied.Revision = now.Revision
	} else { // after any version that was deleted, also one from a clock that is ahead
		date := asked
		for _, kv := range seen.all(2) {
			date = follow(asked, date, secondOf(kv.Key).Add(time.Second))
		}
		v.Modified = date.UnixMilli()
	}
	return ch.announce(ctx, began)
}

// restateAside stores the verdict on one record of AsideBucket.
func (g *group) restateAside(ctx context.Context, record string) error {
	s := statement{group: g}
	if err := s.asideIn(ctx, one(record)); err != nil {
		return err
	}
	return s.store(ctx)
}
