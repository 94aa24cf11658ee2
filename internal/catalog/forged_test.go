package catalog

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A healer may write tombstones and entries of the log, so neither is believed against the owner's own record.
func TestWhatAHealerCanForgeOutweighsNoOwner(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	plain := w.put("plain", "content")
	large, open := w.upload("large"), w.upload("open")
	chosen, sent := []Part{w.part(large, 1, maxInline), w.part(large, 2, 1)}, w.part(open, 1, 1)
	w.must(w.Complete(ctx, large, chosen, &Object{}, Condition{}))

	g, live := w.groups[0], ids(plain.Extents, chosen[1].Extents, sent.Extents)
	var forged []clientv3.Op
	for _, id := range live {
		forged = append(forged, clientv3.OpPut(blobKey(markSpace, id.Blob()), encode([]uint16{id.Seq()})))
	}
	for _, upload := range []string{large.ID, open.ID, large.ID[:1]} {
		forged = slices.Concat(forged, w.log(g, logRecord{Upload: upload}))
	}
	w.must(g.writeAll(ctx, forged))
	w.wantDead(w.Catalog, live, nil)
	if fates, err := w.Fates(ctx, live, time.Time{}); err != nil || len(fates) > 0 {
		t.Errorf("the fates are %v, %v", fates, err)
	}

	w.must(w.later(2 * keepLog).Prune(ctx))
	if parts, entries := w.count(partSpace), w.count(logSpace); parts != 3 || entries != 0 {
		t.Errorf("%d of 3 parts are left, and %d entries of the log", parts, entries)
	}
	w.wantDead(w.Catalog, live, nil)
}
