package catalog

import (
	"slices"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Two clients write one key at about the same time, and the answer to the later commit is lost, as in an election.
// No gateway dies. The version that it replaced must reach the log, or the audit takes it for a lost object.
func TestAVersionIsReleasedThoughTheAnswerToItsOverwriteWasLost(t *testing.T) {
	bug.Known(t, "overwritten_never_released")
	t.Parallel()
	for name, lose := range map[string]bool{"answered at once": false, "answered on the retry": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1)
			w.put("contested", "first")
			var between *Object
			var writes atomic.Int32
			gateway := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if !c.writes() || writes.Add(1) > 1 {
					return c.send()
				}
				between = w.object("contested", "second", 1)
				if err := w.Commit(ctx, bucket, between, Condition{}); err != nil {
					return nil, err
				}
				r, err := c.send()
				if lose {
					return nil, errLost
				}
				return r, err
			})
			w.must(gateway.Commit(ctx, bucket, w.object("contested", "third", 1), Condition{}))
			replaced := between.Extents[0].Stripe
			if !slices.Contains(w.released(), replaced) {
				t.Errorf("both writes were acknowledged, and the version that the later one replaced was never released")
			}
		})
	}
}
