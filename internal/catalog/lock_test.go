package catalog

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func startLocked(t testing.TB, term Term) *world {
	w := startVersioned(t, 1)
	w.must(w.SetLocking(ctx, bucket, term))
	return w
}

func retained(mode LockMode, d time.Duration) Retention {
	return Retention{mode, time.Now().Add(d).UnixMilli()}
}

func named(o *Object) Name { return Name{bucket, o.Key, o.VersionID} }

func erase(c *Catalog, o *Object, bypass bool) error {
	_, err := c.DeleteVersion(ctx, bucket, o.Key, o.id(), Condition{BypassGovernance: bypass})
	return err
}

func failure(_ *Object, err error) error { return err }

func TestWhatEachLockAllows(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{})
	for _, c := range []struct {
		lock                     Lock
		plain, bypassed, afterIt error
	}{
		{Lock{}, nil, nil, nil},
		{Lock{Retention: retained(Governance, time.Hour)}, ErrLocked, nil, nil},
		{Lock{Retention: retained(Compliance, time.Hour)}, ErrLocked, ErrLocked, nil},
		{Lock{Hold: HoldOn}, ErrLocked, ErrLocked, ErrLocked},
		{Lock{Retention: retained(Governance, time.Hour), Hold: HoldOn}, ErrLocked, ErrLocked, ErrLocked},
	} {
		put := func() *Object {
			o := w.object(key, "", 1)
			o.Lock = c.lock
			w.must(w.Commit(ctx, bucket, o, Condition{}))
			return o
		}
		w.want(erase(w.Catalog, put(), false), c.plain)
		w.want(erase(w.Catalog, put(), true), c.bypassed)
		w.want(erase(w.later(2*time.Hour), put(), false), c.afterIt)
		w.must(w.Delete(ctx, bucket, key, Condition{})) // a marker takes nothing away
	}
	w.want(w.SetVersioning(ctx, bucket, Suspended), ErrLockedVersioning)
	w.want(w.DeleteBucket(ctx, bucket), ErrBucketNotEmpty)
}

func TestARetentionInForceOnlyGrows(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{})
	for _, mode := range []LockMode{Governance, Compliance} {
		other := map[LockMode]LockMode{Governance: Compliance, Compliance: Governance}[mode]
		for _, weaker := range []Retention{{}, retained(mode, time.Hour), retained(other, 9*time.Hour)} {
			n := named(w.put(key, ""))
			w.must(failure(w.SetRetention(ctx, n, retained(mode, 2*time.Hour), false)))
			w.must(failure(w.SetRetention(ctx, n, retained(mode, 3*time.Hour), false)))
			w.want(failure(w.SetRetention(ctx, n, weaker, false)), ErrLocked)
			w.want(failure(w.SetRetention(ctx, n, weaker, true)), map[LockMode]error{Compliance: ErrLocked}[mode])
		}
	}
	w.want(failure(w.SetRetention(ctx, named(w.put(key, "")), retained(Governance, -time.Second), false)), ErrPastDate)
}

func TestALockStopsADeleteThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	null := w.put("from before versioning", "")
	null.VersionID = NullVersion
	w.with(Enabled).must(w.SetLocking(ctx, bucket, Term{}))
	for _, o := range []*Object{null, w.put(key, "old"), w.put(key, "current")} {
		w.want(erase(w.overtaken(func() { w.must(failure(w.SetLegalHold(ctx, named(o), HoldOn))) }), o, true), ErrLocked)
	}
	if released := w.released(); len(released) > 0 {
		t.Errorf("%v are released", released)
	}
}

// A write on top moves a null version's record, and a delete of the newest rewrites the next one's.
func TestALockSurvivesTheChangesThatRewriteItsRecord(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	o := w.put(key, "null")
	o.VersionID = NullVersion
	w.with(Enabled).must(w.SetLocking(ctx, bucket, Term{}))
	next := w.object(key, "next", 1)
	w.must(w.overtaken(func() { w.must(failure(w.SetLegalHold(ctx, named(o), HoldOn))) }).Commit(ctx, bucket, next, Condition{}))
	until := retained(Compliance, time.Hour)
	w.must(erase(w.overtaken(func() { w.must(failure(w.SetRetention(ctx, named(o), until, false))) }), next, false))
	o, err := w.Lookup(ctx, bucket, key)
	w.must(err)
	until.Until++
	extending := w.overtaken(func() { w.must(failure(w.SetRetention(ctx, named(o), until, false))) })
	w.must(extending.Relocate(ctx, bucket, o, Write{0, o.Extents}, w.written(key, 1)))
	if o, err = w.Lookup(ctx, bucket, key); err != nil || o.Lock != (Lock{Retention: until, Hold: HoldOn}) {
		t.Errorf("the key has %+v: %v", o, err)
	}
}

// What a restore sets aside is locked in a bucket without versioning, where a try on a hot key could replace it unseen.
func TestNoTryOvertakesALock(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.must(w.CreateBucket(ctx, AsideBucket, false))
	write := func(l Lock) {
		o := w.object(key, "", 1)
		o.Lock, o.Modified = l, time.Now().Add(-time.Minute)
		_, err := w.home().write(ctx, txn{then: puts(Entry{Bucket: AsideBucket, Object: o}.Rows())})
		w.must(err)
	}
	for lostRaces := range 4 {
		write(Lock{})
		tries := 0
		hot := w.gateway(func(c *call) (*pb.TxnResponse, error) {
			if c.writes() && tries <= lostRaces {
				tries++
				write(map[bool]Lock{true: {Hold: HoldOn}}[tries > lostRaces])
			}
			return c.send()
		})
		w.want(hot.Delete(ctx, AsideBucket, key, Condition{}), ErrLocked)
	}
}

