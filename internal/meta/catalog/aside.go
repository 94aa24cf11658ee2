package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A version that a restore sets aside keeps its stripes, whose labels name its old key. A later restore must not give it
// that key back, however long it has been kept. So gateways store a verdict on each, and store those again from time to
// time, since verdicts are freed by age. The group records when that was last begun, and healers free none from then on.

// AsideBucket gets the versions that a restore found whole but did not make current. Verdicts may
// be missing or forged, so its choice must not destroy anything.
const AsideBucket = "regrow-set-aside"

const restatedAtOnce = 1000

func asideObjects() span { return under(objectKey(AsideBucket, "")) }

// asideSince gives the time from which a group's verdicts cover all that it has set aside. some is false if that is nothing.
func (g *group) asideSince(ctx context.Context, how consistency) (since time.Time, some bool, revision int64, _ error) {
	first := asideObjects()
	first.limit = 1
	seen, err := g.read(ctx, how, one(asideKey), first)
	if err != nil {
		return since, false, 0, err
	}
	return restatedAt(seen.first(0)), seen.first(1) != nil, seen.revision, nil
}

// restatedAt is long ago if the record is absent or cannot be read.
func restatedAt(kv *keyValue) time.Time {
	at, _ := decode[int64](kv.GetValue())
	return fromMillis(at)
}

// AsideSince gives, for each group that has set something aside, the time from which its verdicts must be kept.
func (c *Catalog) AsideSince(ctx context.Context) (map[stripe.Group]time.Time, error) {
	var mu sync.Mutex
	all := make(map[stripe.Group]time.Time)
	return all, c.eachGroup(func(g *group) error {
		since, some, _, err := g.asideSince(ctx, linearizable)
		mu.Lock()
		defer mu.Unlock()
		if some {
			all[g.id] = since
		}
		return err
	})
}

// RestateAside stores a verdict on each version that is set aside, in the groups that have been restored since the
// last time, or where that is longer ago than every. Any number of gateways may call it at any time.
func (c *Catalog) RestateAside(ctx context.Context, every time.Duration) error {
	return c.eachGroup(func(g *group) error {
		now := c.now()
		last, err := g.read(ctx, local, one(asideKey))
		if err != nil || now.Sub(restatedAt(last.first(0))).Abs() < every || !g.wantsVerdicts() {
			return err
		}
		_, some, revision, err := g.asideSince(ctx, local)
		if err != nil || !some {
			return err
		}
		if err := g.restate(ctx, asideObjects()); err != nil {
			return err
		}
		_, err = g.write(ctx, txn{
			when: []clientv3.Cmp{unwrittenSince(under(floorSpace), revision)}, // or a restore may have added to them
			then: []clientv3.Op{clientv3.OpPut(asideKey, encode(now.UnixMilli()))},
		})
		return err
	})
}

// restate stores the verdicts on some objects of AsideBucket.
func (g *group) restate(ctx context.Context, objects span) error {
	var verdicts []Verdict
	store := func() (err error) {
		if len(verdicts) > 0 {
			err, verdicts = g.record(ctx, verdicts...), nil
		}
		return err
	}
	err := g.walkLatest(ctx, objects, func(kv *keyValue) error {
		n := nameOf(kv.Key)
		if o, err := decodeObject(n.Key, kv); err == nil { // one spoilt record must not hide the others
			v := Verdict{Kind: SetAside, Bucket: n.Bucket, Key: n.Key, Upload: o.Upload}
			if extents := slices.Concat(o.Trace, o.Extents); len(extents) > 0 {
				v.Write = &extents[0]
			}
			verdicts = append(verdicts, v)
		}
		if len(verdicts) < restatedAtOnce {
			return nil
		}
		return store()
	})
	if err != nil {
		return err
	}
	return store()
}
