package catalog

import (
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// confirmAll does what Watch does every few seconds, and has c see the bucket.
func (w *world) confirmAll(c *Catalog) {
	for _, g := range c.groups {
		g.confirm(ctx)
	}
	_, _ = c.Lookup(ctx, bucket, "any")
}

func (w *world) wantFinal(c *Catalog, key string, want *Object) {
	w.t.Helper()
	if got := c.Final(ctx, bucket, key); (got == nil) != (want == nil) || got != nil && got.MD5 != want.MD5 {
		w.t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestOnlyAWriteOnceObjectIsReadWithoutAQuorum(t *testing.T) {
	w := start(t, 2)
	var near, far atomic.Int64
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.local() {
			near.Add(1)
		} else {
			far.Add(1)
		}
		return c.send()
	})
	o := w.put("k", "first")
	w.confirmAll(c)
	if w.wantFinal(c, "k", nil); near.Load() > 0 {
		t.Error("a read of an ordinary bucket had to wait for a call")
	}

	w.must(w.SetWriteOnce(ctx, bucket))
	w.confirmAll(c)
	far.Store(0)
	w.wantFinal(c, "k", o)
	if w.wantFinal(c, "absent", nil); far.Load() > 0 {
		t.Error("a quorum was asked")
	}

	for _, g := range []*group{c.home(), c.groupOf(bucket, "k")} {
		w.confirmAll(c)
		g.memory.confirmed.Store(&confirmation{time.Now().Add(-confirmedFor), g.confirmed()})
		w.wantFinal(c, "k", nil)
	}

	w.confirmAll(c)
	w.must(w.groupOf(bucket, "k").writeAll(ctx, []clientv3.Op{clientv3.OpDelete(stampKey)}))
	w.wantFinal(c, "k", nil)
}

func TestAVersionFromBeforeABucketWasWriteOnceIsNotFinal(t *testing.T) {
	w := start(t, 1)
	w.put("k", "first")
	c := w.lagging()
	w.confirmAll(c)
	second := w.put("k", "second")
	w.must(w.SetWriteOnce(ctx, bucket))
	_, err := c.Lookup(ctx, bucket, "other") // from which it learns of the setting
	w.want(err, ErrNoSuchKey)
	w.wantFinal(c, "k", nil)
	w.confirmAll(c)
	w.wantFinal(c, "k", second)
}

func TestABucketThatIsMadeAgainIsNoLongerWriteOnce(t *testing.T) {
	w := start(t, 2)
	w.must(w.SetWriteOnce(ctx, bucket))
	c := w.gateway((*call).send)
	w.confirmAll(c)
	w.want(w.DeleteBucket(ctx, bucket), ErrWriteOnce)
	b, err := w.readBucket(ctx, bucket)
	w.must(err)
	b, err = w.advance(ctx, bucket, b, func(b *bucketRecord) { b.State = absent }) // as a gateway of 0.1.0 may
	w.must(err)
	w.must(w.spread(ctx, bucket, b))
	w.must(w.CreateBucket(ctx, bucket, false))
	w.put("k", "first")
	w.wantFinal(c, "k", nil)
}

func TestAMemberThatIsBehindKeepsNoRevokedKeyAlive(t *testing.T) {
	w := start(t, 1)
	k := NewAccessKey("", nil)
	err := w.CreateAccessKey(ctx, k)
	w.must(err)
	started, rejoined, stalled := w.lagging(), w.lagging(), w.lagging()
	w.confirmAll(rejoined)
	rejoined.home().memory.confirmed.Load().asked = time.Now().Add(-confirmedFor)
	w.must(w.RevokeAccessKey(ctx, k.ID))
	w.confirmAll(stalled)
	for _, c := range []*Catalog{started, rejoined, stalled} {
		_, err = c.AccessKey(ctx, k.ID)
		w.want(err, ErrNoSuchAccessKey)
	}
}
