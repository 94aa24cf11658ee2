package catalog

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

func TestCompleteKeepsOnlyTheChosenParts(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, stripes := range []int{2, maxInline} {
		w := newWorld(t, etcd, 2)
		u := w.upload(key)
		replaced, unused := w.part(u, 1, 1), w.part(u, 2, 1)
		chosen := []Part{w.part(u, 1, stripes), w.part(u, 3, 1), w.part(u, 4, 1), w.part(u, MaxParts, 0)}
		if parts, more, err := w.Parts(ctx, u, 1, 2); err != nil || !more || len(parts) != 2 || parts[1].Number != 3 {
			t.Fatalf("parts %v, more %v, error %v", parts, more, err)
		}
		w.want(w.Complete(ctx, u, []Part{replaced}, &Object{}, Condition{}), ErrPartChanged)
		w.must(w.Complete(ctx, u, chosen, &Object{}, Condition{}))
		w.want(w.Abort(ctx, u), ErrNoSuchUpload)

		live := slices.Concat(chosen[0].Extents, chosen[1].Extents, chosen[2].Extents)
		garbage := ids(replaced.Extents, unused.Extents)
		if !slices.Equal(w.released(), garbage) {
			t.Fatal("the log does not hold exactly the parts that were left out")
		}
		w.wantDead(w.Catalog, append(ids(live), garbage...), garbage)
		w.must(w.later(100 * time.Hour).Prune(ctx))

		o, err := w.Lookup(ctx, bucket, key)
		w.must(err)
		for _, r := range [][2]int64{{0, o.Size}, {o.Size - 150, 100}, {o.Size - 100, 1}} {
			extents, offset, err := w.Extents(ctx, bucket, o, r[0], r[1])
			w.must(err)
			if extents[offset/100] != live[r[0]/100] || extents[(offset+r[1]-1)/100] != live[(r[0]+r[1]-1)/100] {
				t.Fatalf("%d stripes: wrong extents for the range %v", stripes, r)
			}
		}
		w.deleteAndReclaim(key, ids(live))
	}
}

// deleteAndReclaim does what a healer would after a delete, and checks that nothing is left.
func (w *world) deleteAndReclaim(key string, stripes []stripe.ID) {
	w.t.Helper()
	w.must(w.later(100*time.Hour).Delete(ctx, bucket, key, Condition{}))
	logged := w.released()
	w.wantDead(w.Catalog, logged, logged)
	for _, id := range stripes {
		if _, found := slices.BinarySearchFunc(logged, id, stripe.ID.Compare); !found {
			w.t.Fatalf("stripe %v was not released", id)
		}
	}
	w.must(w.later(200 * time.Hour).Prune(ctx))
	if n := w.count(objectSpace, refSpace, bundleSpace, uploadSpace, partSpace, markSpace, logSpace, "1", "2"); n > 0 {
		w.t.Fatalf("%d keys are left", n)
	}
}

func TestTheLargestObject(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	var ops []clientv3.Op
	for n := 1; n <= MaxParts; n++ {
		p := Part{Number: n, Size: 512<<20 + int64(n), Extents: w.written(key, 33)} // no two of a size
		ops = append(ops, clientv3.OpPut(partKey(u.ID, n), encodePart(&p)))
	}
	w.must(w.home().writeAll(ctx, ops))
	parts, _, err := w.Parts(ctx, u, 0, MaxParts)
	w.must(err)
	w.must(w.Complete(ctx, u, parts, &Object{}, Condition{}))
	o, err := w.Lookup(ctx, bucket, key)
	w.must(err)
	extents, offset, err := w.Extents(ctx, bucket, o, o.Size-1, 1)
	w.must(err)
	if last := parts[MaxParts-1]; o.Size < 5e12 || !slices.Equal(extents, last.Extents) || offset != last.Size-1 {
		t.Fatalf("the last of %d bytes is at %d in %d extents", o.Size, offset, len(extents))
	}
	w.must(w.Delete(ctx, bucket, key, Condition{}))
}

func TestOnlyIdleUploadsExpire(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	idle, busy := w.upload("idle"), w.upload("busy")
	lost, kept := w.part(idle, 1, 2), w.part(busy, 1, 2)
	w.must(w.later(6 * day).Prune(ctx))
	w.wantDead(w.Catalog, ids(lost.Extents, kept.Extents), nil)
	w.must(w.later(6*day).PutPart(ctx, busy, &Part{Number: 2}))
	w.must(w.later(8 * day).Prune(ctx))
	w.wantDead(w.Catalog, ids(lost.Extents, kept.Extents), ids(lost.Extents))
	if !slices.Equal(w.released(), ids(lost.Extents)) {
		t.Fatal("the expired upload's stripes were not released")
	}
}

func TestAKeysOpenUploadsAreBounded(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var last *Upload
	for range maxOpenUploads {
		last = w.upload(key)
	}
	w.want(w.CreateUpload(ctx, &Upload{Bucket: bucket, Key: key}), ErrInvalid)
	w.upload(key + "2")
	behind := w.lagging()
	w.must(w.Abort(ctx, last))
	w.must(behind.CreateUpload(ctx, &Upload{Bucket: bucket, Key: key}))
}

// Stripes that no entry of the log explains would look like objects that the catalog has lost.
func TestACompletionReleasesAllUnusedPartsHoweverMany(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	chosen := w.part(u, 1, 1)
	var unused []stripe.Extent
	for number := 2; len(unused) <= 2*maxLogged; number++ {
		unused = append(unused, w.part(u, number, maxInline).Extents...)
	}
	complete := func(cond Condition) error {
		return w.Complete(ctx, u, []Part{chosen}, &Object{Trace: w.written(key, 1)}, cond)
	}
	if err := complete(Condition{IfMatch: "another"}); err == nil || len(w.released()) > 0 {
		t.Fatalf("a refused completion gives %v, and releases %d stripes", err, len(w.released()))
	}
	w.must(complete(Condition{}))
	if released := w.released(); !slices.Equal(released, ids(unused)) {
		t.Errorf("%d of %d unused stripes are released", len(released), len(unused))
	}
}
