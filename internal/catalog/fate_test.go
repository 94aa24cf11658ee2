package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestFatesTellARecordedDeathFromMereSilence(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	tried := w.written("retried", 2)
	w.must(w.Commit(ctx, bucket, &Object{Key: "retried", Size: 100, Extents: tried[1:]}, Condition{}))
	deleted, fresh := w.put("deleted", "").Extents, w.put("just deleted", "").Extents
	w.must(w.Delete(ctx, bucket, "deleted", Condition{}))
	w.must(w.Delete(ctx, bucket, "just deleted", Condition{}))
	torn, silent, slow := w.written(key, 1), w.written(key, 1), w.written(key, 1)
	w.wantDead(w.Catalog, ids(deleted, torn), ids(deleted, torn))
	w.must(w.Renew(ctx, slow[0].Stripe.Blob()))

	got, err := w.Fates(ctx, ids(tried, deleted, fresh, torn, silent, slow), time.Now().Add(-time.Hour))
	w.must(err)
	want := map[stripe.ID]Fate{
		tried[0].Stripe: Discarded, deleted[0].Stripe: Disowned, torn[0].Stripe: Buried,
		fresh[0].Stripe: Unreferenced, silent[0].Stripe: Unreferenced,
	}
	if !maps.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	w.must(w.Commit(ctx, bucket, &Object{Key: key, Size: 100, Extents: silent}, Condition{}))
}

func TestUnclaimedAgreesWithPointReads(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	var asked, want []stripe.ID
	refs := make([][]clientv3.Op, 2)
	for i := range 3000 {
		b := stripe.NewBlob(stripe.Group(i%2), time.UnixMilli(int64(i)))
		if i%7 > 0 { // the others are of volumes that the asker does not have
			asked = append(asked, b.Stripe(0), b.Stripe(1))
		}
		owners := []int{0, 1, 20}[i%3] // so that a range takes several pages
		if owners == 0 && i%7 > 0 {
			want = append(want, b.Stripe(0), b.Stripe(1))
		}
		for offset := range owners {
			refs[i%2] = append(refs[i%2], clientv3.OpPut(refKey(stripe.Extent{Stripe: b.Stripe(0), Offset: uint32(offset)}), cancelled))
		}
	}
	w.must(w.eachGroup(func(g *group) error { return g.writeAll(ctx, refs[g.id]) }))
	got, err := w.Unclaimed(ctx, asked)
	w.must(err)
	if slices.SortFunc(got, stripe.ID.Compare); !slices.Equal(got, want) {
		t.Fatalf("%d stripes are unclaimed, want %d, or other ones", len(got), len(want))
	}
}

func TestAStripeOfNoGroupIsDeadUnlessTheAskerMissesAGroup(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	forged, live := []stripe.ID{stripe.NewBlob(2, time.Now()).Stripe(0)}, ids(w.put(key, "").Extents)
	w.wantDead(w.Catalog, slices.Concat(forged, live), forged)

	_, err := w.open(1, (*call).send).Settle(ctx, []stripe.ID{stripe.NewBlob(1, time.Now()).Stripe(0)}, time.Time{})
	w.want(err, ErrUnavailable)
}

func TestAnUnreadableRecordKeepsItsStripesAndStopsNothing(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var kept []stripe.Extent
	for i, spoiled := range []func(*Object) string{
		func(o *Object) string { return objectKey(bucket, o.Key) },
		func(o *Object) string { return refKey(o.Extents[0]) },
		func(o *Object) string { return blobKey(markSpace, o.Extents[0].Stripe.Blob()) },
		func(o *Object) string { return blobKey(logSpace, o.Extents[0].Stripe.Blob()) },
		func(o *Object) string { return uploadSpace + o.Key },
	} {
		o := w.put(fmt.Sprint(i), "")
		w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(spoiled(o), "rubbish")}))
		kept = append(kept, o.Extents...)
	}
	gone := w.put(key, "").Extents
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	if !slices.Equal(w.released(), ids(gone)) {
		t.Fatal("the log is not what was released")
	}
	w.wantDead(w.Catalog, ids(kept, gone), ids(gone))
	w.must(w.later(100 * time.Hour).Prune(ctx))
	w.wantDead(w.Catalog, ids(kept, gone), ids(gone))
}
