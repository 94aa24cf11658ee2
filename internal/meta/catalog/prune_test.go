package catalog

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A gateway whose member lags replaces a large object without knowing of it, and dies before it can log that.
func TestThePartsOfALargeObjectGoAlthoughItsReplacementWasNeverLogged(t *testing.T) {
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

func TestAnEntryInTheLogDeletesNoPartThatIsInUse(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	done, open := w.upload("large"), w.upload("open")
	unchosen := w.part(done, 1, 1)
	parts := []Part{w.part(done, 2, maxInline), w.part(done, 3, 1)}
	w.must(w.Complete(ctx, done, parts, &Object{Trace: w.written("large", 1)}, Condition{}))
	w.wantDead(w.Catalog, ids(unchosen.Extents), ids(unchosen.Extents))
	w.part(open, 1, 1)
	for _, forged := range []string{done.ID, open.ID, done.ID[:2]} {
		w.must(w.home().writeAll(ctx, w.log(w.home(), logRecord{Upload: forged})))
	}
	for _, days := range []time.Duration{2, 4} {
		w.must(w.later(days * 24 * time.Hour).Prune(ctx))
	}
	if parts, logged := w.count(partSpace), w.count(logSpace); parts != 4 || logged > 0 {
		t.Errorf("%d of 4 parts are left, and %d entries of the log", parts, logged)
	}
}
