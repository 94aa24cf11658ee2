package catalog

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// age has all that was written so far fall behind the floor, as it does some hours later.
func age(c *Catalog) error {
	now := c.now
	defer func() { c.now = now }()
	c.now = func() time.Time { return now().Add(time.Minute) }
	if _, err := c.home().write(ctx, txn{then: []clientv3.Op{
		clientv3.OpPut(blobKey(markSpace, stripe.NewBlob(0, c.now()))+receiptSuffix, cancelled),
	}}); err != nil {
		return err
	}
	c.now = func() time.Time { return now().Add(keepMarks + time.Hour) }
	return c.Prune(ctx)
}

// image uploads 60 MB as the aws CLI does: eight parts that share a stripe, and a trace.
func (w *world) image(key string) *Object {
	u, pack := w.upload(key), w.written(key, 1)[0]
	var parts []Part
	for i := range 8 {
		pack.Volume, pack.PartSize, pack.Offset, pack.Length = 9000, 31400, uint32(i*7_510_000), 7_500_000
		parts = append(parts, Part{Number: i + 1, Size: int64(pack.Length), Extents: []stripe.Extent{pack}})
		w.must(w.PutPart(ctx, u, &parts[i]))
	}
	o := &Object{
		Headers: Headers{ContentType: "image/tiff"}, Trace: w.written(key, 1),
		Checksum: Checksum{Algorithm: "CRC64NVME", Value: make([]byte, 8)},
	}
	w.must(w.Complete(ctx, u, parts, o, Condition{}))
	return o
}

func TestAnImageTakesLittleOfALedgersDisk(t *testing.T) {
	t.Parallel()
	const images = 200
	w := start(t, 1)
	var stripes []stripe.ID
	for i := range images {
		o := w.image(fmt.Sprintf("scenes/2026/%x/band-%d.tif", rand.Uint64(), i))
		stripes = append(stripes, ids(o.Extents[:1], o.Trace)...)
		got, err := w.Lookup(ctx, bucket, o.Key)
		if err != nil || !slices.Equal(got.Extents, o.Extents) {
			t.Fatalf("%+v came back as %+v, error %v", o, got, err)
		}
	}
	w.must(age(w.Catalog))
	w.wantDead(w.Catalog, stripes, nil)
	var rows []kv.Row
	w.must(w.home().walk(ctx, 0, span{from: "\x00", to: "~"}, func(row *keyValue) error {
		rows = append(rows, kv.Row{KeyValue: row, Weight: Weight(row.Key, row.Value)})
		return nil
	}))
	compacted, err := kv.Open(vfs.NewMem(), "store", slog.Default(), kv.Options{CacheBytes: 1 << 20})
	w.must(err)
	defer compacted.Close()
	w.must(compacted.Load(ctx, rows))
	size, err := compacted.DiskBytes()
	if t.Logf("each takes %d bytes", size/images); err != nil || size < images*100 || size > images*500 {
		t.Errorf("%d images take %d bytes; error %v", images, size, err)
	}
}

// References arrive in any order, among others that are pruned.
func TestReferencesAgreeWithAListOfWhatLives(t *testing.T) {
	t.Parallel()
	w, random := start(t, 1), rand.New(rand.NewPCG(1, 2))
	began, live := time.Now().Add(-100*time.Hour), make(map[string]*Object)
	var all []stripe.Extent
	for round := range 4 {
		var ops []clientv3.Op
		for i := range 900 {
			within := []time.Duration{time.Millisecond, 3 * time.Minute, time.Hour}[i%3]
			x := stripe.Extent{Stripe: stripe.NewBlob(0, began.Add(time.Duration(random.Int64N(int64(within))))).Stripe(0), Length: 1}
			if all = append(all, x); i%10 > 0 { // the others are never committed
				o := &Object{Key: fmt.Sprintf("%d/%0100d", round, i), Size: 1, Extents: []stripe.Extent{x}}
				live[o.Key] = o
				for _, row := range (Entry{Bucket: bucket, Object: o}).Rows() {
					ops = append(ops, clientv3.OpPut(string(row.Key), string(row.Value)))
				}
			}
		}
		w.must(w.home().writeAll(ctx, ops))
		ops = nil
		for _, key := range slices.Sorted(maps.Keys(live)) {
			if at := live[key].Extents[0].Stripe.Blob().Time().Sub(began); random.IntN(5) == 0 || round == 2 && at > 30*time.Minute {
				ops = append(ops, w.home().deleteListed(objectKey(bucket, key))...)
				delete(live, key)
			}
		}
		w.must(w.home().writeAll(ctx, ops))
		var alive []stripe.Extent
		for _, o := range live {
			alive = append(alive, o.Extents...)
		}
		kept := ids(alive)
		dead := slices.DeleteFunc(ids(all), func(id stripe.ID) bool {
			_, found := slices.BinarySearchFunc(kept, id, stripe.ID.Compare)
			return found
		})
		w.wantDead(w.Catalog, ids(all), dead)
		w.must(age(w.Catalog))
		if n := w.count(refSpace, markSpace); n != len(live) {
			t.Fatalf("round %d left %d keys, want %d", round, n, len(live))
		}
		unclaimed, err := w.Unclaimed(ctx, ids(all))
		w.must(err)
		if slices.SortFunc(unclaimed, stripe.ID.Compare); !slices.Equal(unclaimed, dead) {
			t.Fatalf("%d stripes are unclaimed, want %d, or other ones", len(unclaimed), len(dead))
		}
		w.wantDead(w.Catalog, ids(all), dead)
	}
}

// A burial that was decided before a commit must lose to it, although the floor has passed both.
func TestSettleRacesACommitThatTheFloorPasses(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	putAndAge := func(s *scene, c *Catalog, me int) error { return errors.Join(steps["put"](s, c, me), age(c)) }
	for path, more := new(choices), true; more; more = path.next() {
		s := newScene(t, etcd, true)
		errs, _ := s.play([2]step{putAndAge, steps["settleNew"]}, path, 2, false)
		if errs[0] == nil && errs[1] != nil || errs[0] != nil && !errors.Is(errs[0], ErrAbandoned) {
			t.Fatalf("choices %v: the commit got %v, and Settle %v", path.made, errs[0], errs[1])
		}
		s.outcome(errs)
	}
}

func TestTwoPrunersLoseNoReferenceAndLeaveNone(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	prune := func(_ *scene, c *Catalog, _ int) error { return age(c) }
	for path, more := new(choices), true; more; more = path.next() {
		s := newScene(t, etcd, true)
		s.must(steps["put"](s, s.Catalog, 0))
		s.wantDead(s.Catalog, ids(s.old.Extents), ids(s.old.Extents))
		errs, echoes := s.play([2]step{prune, prune}, path, 1, false)
		s.must(errors.Join(errs[0], errs[1], age(s.Catalog)))
		s.echo(echoes)
		if unclaimed, err := s.Unclaimed(ctx, ids(s.old.Extents)); err != nil || len(unclaimed) == 0 {
			t.Fatalf("choices %v left the old version's reference; error %v", path.made, err)
		}
		s.outcome(errs)
	}
}
