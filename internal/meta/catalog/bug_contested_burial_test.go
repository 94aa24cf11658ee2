package catalog

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A write that was tried on several volumes leaves a stripe in each, and after an outage the healers of four sites bury them
// all at once. Repair takes a stripe that Settle does not call dead for a live one, and reports it as lost if it cannot be rebuilt.
func TestSettleNeverPassesOffAnUncommittedStripeAsAlive(t *testing.T) {
	bug.Known(t, "contested_burial")
	t.Parallel()
	w := start(t, 1)
	attempts := ids(w.written("torn", 9))
	asked, others := attempts[:1], attempts[1:]
	healer := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && len(others) > 0 { // another healer comes first
			if _, err := w.Settle(ctx, []stripe.ID{others[0]}, time.Time{}); err != nil {
				return nil, err
			}
			others = others[1:]
		}
		return c.send()
	})
	if dead, err := healer.Settle(ctx, asked, time.Time{}); err == nil && len(dead) == 0 {
		t.Error("a stripe that was never committed is not among the dead, and no error says that it is undecided")
	}
}
