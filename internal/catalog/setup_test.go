package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func (w *world) erase(groups ...int) {
	for _, i := range groups {
		_, err := w.groups[i].kv.Delete(ctx, "\x00", clientv3.WithFromKey())
		w.must(err)
	}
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
