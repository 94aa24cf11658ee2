package catalog

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// copyGroup gives a function that puts the keys of group 0 back as they are now. The revision only rises.
func (w *world) copyGroup() (rollBack func()) {
	copied, err := w.home().kv.Get(ctx, "\x00", clientv3.WithFromKey())
	w.must(err)
	return func() {
		w.erase(0)
		for _, kv := range copied.Kvs {
			_, err := w.home().kv.Put(ctx, string(kv.Key), string(kv.Value))
			w.must(err)
		}
	}
}

func TestAGatewayFencesAGroupThatLostItsWrite(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	other := w.gateway((*call).send)
	w.home().watch(ctx)
	rollBack := w.copyGroup()
	lost := w.put("lost", "")
	rollBack()
	for _, key := range []string{"a", "b", "c"} {
		w.must(other.Commit(ctx, bucket, w.object(key, "", 1), Condition{}))
	}
	dead, err := other.Settle(ctx, ids(lost.Extents), time.Time{})
	if w.must(err); len(dead) == 0 {
		t.Fatal("the write was not buried")
	}
	for _, c := range []*Catalog{w.Catalog, other} {
		_, err := c.Lookup(ctx, bucket, "lost")
		w.want(err, ErrUnavailable)
	}

	// A restore that leaves the write out raises no new alarm. One that brings it back takes it out of its grave.
	for _, entries := range [][]Entry{nil, {{Bucket: bucket, Object: lost}}} {
		r, err := other.BeginRestore(ctx, []bool{true})
		w.must(err)
		w.must(r.Apply(ctx, adding(entries)))
		w.must(r.Finish(ctx))
		_, err = w.Lookup(ctx, bucket, "a")
		w.must(err)
		if entries == nil {
			w.must(w.home().fence.Fence(ctx, 1, "for the next restore"))
		}
	}
	w.wantDead(w.Catalog, ids(lost.Extents), nil)
}

func TestAReceiptThatWasPrunedRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.home().watch(ctx)
	w.must(w.Delete(ctx, bucket, "absent", Condition{}))
	w.must(w.later(2 * keepMarks).Prune(ctx))
	if seen, err := w.ContentsBehindFence(0).group.read(ctx, linearizable, one(w.home().memory.last.Load().key)); err != nil || seen.first(0) != nil {
		t.Fatalf("the receipt is still there, or %v", err)
	}
	_, err := w.Lookup(ctx, bucket, "absent")
	w.want(err, ErrNoSuchKey)
}
