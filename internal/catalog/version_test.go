package catalog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func startVersioned(t testing.TB, groups int) *world {
	w := start(t, groups)
	w.must(w.SetVersioning(ctx, bucket, Enabled))
	return w
}

// overtaken is a client that calls f once, just before its first write is applied.
func (w *world) overtaken(f func()) *Catalog {
	f = sync.OnceFunc(f)
	return w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() {
			f()
		}
		return c.send()
	})
}

func (w *world) removeVersion(c *Catalog, id string) {
	w.t.Helper()
	_, err := c.DeleteVersion(ctx, bucket, key, id, Condition{})
	w.must(err)
}

// wantVersions is given them newest first. Each must be listed and alive, and the first must be current.
func (w *world) wantVersions(want ...*Object) {
	w.t.Helper()
	same := func(a, b *Object) bool { return slices.Equal(a.Extents, b.Extents) }
	all, err := w.ListVersions(ctx, bucket, Query{Limit: maxPage})
	w.must(err)
	current, err := w.List(ctx, bucket, Query{Limit: maxPage})
	w.must(err)
	if !slices.EqualFunc(all.Entries, want, same) || !slices.EqualFunc(current.Entries, want[:min(len(want), 1)], same) {
		w.t.Fatalf("there are %d versions for %d, or other ones, or the wrong one is current", len(all.Entries), len(want))
	}
	released := w.released()
	for _, o := range want {
		w.wantDead(w.Catalog, ids(o.Extents), nil)
		if slices.Contains(released, o.Extents[0].Stripe) {
			w.t.Fatalf("version %s was released", o.id())
		}
	}
}

func TestAChangeThatBeganBeforeVersioningErasesNothing(t *testing.T) {
	t.Parallel()
	for _, before := range []Versioning{Unversioned, Suspended} {
		for _, deletes := range []bool{false, true} {
			w := start(t, 2)
			if before == Suspended {
				w.must(w.SetVersioning(ctx, bucket, before))
			}
			old, next := w.put(key, "old"), w.object(key, "next", 1)
			stale := w.overtaken(func() { w.must(w.SetVersioning(ctx, bucket, Enabled)) })
			if deletes {
				marker, err := stale.DeleteVersion(ctx, bucket, key, "", Condition{})
				w.must(err)
				w.removeVersion(w.Catalog, marker.VersionID)
				w.wantVersions(old)
			} else {
				w.must(stale.Commit(ctx, bucket, next, Condition{}))
				w.wantVersions(next, old)
			}
		}
	}
}

func TestVersioningHoldsOnceAnyClientIsToldOfIt(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	old := w.put(key, "old")
	b, err := w.readBucket(ctx, bucket)
	w.must(err)
	_, err = w.advance(ctx, bucket, b, func(b *bucketRecord) { b.Versioning = Enabled }) // and its gateway dies
	w.must(err)
	if v, err := w.Versioning(ctx, bucket); v != Enabled || err != nil {
		t.Fatalf("versioning is %q: %v", v, err)
	}
	w.wantVersions(w.put(key, "next"), old)
}

func TestTwoChangesToAKeysVersionsRace(t *testing.T) {
	t.Parallel()
	const put = -1 // or else the index of the version to delete
	for slow := put; slow < 4; slow++ {
		for quick := put; quick < 4; quick++ {
			w := start(t, 1)
			null := w.put(key, "null")
			w.must(w.SetVersioning(ctx, bucket, Enabled))
			all := []*Object{null, w.put(key, "1"), w.put(key, "2"), w.put(key, "3")}
			slices.Reverse(all)
			want := slices.Clone(all)
			change := func(c *Catalog, i int) {
				if i != put {
					w.removeVersion(c, all[i].id())
					want = slices.DeleteFunc(want, func(o *Object) bool { return o == all[i] })
					return
				}
				o := w.object(key, "new", 1)
				w.must(c.Commit(ctx, bucket, o, Condition{}))
				want = slices.Insert(want, 0, o)
			}
			change(w.overtaken(func() { change(w.Catalog, quick) }), slow)
			w.wantVersions(want...)
		}
	}
}

