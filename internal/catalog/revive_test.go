package catalog

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func (w *world) hold() *Hold {
	h, err := w.Hold(ctx, w.Group(bucket, key))
	w.must(err)
	w.t.Cleanup(h.End)
	return h
}

// lose stores an object, and deletes its record behind the catalog's back.
func (w *world) lose() Found {
	b, err := w.Bucket(ctx, bucket)
	w.must(err)
	f := Found{Entry: Entry{Bucket: bucket, Object: w.put(key, "lost")}, Life: b.Created.UnixMilli(), Began: w.now()}
	w.must(w.groupOf(bucket, key).writeAll(ctx, []clientv3.Op{clientv3.OpDelete(objectKey(bucket, key))}))
	return f
}

func TestALostObjectUndoesNothingThatAClientWasTold(t *testing.T) {
	t.Parallel()
	remove := func(c *Catalog) error { return c.Delete(ctx, bucket, key, Condition{}) }
	for name, story := range map[string]struct {
		meanwhile func(*world)
		vacant    bool
	}{
		"nothing":           {func(*world) {}, true},
		"an earlier delete": {func(w *world) { w.must(remove(w.later(-time.Minute))) }, true},
		"a write":           {func(w *world) { w.put(key, "later") }, false},
		"a delete":          {func(w *world) { w.must(remove(w.Catalog)) }, false},
		"a delete, and one by a slow clock": {func(w *world) {
			w.must(remove(w.Catalog))
			w.must(remove(w.later(-time.Minute)))
		}, false},
		"a refusal":        {func(w *world) { w.must(w.Refuse(ctx, stripe.Label{Bucket: bucket, Key: key})) }, false},
		"an abort":         {func(w *world) { w.must(w.Abort(ctx, w.upload(key))) }, false},
		"a deleted bucket": {func(w *world) { w.must(w.DeleteBucket(ctx, bucket)) }, false},
		"a new bucket": {func(w *world) {
			w.must(w.DeleteBucket(ctx, bucket))
			w.must(w.CreateBucket(ctx, bucket, false))
		}, false},
	} {
		for _, lastMoment := range []bool{false, !story.vacant} {
			t.Run(name, func(t *testing.T) {
				w := start(t, 2)
				f, h, meanwhile := w.lose(), w.hold(), sync.OnceFunc(func() { story.meanwhile(w) })
				if !lastMoment {
					meanwhile()
				}
				h.c = w.gateway(func(c *call) (*pb.TxnResponse, error) {
					if c.writes() {
						meanwhile()
					}
					return c.send()
				})
				revived, err := h.Revive(ctx, f)
				w.must(err)
				if now := w.Peek(ctx, bucket, key); revived != story.vacant || revived != (now != nil && now.sameAs(f.Object)) {
					t.Errorf("it was revived: %t, and the key has %+v", revived, now)
				}
			})
		}
	}
}

func TestNothingIsErasedDuringAHoldOrRevivedAfterIt(t *testing.T) {
	w := start(t, 2)
	f, h := w.lose(), w.hold()
	lost := ids(f.Object.Extents)
	_, _, err := w.SettleToErase(ctx, lost, time.Time{})
	w.want(err, errHeld)
	h.End()
	if dead, _, err := w.SettleToErase(ctx, lost, time.Time{}); err != nil || len(dead) != len(lost) {
		t.Errorf("after the hold %d stripes are dead: %v", len(dead), err)
	}
	_, err = h.Revive(ctx, f)
	w.want(err, errHoldEnded)
}

func TestASetAsideKeyStaysInItsGroup(t *testing.T) {
	w := start(t, 4)
	f := w.lose()
	f.Object.Key = strings.Repeat("é", 512)
	w.wantDead(w.Catalog, ids(f.Object.Extents), ids(f.Object.Extents))
	w.must(w.hold().SetAside(ctx, f.Entry))
	w.wantDead(w.Catalog, ids(f.Object.Extents), nil)
	if page, err := w.List(ctx, AsideBucket, Query{Limit: 2}); err != nil || len(page.Entries) != 1 || len(page.Entries[0].Key) > 1024 {
		t.Errorf("set aside as %+v: %v", page, err)
	}
}

func TestAWriteDoesNotOutliveItsBucket(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	a, err := w.Admit(ctx, bucket, "k", Condition{})
	w.must(err)
	w.must(w.DeleteBucket(ctx, bucket))
	w.must(w.CreateBucket(ctx, bucket, false))
	if err := a.Commit(ctx, &Object{Key: "k"}); !errors.Is(err, ErrAbandoned) {
		t.Fatalf("a write that was admitted to the earlier bucket got %v", err)
	}
}
