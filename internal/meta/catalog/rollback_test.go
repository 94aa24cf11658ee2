package catalog

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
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

// docs/recovery.md: a rollback goes unnoticed only if "every gateway that acknowledged the lost writes was restarted too".
func TestAGatewayNoticesTheLossOfAWriteWhoseFirstAnswerWasLost(t *testing.T) {
	t.Parallel()
	for name, answersLost := range map[string]int32{"answered at once": 0, "answered on the retry": 1} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1)
			var writes atomic.Int32
			gateway := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				r, err := c.send()
				if c.writes() && writes.Add(1) <= answersLost {
					return nil, errLost
				}
				return r, err
			})
			gateway.home().watch(ctx)
			rollBack := w.copyGroup()
			w.must(gateway.Commit(ctx, bucket, w.object("acknowledged", "", 1), Condition{}))
			rollBack()
			gateway.home().watch(ctx)
			if _, err := gateway.Lookup(ctx, bucket, "acknowledged"); !errors.Is(err, ErrUnavailable) {
				t.Fatalf("the gateway that acknowledged the write says %q, and has not fenced the group", err)
			}
		})
	}
}

func TestAGatewayNoticesTheLossOfItsChangeToABucket(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.home().watch(ctx)
	w.put("earlier", "")
	rollBack := w.copyGroup()
	w.must(w.CreateBucket(ctx, "acknowledged", false))
	rollBack()
	w.home().watch(ctx)
	if _, err := w.Bucket(ctx, "acknowledged"); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("the gateway that made the bucket says %q, and has not fenced the group", err)
	}
}

// keeper outlives the catalogs that use it.
type keeper map[stripe.Group][]byte

func (k keeper) Load(g stripe.Group) []byte                { return k[g] }
func (k keeper) Save(g stripe.Group, latest func() []byte) { k[g] = latest() }

func TestARestartedGatewayNoticesTheLossOfAnyKindOfChange(t *testing.T) {
	t.Parallel()
	for kind, change := range map[string]func(*world, *Catalog, *Upload) error{
		"nothing": nil,
		"object": func(w *world, c *Catalog, _ *Upload) error {
			return c.Commit(ctx, bucket, w.object(key, "", 1), Condition{})
		},
		"delete":  func(_ *world, c *Catalog, _ *Upload) error { return c.Delete(ctx, bucket, key, Condition{}) },
		"upload":  func(_ *world, c *Catalog, u *Upload) error { return c.CreateUpload(ctx, u) },
		"part":    func(_ *world, c *Catalog, u *Upload) error { return c.PutPart(ctx, u, &Part{Number: 1}) },
		"abort":   func(_ *world, c *Catalog, u *Upload) error { return c.Abort(ctx, u) },
		"bucket":  func(_ *world, c *Catalog, _ *Upload) error { return c.CreateBucket(ctx, "new", false) },
		"removal": func(_ *world, c *Catalog, _ *Upload) error { return c.DeleteBucket(ctx, bucket) },
		"rules": func(_ *world, c *Catalog, _ *Upload) error {
			return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = "new" })
		},
	} {
		t.Run(kind, func(t *testing.T) {
			w, folder := start(t, 1), keeper{}
			startGateway := func() *Catalog {
				c := w.gateway((*call).send)
				c.KeepReceipts(folder)
				c.home().watch(ctx)
				return c
			}
			gateway, u := startGateway(), &Upload{Bucket: bucket, Key: key}
			w.must(gateway.CreateUpload(ctx, u))
			rollBack, want := w.copyGroup(), ErrNoSuchKey
			if change != nil {
				w.must(change(w, gateway, u))
				want = ErrUnavailable
			}
			rollBack()
			_, err := startGateway().Lookup(ctx, bucket, key)
			w.want(err, want)
		})
	}
}
