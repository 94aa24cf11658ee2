package catalog

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Another gateway sends a part before each of the abort's writes.
func TestAnAbortEndsAnUploadWhosePartsKeepArriving(t *testing.T) {
	bug.Known(t, "parts_starve_an_abort")
	const parts = 10
	w := start(t, 1)
	u, sent := w.upload("k"), 0
	w.must(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && sent < parts {
			sent++
			_ = w.PutPart(ctx, u, &Part{Number: sent, Size: 100, Extents: w.written(u.Key, 1)}) // which may be refused
		}
		return c.send()
	}).Abort(ctx, u))
	if sent == parts {
		t.Errorf("it lost to all %d parts", parts)
	}
}
