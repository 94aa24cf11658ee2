package catalog

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func (w *world) erase(groups ...int) {
	for _, i := range groups {
		_, err := w.groups[i].kv.Delete(ctx, "\x00", clientv3.WithFromKey())
		w.must(err)
	}
}

func adding(entries []Entry) (edits []Edit) {
	for _, e := range entries {
		edits = append(edits, Edit{Add: []Entry{e}})
	}
	return edits
}

// export passes each entry through its binary form.
func (w *world) export() (entries []Entry) {
	for _, g := range w.groups {
		w.must(w.Contents(g.id).Export(ctx, func(e Entry) error {
			b, err := e.MarshalBinary()
			w.must(err)
			entries = append(entries, Entry{})
			return entries[len(entries)-1].UnmarshalBinary(b)
		}))
	}
	return entries
}

// A healer founds a cluster only if every group is blank.
func TestOnlyAGroupWithNoStampAndNoRecordsIsBlank(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	want := func(when string, want ...bool) {
		t.Helper()
		if blank, err := w.Blank(ctx); err != nil || !slices.Equal(blank, want) {
			t.Fatalf("%s, blank are %v: %v", when, blank, err)
		}
	}
	want("when it is set up", false, false)
	w.put(w.keyInEachGroup(bucket)[1], "")
	for _, g := range w.groups {
		_, err := g.kv.Delete(ctx, stampKey)
		w.must(err)
	}
	want("with a bucket and an object, but no stamps", false, false)
	w.erase(1)
	want("with one erased", false, true)
	w.erase(0)
	want("with both", true, true)

	asHealer := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		for _, op := range c.Success {
			if key := string(op.GetRequestRange().GetKey()); strings.HasSuffix(key, "/"+accessSpace) {
				t.Errorf("it reads %q, which a healer may not", key)
			}
		}
		return c.send()
	})
	_, err := asHealer.Blank(ctx)
	w.must(err)
}

func TestAnErasedGroupAnswersNothing(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	o := w.put(w.keyInEachGroup(bucket)[1], "")
	_, err := w.open(1, (*call).send).Lookup(ctx, bucket, o.Key) // a cluster file that lacks a group
	w.want(err, ErrUnavailable)

	w.erase(1)
	_, err = w.Lookup(ctx, bucket, o.Key)
	w.want(err, ErrUnavailable)
	_, err = w.List(ctx, bucket, Query{Limit: 1})
	w.want(err, ErrUnavailable)
	_, err = w.Settle(ctx, ids(o.Extents), time.Time{})
	w.want(err, ErrUnavailable)
	w.want(w.Commit(ctx, bucket, w.object(o.Key, "", 1), Condition{}), ErrUnavailable)
	w.want(w.DeleteBucket(ctx, bucket), ErrUnavailable)

	overtaken, err := w.BeginRestore(ctx, []bool{false, true})
	w.must(err)
	_, err = w.Settle(ctx, ids(o.Extents), time.Time{})
	w.want(err, ErrUnavailable)
	w.want(w.Format(ctx, 0), ErrUnavailable)
	_, err = w.BeginRestore(ctx, []bool{false, true})
	w.must(err)
	w.want(overtaken.Finish(ctx), ErrUnavailable)

	_, err = w.BeginRestore(ctx, []bool{true, false}) // which is not lost
	w.want(err, ErrUnavailable)
	_, err = w.Bucket(ctx, bucket)
	w.must(err)
}

