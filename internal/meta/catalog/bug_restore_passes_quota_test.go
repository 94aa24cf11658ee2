package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/metatest"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A group takes new objects up to 90% of its quota. This one is at 85%.
func TestAnErasedGroupIsRestoredWithinTheQuotaThatHeldIt(t *testing.T) {
	bug.Known(t, "restore_passes_quota")
	t.Parallel()
	const images = 30_000
	w := start(t, 1)
	model, began := w.image("model"), time.Now().Add(-100*time.Hour)
	w.must(w.Delete(ctx, bucket, model.Key, Condition{}))
	var objects []*Object
	for i := range images { // as the aws CLI leaves them, one every 50 ms
		o, at := *model, began.Add(time.Duration(i)*50*time.Millisecond)
		pack, trace := stripe.NewBlob(0, at), stripe.NewBlob(0, at.Add(time.Millisecond))
		o.Key, o.Extents, o.Trace = fmt.Sprintf("scenes/2026/%016x/band-%d.tif", uint64(i)*0x9e3779b97f4a7c15, i%12), slices.Clone(o.Extents), slices.Clone(o.Trace)
		for n := range o.Extents {
			o.Extents[n].Stripe = pack.Stripe(0)
		}
		o.Trace[0].Stripe, o.Upload = trace.Stripe(0), fmt.Sprintf("%0*x", len(model.Upload), i)
		objects = append(objects, &o)
	}
	w.must(w.Stock(ctx, bucket, objects))
	entries := w.export()
	time.Sleep(time.Second) // for etcd to write out its last batch
	status, err := w.etcd.Status(ctx, w.etcd.Endpoints()[0])
	w.must(err)
	quota := status.DbSize * 100 / 85

	empty := &world{t: t, etcd: metatest.Start(t, func(c *embed.Config) { c.QuotaBackendBytes = quota }), prefix: w.prefix}
	empty.Catalog = empty.open(1, (*call).send).waiting(10 * time.Second)
	into, err := empty.BeginRestore(ctx, []bool{true})
	w.must(err)
	restored := 0
	for edits := range slices.Chunk(adding(entries), 500) {
		if err := into.Apply(ctx, edits); err != nil {
			t.Fatalf("%d images took %d bytes of a quota of %d, and their restore fails after %d: %v", images, status.DbSize, quota, restored, err)
		}
		restored += len(edits)
		time.Sleep(100 * time.Millisecond) // as above, since etcd goes by what it has written out
	}
	w.must(into.Finish(ctx))
	empty.put("one more", "")
}