func TestTheDefaultIsTheBucketsAtTheCommit(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{})
	u, o := w.upload("parts"), w.object(key, "", 1)
	part := w.part(u, 1, 1)
	w.must(w.overtaken(func() { w.must(w.SetLocking(ctx, bucket, Term{Mode: Compliance, Days: 2})) }).Commit(ctx, bucket, o, Condition{}))
	w.must(w.Complete(ctx, u, []Part{part}, new(Object), Condition{}))
	w.must(w.SetLocking(ctx, bucket, Term{}))
	for _, key := range []string{key, u.Key} {
		o, err := w.Lookup(ctx, bucket, key)
		w.must(err)
		if term := o.Lock.Date().Sub(o.Modified); o.Lock.Mode != Compliance || term < 48*time.Hour || term > 49*time.Hour {
			t.Errorf("%s has %+v", key, o.Lock)
		}
	}
}

func TestALockGoesByTheSitesMedianAndNotByTheGatewaysClock(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{Mode: Compliance, Days: 1})
	ahead, behind := w.later(25*time.Hour), w.later(-25*time.Hour)
	ahead.median, behind.median = time.Now, time.Now
	o := w.object(key, "", 1)
	w.must(behind.Commit(ctx, bucket, o, Condition{}))
	w.want(erase(ahead, o, true), ErrLocked)
	w.want(failure(ahead.SetRetention(ctx, named(o), Retention{}, true)), ErrLocked)
}

func TestALossOfChangesHoldsEveryVersionUntilItIsReleased(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{})
	lifted, left, own := w.put(key, ""), w.put(key, ""), w.put(key, "")
	w.must(failure(w.SetLegalHold(ctx, named(own), HoldOn)))
	rows, err := HoldBack(func(prefix string) (rows []*mvccpb.KeyValue, _ error) {
		err := w.home().walk(ctx, 0, under(prefix), func(kv *keyValue) error { rows = append(rows, kv); return nil })
		return rows, err
	}, time.Now().Add(-time.Second))
	w.must(err)
	w.must(w.home().writeAll(ctx, puts(rows)))
	w.must(w.ConfirmBucket(ctx, bucket))
	if o, err := w.LookupLock(ctx, named(left)); err != nil || o.Lock.Hold != HoldOn {
		t.Errorf("an old version is %+v: %v", o, err)
	}
	w.want(erase(w.Catalog, left, true), ErrLocked)
	w.must(erase(w.Catalog, w.put(key, "written since"), false))
	w.must(failure(w.SetLegalHold(ctx, named(lifted), HoldOff)))
	w.must(erase(w.Catalog, lifted, false))
	w.must(w.ReleaseHolds(ctx, bucket))
	w.must(erase(w.Catalog, left, false))
	w.want(erase(w.Catalog, own, true), ErrLocked)
}

func TestTheNodesAreToldOfALockedNameForGood(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{})
	w.must(w.DeleteBucket(ctx, bucket))
	w.must(w.CreateBucket(ctx, bucket, false))
	hash := stripe.HashBucket(bucket)
	if all, err := w.WriteOnce(ctx); err != nil || !all.HasAny(hash) || all.Has(hash) {
		t.Errorf("the protected buckets are %v: %v", all, err)
	}
	w.want(w.SetLocking(ctx, bucket, Term{}), ErrNotEnabled)
	w.want(failure(w.SetLegalHold(ctx, named(w.put(key, "")), HoldOn)), ErrNoLocking)
}

func TestTagsWithoutAnIDGoToTheVersionThatIsCurrent(t *testing.T) {
	t.Parallel()
	for _, v := range []Versioning{Unversioned, Enabled, Suspended} {
		w, tags := start(t, 1).with(v), Tags{{Key: "k"}}
		w.put(key, "first")
		var second *Object
		tagged, err := w.overtaken(func() { second = w.put(key, "second") }).SetTags(ctx, Name{Bucket: bucket, Key: key}, tags)
		w.must(err)
		if now, err := w.Lookup(ctx, bucket, key); err != nil || tagged.MD5 != second.MD5 || !slices.Equal(now.Tags, tags) {
			t.Errorf("%q: %+v was tagged, and the key has %+v: %v", v, tagged, now, err)
		}
	}
}

func TestALabelWithoutTagsOrALockHasOnlyItsHeaders(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	a, err := w.Admit(ctx, bucket, key, Condition{})
	w.must(err)
	if h := (Headers{ContentType: "a/b"}); string(a.Meta(Properties{Headers: h}).Encode()) != encode(h) {
		t.Error("a label without tags or a lock is not what it was")
	}
}

func TestLocksAndTagsCostNoCalls(t *testing.T) {
	t.Parallel()
	calls := func(w *world, p Properties) string {
		var near, far atomic.Int64
		c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
			map[bool]*atomic.Int64{true: &near, false: &far}[c.local()].Add(1)
			return c.send()
		})
		a, err := c.Admit(ctx, bucket, key, Condition{})
		w.must(err)
		o := w.object(key, "", 1)
		o.Tags, o.Lock = p.Tags, p.Lock
		w.must(a.Allows(ctx, p))
		w.must(a.Commit(ctx, o))
		w.must(failure(c.Lookup(ctx, bucket, key)))
		w.must(erase(c, o, true))
		return fmt.Sprint(near.Load(), " local and ", far.Load(), " others")
	}
	plain := calls(startVersioned(t, 1), Properties{})
	locked := calls(startLocked(t, Term{Mode: Governance, Days: 1}), Properties{Tags: Tags{{Key: "k"}}, Lock: Lock{Retention: retained(Governance, time.Hour)}})
	if want := "4 local and 3 others"; plain != want || locked != want {
		t.Errorf("a write, a read and a delete take %s, and with a lock and tags %s, want %s", plain, locked, want)
	}
}
