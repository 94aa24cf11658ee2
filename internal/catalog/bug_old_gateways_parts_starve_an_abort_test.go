package catalog

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A part of 0.2.0 asks only that its upload is open.
func TestAnAbortEndsAnUploadWhosePartsComeThroughAnOldGateway(t *testing.T) {
	bug.Known(t, "old_gateways_parts_starve_an_abort")
	const parts = 10
	w := start(t, 1)
	u, sent := w.upload(key), 0
	w.must(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && sent < parts {
			sent++
			if _, err := w.Upload(ctx, bucket, key, u.ID); err == nil {
				w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(partKey(u.ID, sent), encodePart(&Part{Number: sent}))}))
			}
		}
		return c.send()
	}).Abort(ctx, u))
	if sent == parts {
		t.Errorf("it lost to all %d parts", parts)
	}
}