func TestRestoreOfAnyGroups(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	var live []stripe.Extent
	for _, key := range w.keyInEachGroup(bucket) {
		live = append(live, w.put(key, "").Extents...)
		live = append(live, w.part(w.upload(key), 3, 2).Extents...)
	}
	for key, stripes := range map[string]int{"inline": 2, "paged": maxInline} {
		u := w.upload(key)
		chosen, o := []Part{w.part(u, 1, stripes), w.part(u, 3, 1)}, &Object{Trace: w.written(key, 1)}
		w.part(u, 2, 1)
		w.must(w.Complete(ctx, u, chosen, o, Condition{}))
		live = slices.Concat(live, chosen[0].Extents, chosen[1].Extents, o.Trace)
	}
	entries := w.export()
	for _, erased := range [][]int{{0}, {1}, {0, 1}} {
		late := w.object(w.keyInEachGroup(bucket)[erased[0]], "", 1)
		w.erase(erased...)
		lost, err := w.Lost(ctx)
		w.must(err)
		r, err := w.later(time.Millisecond).BeginRestore(ctx, lost)
		w.must(err)
		w.must(r.Apply(ctx, adding(slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
			return !slices.Contains(erased, int(w.Group(bucket, e.Key())))
		}))))
		w.must(r.Finish(ctx))

		if got := w.export(); len(got) != 6 || !reflect.DeepEqual(got, entries) {
			t.Fatalf("after losing %v: got %+v, want %+v", erased, got, entries)
		}
		w.wantDead(w.Catalog, ids(live), nil)
		w.want(w.Commit(ctx, bucket, late, Condition{}), ErrAbandoned)
	}
}

// Half of an edit would leave one stripe under two keys, so that deleting either frees it.
func TestAPausedGroupOpensOnlyIfNoEditCanBeHalfMade(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	for _, c := range []struct {
		blobs           int
		repeats, closed bool
	}{{5, false, false}, {maxOps, true, false}, {maxOps, false, true}} {
		resume, err := w.Pause(ctx, 0)
		w.must(err)
		r, err := w.BeginRestore(ctx, []bool{true})
		w.must(err)
		o := w.object("large", "", 1)
		for range c.blobs {
			o.Trace = append(o.Trace, w.written(o.Key, 1)...)
		}
		e := []Entry{{Bucket: bucket, Object: o}}
		w.must(r.Apply(ctx, []Edit{{Gone: e, Add: e, Repeats: c.repeats}}))
		resume()
		if _, err := w.Lookup(ctx, bucket, o.Key); (err != nil) != c.closed {
			t.Errorf("%+v: %v", c, err)
		}
		w.want(r.Finish(ctx), map[bool]error{false: ErrUnavailable}[c.closed])
	}
}

// Whichever of the backup and the groups has the later settings, those come back.
func TestARestoreKeepsTheLatestSettings(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	configure := func(rules string) Bucket {
		w.must(w.Configure(ctx, bucket, func(s *Settings) { s.CORS = rules }))
		b, err := w.Bucket(ctx, bucket)
		w.must(err)
		return *b
	}
	old, latest := configure("old"), configure("latest")
	for _, c := range []struct {
		erased      []int
		saved, want Bucket
	}{{[]int{0}, old, latest}, {[]int{0, 1}, old, old}, {[]int{0}, latest, latest}} {
		w.erase(c.erased...)
		r, err := w.BeginRestore(ctx, []bool{true, len(c.erased) == 2})
		w.must(err)
		w.must(r.AddBucket(ctx, c.saved))
		w.must(r.Finish(ctx))
		if got, err := w.Bucket(ctx, bucket); err != nil || *got != c.want {
			t.Errorf("%+v: got %+v, %v", c, got, err)
		}
	}
}

func TestOnlyTheBucketThatWasPublicIsSoAfterARestore(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	w.must(w.Publish(ctx, bucket))
	saved, err := w.AccessKeys(ctx)
	w.must(err)
	restore := func(want error) {
		t.Helper()
		w.erase(0)
		r, err := w.BeginRestore(ctx, []bool{true, false})
		w.must(err)
		_, err = r.AddAccessKeys(ctx, saved, false, true)
		w.must(err)
		w.must(r.Finish(ctx))
		_, err = w.gateway((*call).send).Public(ctx, bucket)
		w.want(err, want)
	}
	restore(nil)
	w.must(w.DeleteBucket(ctx, bucket))
	restore(ErrNoSuchAccessKey)
	w.must(w.later(time.Second).CreateBucket(ctx, bucket, false))
	restore(ErrNoSuchAccessKey)
}

// The other groups' copies were made before the bucket claimed the setting.
func TestABucketStillClaimsWriteOnceAfterGroupZeroIsRestored(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	w.must(w.SetWriteOnce(ctx, bucket))
	w.erase(0)
	r, err := w.BeginRestore(ctx, []bool{true, false})
	w.must(err)
	w.must(r.Finish(ctx))
	if b, err := w.Bucket(ctx, bucket); err != nil || !b.WriteOnce {
		t.Fatalf("the bucket is %+v, error %v", b, err)
	}
}