func TestAKeysFirstVersionsRace(t *testing.T) {
	t.Parallel()
	for _, versioning := range []Versioning{Enabled, Suspended} {
		for _, rival := range []string{"a write", "a delete", "recoding"} {
			w := start(t, 1)
			null, next := w.put(key, "null"), w.object(key, "next", 1)
			w.must(w.SetVersioning(ctx, bucket, versioning))
			want := []*Object{next, null}
			w.must(w.overtaken(func() {
				switch rival {
				case "a write":
					want = slices.Insert(want, 1, w.put(key, "rival"))
				case "a delete":
					w.removeVersion(w.Catalog, NullVersion)
					want = want[:1]
				default:
					copied := w.written(key, 1)
					w.must(w.Relocate(ctx, bucket, null, Write{Extents: null.Extents}, copied))
					null.Extents = copied
				}
			}).Commit(ctx, bucket, next, Condition{}))
			if versioning == Suspended {
				want = want[:1]
			}
			w.wantVersions(want...)
		}
	}
}

func TestConditionsTakeADeleteMarkerForAnAbsentKey(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	null := w.put(key, "null")
	w.must(w.SetVersioning(ctx, bucket, Enabled))
	marker, err := w.DeleteVersion(ctx, bucket, key, "", Condition{IfMatch: null.ETag()})
	w.must(err)
	w.want(w.Commit(ctx, bucket, w.object(key, "", 1), Condition{IfMatch: null.ETag()}), ErrNoSuchKey)
	w.must(w.SetVersioning(ctx, bucket, Suspended))
	w.want(w.Commit(ctx, bucket, w.object(key, "", 1), Condition{AddOnly: true}), ErrAddOnly) // it would erase the null version
	w.must(w.SetVersioning(ctx, bucket, Enabled))
	first := w.object(key, "first", 1)
	second := w.overtaken(func() { w.must(w.Commit(ctx, bucket, first, Condition{IfAbsent: true})) })
	w.want(second.Commit(ctx, bucket, w.object(key, "second", 1), Condition{IfAbsent: true}), ErrPrecondition)
	w.removeVersion(w.Catalog, marker.VersionID)
	w.wantVersions(first, null)
}

func TestAWriteOnceBucketHasNoVersioning(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	w.want(w.SetWriteOnce(ctx, bucket), ErrVersionedWriteOnce)
	w.want(w.SetVersioning(ctx, bucket, Unversioned), ErrInvalid)
	w.must(w.CreateBucket(ctx, "kept", true))
	w.want(w.SetVersioning(ctx, "kept", Enabled), ErrVersionedWriteOnce)
	w.must(w.Commit(ctx, "kept", &Object{Key: key}, Condition{}))
	_, err := w.DeleteVersion(ctx, "kept", key, NullVersion, Condition{})
	w.want(err, ErrWriteOnce)
}

func TestABucketIsEmptiedPageByPage(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 2)
	for range 20 {
		w.must(w.Delete(ctx, bucket, key, Condition{}))
	}
	for q, more := (Query{Limit: 6}), true; more; {
		w.want(w.DeleteBucket(ctx, bucket), ErrBucketNotEmpty)
		page, err := w.ListVersions(ctx, bucket, q)
		w.must(err)
		var all sync.WaitGroup
		for _, o := range page.Entries {
			all.Go(func() { w.removeVersion(w.Catalog, o.VersionID) })
		}
		all.Wait()
		more, q.After, q.AfterVersion = page.Truncated, page.Next, page.NextVersion
	}
	w.must(errors.Join(w.DeleteBucket(ctx, bucket), w.CreateBucket(ctx, bucket, false)))
	if id := w.put(key, "any").VersionID; id != "" {
		t.Errorf("the next bucket of that name gives the id %q", id)
	}
}

func TestAPlainListingReadsNoOldVersionOrMarker(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	var read atomic.Int64
	lister := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		r, err := c.send()
		read.Add(int64(proto.Size(r)))
		return r, err
	})
	cost := func() int64 {
		_, err := lister.List(ctx, bucket, Query{Limit: maxPage})
		w.must(err)
		return read.Swap(0)
	}
	w.put(key, "any")
	before := cost()
	for i := range 50 {
		w.put(key, "any")
		w.must(w.Delete(ctx, bucket, fmt.Sprint(i), Condition{}))
	}
	if after := cost(); after > before*11/10 {
		t.Errorf("it reads %d bytes, and read %d before", after, before)
	}
}

