package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestAFailedStripeDoesNotFailItsBlob(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	tried := w.written(key, 4)
	behind := w.lagging()
	w.wantDead(w.Catalog, ids(tried[:1]), ids(tried[:1]))
	w.must(behind.Commit(ctx, bucket, &Object{Key: key, Size: 200, Extents: tried[2:]}, Condition{}))
	w.wantDead(behind, ids(tried), ids(tried[:2]))
}

func TestASharedStripeLivesUntilItsLastOwnerGoes(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	shared := w.written(key, 1)
	at := func(i int) *Object {
		e := shared[0]
		e.Offset = uint32(100 * i)
		return &Object{Key: fmt.Sprint(i), Size: 100, Extents: []stripe.Extent{e}}
	}
	const owners = 100
	for i := range owners {
		w.must(w.Commit(ctx, bucket, at(i), Condition{}))
	}
	for i := range owners - 1 {
		w.must(w.Delete(ctx, bucket, at(i).Key, Condition{}))
	}
	w.wantDead(w.Catalog, ids(shared), nil)
	w.deleteAndReclaim(at(owners-1).Key, ids(shared))
	w.want(w.Commit(ctx, bucket, at(owners), Condition{}), ErrAbandoned)
}

func TestARenewalSparesAWrite(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	o := w.object(key, "", 2)
	behind := w.lagging()
	w.must(w.Renew(ctx, o.Extents[0].Stripe.Blob()))
	if dead, err := behind.Settle(ctx, ids(o.Extents), time.Now().Add(-time.Hour)); err != nil || dead != nil {
		t.Fatalf("dead %v, error %v", dead, err)
	}
	if dead, err := w.Settle(ctx, ids(o.Extents), time.Now().Add(time.Hour)); err != nil || len(dead) != 2 {
		t.Fatalf("dead %v, error %v", dead, err)
	}
	w.want(w.Commit(ctx, bucket, o, Condition{}), ErrAbandoned)
}

// The references may come from one member and their owners from another, which is further behind.
func TestSettleDoesNotTrustAnOwnerOlderThanItsReference(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	before, err := w.home().read(ctx, linearizable, one(key))
	w.must(err)
	o, calls := w.put(key, ""), 0
	w.wantDead(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if calls++; calls == 1 {
			return c.send()
		}
		return c.sendAt(before.revision)
	}), ids(o.Extents), nil)
}

func TestSettleThousands(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	var live, dead []stripe.Extent
	for i := range 600 {
		o := w.object(fmt.Sprint(i), "", 4)
		if i%2 == 0 {
			dead = append(dead, o.Extents...)
		} else {
			live = append(live, o.Extents...)
			w.must(w.Commit(ctx, bucket, o, Condition{}))
		}
	}
	w.must(w.Release(ctx, stripe.RefsOf(dead)))
	if !slices.Equal(w.released(), ids(dead)) {
		t.Fatal("the log is not what was released")
	}
	if refs, _, err := w.Released(ctx, nil, time.Now().Add(-time.Hour), 10); err != nil || len(refs) > 0 {
		t.Fatalf("%d stripes were released an hour ago; error %v", len(refs), err)
	}
	w.wantDead(w.Catalog, ids(live, dead), ids(dead))
	w.must(w.later(100 * time.Hour).Prune(ctx))
	w.wantDead(w.Catalog, ids(live, dead), ids(dead))
}

func TestTheFloorStandsInForPrunedTombstones(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	late := w.object(key, "", 1)
	behind := w.lagging()
	w.wantDead(w.Catalog, ids(late.Extents), ids(late.Extents))
	w.must(w.later(10 * 365 * 24 * time.Hour).Prune(ctx))
	if n := w.count(markSpace); n > 0 {
		t.Fatalf("%d marks were not pruned", n)
	}
	w.want(behind.Commit(ctx, bucket, late, Condition{}), ErrAbandoned)

	// A pruner that is ten years ahead has not stopped later writes.
	w.must(w.later(time.Second).Commit(ctx, bucket, &Object{Key: key}, Condition{}))
}

func TestAppraiseBuriesNothingAndMissesNoCommit(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	old := w.object("old", "", 1)
	w.wantDead(w.Catalog, ids(old.Extents), ids(old.Extents))
	w.must(w.later(24 * time.Hour).Prune(ctx))
	fresh := func() []stripe.Extent {
		return []stripe.Extent{{Stripe: stripe.NewBlob(0, time.Now().Add(time.Second)).Stripe(0), Volume: 1, Length: 100}}
	}
	buried, committed, going := fresh(), fresh(), fresh()
	w.wantDead(w.Catalog, ids(buried), ids(buried))
	behind := w.lagging()
	w.must(w.Commit(ctx, bucket, &Object{Key: "committed", Size: 100, Extents: committed}, Condition{}))

	dead, open, err := behind.Appraise(ctx, ids(old.Extents, buried, committed, going))
	w.must(err)
	if slices.SortFunc(dead, stripe.ID.Compare); !slices.Equal(dead, ids(old.Extents, buried)) || !slices.Equal(open, ids(going)) {
		t.Errorf("%v are dead, and %v open", dead, open)
	}
	w.must(w.Commit(ctx, bucket, &Object{Key: "going", Size: 100, Extents: going}, Condition{}))
}

func TestTheFloorWaitsForAWriteThatIsRenewed(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	slow := w.object(key, "", 1)
	w.must(w.later(time.Second).Delete(ctx, bucket, key, Condition{}))
	w.must(w.later(keepMarks).Renew(ctx, slow.Extents[0].Stripe.Blob()))
	w.must(w.later(keepMarks + time.Hour).Prune(ctx))
	w.must(w.Commit(ctx, bucket, slow, Condition{}))
}

func TestWritesGoOnUnderAFloorInTheFuture(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	ahead := w.later(48 * time.Hour)
	w.must(ahead.Delete(ctx, bucket, key, Condition{}))
	w.must(w.later(55 * time.Hour).Prune(ctx))

	w.want(w.Commit(ctx, bucket, w.object(key, "", 1), Condition{}), ErrAbandoned)
	b, err := w.NewBlob(ctx, 0)
	w.must(err)
	w.must(w.Commit(ctx, bucket, &Object{Key: key, Size: 1, Extents: []stripe.Extent{{Stripe: b.Stripe(0), Length: 1}}}, Condition{}))
	w.must(w.Delete(ctx, bucket, key, Condition{}))
}

// A write that was tried on several volumes leaves a stripe in each, and after an outage the healers of four sites bury them
// all at once. Repair takes a stripe that Settle does not call dead for a live one, and reports it as lost if it cannot be rebuilt.
func TestSettleNeverPassesOffAnUncommittedStripeAsAlive(t *testing.T) {
	t.Parallel()
	for _, attempts := range []int{9, 2 * settleRounds} {
		contestBurial(t, attempts)
	}
}

func contestBurial(t *testing.T, n int) {
	w := start(t, 1)
	attempts := ids(w.written("torn", n))
	asked, others := attempts[:1], attempts[1:]
	healer := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && len(others) > 0 { // another healer comes first
			if _, err := w.Settle(ctx, []stripe.ID{others[0]}, time.Time{}); err != nil {
				return nil, err
			}
			others = others[1:]
		}
		return c.send()
	})
	if dead, err := healer.Settle(ctx, asked, time.Time{}); err == nil && len(dead) == 0 {
		t.Error("a stripe that was never committed is not among the dead, and no error says that it is undecided")
	}
}