// A restore into empty groups counts a bucket's versions from one again. Afterwards one group is started on a copy from before it.
func TestAnOldCopyOfABucketDoesNotWinByItsVersion(t *testing.T) {
	t.Parallel()
	for old := range 2 {
		w := start(t, 2)
		now := make(map[string]bucketRecord)
		w.must(errors.Join(w.SetWriteOnce(ctx, bucket), w.CreateBucket(ctx, "again", true)))
		for _, name := range []string{bucket, "again"} {
			b, err := w.readBucket(ctx, name)
			w.must(err)
			now[name] = b
		}
		stale := map[string]bucketRecord{
			bucket:  {Version: 50, State: open, Born: 1, Created: now[bucket].Created},
			"again": {Version: 50, State: absent, Born: 1, Created: now["again"].Created - 1000},
		}
		if old > 0 {
			stale["deleted"] = bucketRecord{Version: 50, State: open, Born: 1, Created: 1000}
		}
		g := w.groups[old]
		for name, b := range stale {
			ops := []clientv3.Op{clientv3.OpPut(copySpace+name, b.encode())}
			if old == 0 {
				ops = append(ops, clientv3.OpPut(bucketSpace+name, b.encode()))
			}
			w.must(g.writeAll(ctx, ops))
		}
		h, err := g.fence.State(ctx)
		w.must(errors.Join(err, g.fence.Fence(ctx, h.Head.Era, "it has gone back")))
		r, err := w.BeginRestore(ctx, []bool{old == 0, old == 1})
		w.must(err)
		w.must(r.Finish(ctx))
		for _, g := range w.groups {
			for name := range stale {
				seen, err := g.read(ctx, linearizable, one(copySpace+name))
				w.must(err)
				if b, _ := decodeBucket(seen.first(0)); b.State != now[name].State || b.Created != now[name].Created || b.WriteOnce != now[name].WriteOnce {
					t.Errorf("after group %d has gone back, group %d has %s as %+v", old, g.id, name, b)
				}
			}
		}
	}
}

// The first group has the same bucket as the second, but as it was counted before or after a restore into empty groups.
func TestAnUploadOutlastsAnotherCountOfItsBucketsVersions(t *testing.T) {
	t.Parallel()
	for round := range 4 {
		w, old, dated := start(t, 2), round%2, round < 2
		var u *Upload
		for i := 0; u == nil || w.Group(bucket, u.Key) != 1; i++ {
			u = w.upload(fmt.Sprint(i))
		}
		b, err := w.readBucket(ctx, bucket)
		w.must(err)
		if !dated { // as 0.1.0 wrote it
			u.Life = 0
			w.must(w.groups[1].writeAll(ctx, []clientv3.Op{clientv3.OpPut(u.key(), encodeUpload(u, b.Born))}))
		}
		b.Version, b.Born = 50, 4
		w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(bucketSpace+bucket, b.encode())}))
		h, err := w.groups[old].fence.State(ctx)
		w.must(errors.Join(err, w.groups[old].fence.Fence(ctx, h.Head.Era, "it has gone back")))
		r, err := w.BeginRestore(ctx, []bool{old == 0, old == 1})
		w.must(err)
		w.must(r.Finish(ctx))
		w.must(w.Prune(ctx))
		_, err = w.Upload(ctx, bucket, u.Key, u.ID)
		if exported := slices.ContainsFunc(w.export(), func(e Entry) bool { return e.UploadID() == u.ID }); err != nil || !exported {
			t.Errorf("after group %d has gone back the upload (dated: %t) gives %v, and is exported: %t", old, dated, err, exported)
		}
	}
}

func TestAnOldRecordDoesNotConfirmABucket(t *testing.T) {
	old, now := bucketRecord{Version: 50, State: open, Created: 1}, bucketRecord{Version: 2, State: open, Created: 1, Unconfirmed: true}
	if !laterBucket(old, now).Unconfirmed || !laterBucket(now, old).Unconfirmed {
		t.Error("it takes overwrites")
	}
}
