package catalog

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A gateway whose member lags replaces a large object without knowing of it, and dies before it can log that.
func TestThePartsOfALargeObjectGoAlthoughItsReplacementWasNeverLogged(t *testing.T) {
	bug.Known(t, "part_keys_leak")
	t.Parallel()
	w := start(t, 1)
	stale, err := w.home().read(ctx, linearizable, one("any"))
	w.must(err)
	u := w.upload("large")
	parts := []Part{w.part(u, 1, maxInline), w.part(u, 2, 1)}
	w.must(w.Complete(ctx, u, parts, &Object{Trace: w.written("large", 1)}, Condition{}))

	committed := false
	dying := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if committed {
			return nil, errLost
		}
		committed = c.writes()
		return c.sendAt(stale.revision)
	}).waiting(2 * time.Second)
	w.must(dying.Commit(ctx, bucket, w.object("large", "", 1), Condition{}))

	w.wantDead(w.Catalog, ids(parts[0].Extents, parts[1].Extents), ids(parts[0].Extents, parts[1].Extents)) // as the audit finds
	for _, days := range []time.Duration{2, 9, 30} {
		w.must(w.later(days * 24 * time.Hour).Prune(ctx))
	}
	if n := w.count(partSpace); n > 0 {
		t.Errorf("a month later, the catalog still has %d of its parts", n)
	}
}
