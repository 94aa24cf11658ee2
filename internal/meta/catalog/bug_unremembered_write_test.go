package catalog

import (
	"errors"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// docs/recovery.md: a rollback goes unnoticed only if "every gateway that acknowledged the lost writes was restarted too".
func TestAGatewayNoticesTheLossOfAWriteWhoseFirstAnswerWasLost(t *testing.T) {
	bug.Known(t, "unremembered_write")
	t.Parallel()
	for name, answersLost := range map[string]int32{"answered at once": 0, "answered on the retry": 1} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1)
			var writes atomic.Int32
			gateway := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				r, err := c.send()
				if c.writes() && writes.Add(1) <= answersLost {
					return nil, errLost
				}
				return r, err
			})
			gateway.home().watch(ctx)
			rollBack := w.copyGroup()
			w.must(gateway.Commit(ctx, bucket, w.object("acknowledged", "", 1), Condition{}))
			rollBack()
			gateway.home().watch(ctx)
			if _, err := gateway.Lookup(ctx, bucket, "acknowledged"); !errors.Is(err, ErrUnavailable) {
				t.Fatalf("the gateway that acknowledged the write says %q, and has not fenced the group", err)
			}
		})
	}
}

func TestAGatewayNoticesTheLossOfItsChangeToABucket(t *testing.T) {
	bug.Known(t, "unremembered_write")
	t.Parallel()
	w := start(t, 1)
	w.home().watch(ctx)
	w.put("earlier", "")
	rollBack := w.copyGroup()
	w.must(w.CreateBucket(ctx, "acknowledged", false))
	rollBack()
	w.home().watch(ctx)
	if _, err := w.Bucket(ctx, "acknowledged"); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("the gateway that made the bucket says %q, and has not fenced the group", err)
	}
}
