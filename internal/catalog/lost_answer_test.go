package catalog

import (
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A ledger that has just started has no earlier revisions.
func TestACommitWhoseAnswerWasLostIsRecognisedAfterAnOverwriteWithoutHistory(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var applied atomic.Bool
	w.must(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.Success[0].GetRequestRange().GetRevision() != 0 {
			return nil, rpctypes.ErrGRPCCompacted
		}
		r, err := c.send()
		if c.writes() && !applied.Swap(true) {
			w.put(key, "later")
			return nil, errLost
		}
		return r, err
	}).Commit(ctx, bucket, w.object(key, "", 1), Condition{}))
}