func TestAnOldVersionThatCannotBeReadIsReportedAndKept(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	old := w.put(key, "old")
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(old.recordKey(bucket), "junk")}))
	w.wantDead(w.Catalog, ids(old.Extents), nil)
	walked, _, err := w.Next(ctx, new(Walk), 10)
	if err != nil || len(walked) != 1 {
		t.Fatalf("a walk gives %+v: %v", walked, err)
	}
	name, err := decode[Name]([]byte(encode(walked[0].Name)))
	w.must(err)
	if now, err := w.Current(ctx, []Name{name}); !now[name].Corrupt || now[name].Revision != walked[0].Revision {
		t.Errorf("%v is now %+v: %v", name, now[name], err)
	}
}

func TestALostVersionGetsItsPlaceBack(t *testing.T) {
	t.Parallel()
	for lost := range 3 {
		for _, also := range []string{"nothing", "its row in the index", "a delete"} {
			w := startVersioned(t, 1)
			began := w.now()
			all := []*Object{w.put(key, "1"), w.put(key, "2"), w.put(key, "3")}
			slices.Reverse(all)
			o := all[lost]
			losses := []clientv3.Op{clientv3.OpDelete(o.recordKey(bucket))}
			if lost == 0 {
				losses = append(losses, clientv3.OpDelete(objectKey(bucket, key)))
			}
			if also == "its row in the index" {
				losses = append(losses, clientv3.OpDelete(indexKey(bucket, key, o.VersionID)))
			}
			w.must(w.home().writeAll(ctx, losses))
			if also == "a delete" {
				w.removeVersion(w.Catalog, o.VersionID)
			}
			found := Entry{Bucket: bucket, Object: &Object{Key: key, Size: o.Size, Extents: o.Extents}}
			revived, err := w.hold().Revive(ctx, Found{Entry: found, Began: began})
			if err != nil || revived != (also == "nothing") {
				t.Fatalf("after %s, version %d was revived: %t, %v", also, lost, revived, err)
			} else if revived {
				w.wantVersions(all...)
				_, err = w.LookupVersion(ctx, bucket, key, o.VersionID)
				w.must(err)
			}
		}
	}
}

func TestAnOldVersionGetsItsReferenceAndItsRowInTheIndexBack(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	old, current := w.put(key, "old"), w.put(key, "current")
	w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpDelete(refKey(old.Extents[0])), clientv3.OpDelete(indexKey(bucket, key, old.VersionID))}))
	owners, err := w.Owners(ctx, Name{Bucket: bucket, Key: key}, nil)
	w.must(err)
	_, err = w.hold().Mend(ctx, owners[1])
	w.must(err)
	w.wantVersions(current, old)
}

func TestOnlyAnAdmissionsFirstCommitHasTheIDThatItForesaw(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	a, err := w.Admit(ctx, bucket, key, Condition{})
	first, second := w.object(key, "1", 1), w.object(key, "2", 1)
	w.must(errors.Join(err, a.Commit(ctx, first), a.Commit(ctx, second)))
	if first.VersionID != a.VersionID || second.VersionID == a.VersionID {
		t.Errorf("%q was foreseen, and the commits have %q and %q", a.VersionID, first.VersionID, second.VersionID)
	}
}

func TestANullVersionThatIsOvertakenIsReleasedAndNoOther(t *testing.T) {
	t.Parallel()
	for _, answered := range []bool{true, false} {
		w := startVersioned(t, 1).ofMembers()
		kept, last := w.put(key, "kept"), w.object(key, "last", 1)
		w.must(w.SetVersioning(ctx, bucket, Suspended))
		var replaced []stripe.Extent
		committed := false // answers are lost up to the commit's own. A later write would be retried for the whole patience
		slow := w.gateway(func(c *call) (*pb.TxnResponse, error) {
			if c.writes() && len(replaced) < 2 {
				replaced = append(replaced, w.put(key, "rival").Extents...)
			}
			r, err := c.send()
			if c.writes() && err == nil && succeeded(r) && !answered && !committed {
				committed = slices.Equal(w.current().Extents, last.Extents)
				return nil, errLost
			}
			return r, err
		})
		shareClock(w.Catalog, slow)
		w.must(slow.Commit(ctx, bucket, last, Condition{}))
		w.wantVersions(last, kept)
		if !slices.Equal(w.released(), ids(replaced)) {
			t.Errorf("%d of %d were released", len(w.released()), len(replaced))
		}
	}
}
