package catalog

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestASearchFindsALostObjectWheneverTheLastOtherLeavesItsStripe(t *testing.T) {
	for after, left := 0, true; left; after++ {
		w := start(t, 1)
		id := w.twoSharers(stripe.NewBlob(0, w.now())).Extent.Stripe
		w.dropRows(objectKey(bucket, key))
		left = false
		calls := 0
		search := w.gateway(func(c *call) (*pb.TxnResponse, error) {
			if calls++; calls == after+1 {
				left = true
				w.must(w.Delete(ctx, bucket, "stays", Condition{}))
			}
			return c.send()
		})
		fates, err := search.Ownerless(ctx, []stripe.ID{id}, w.now().Add(-time.Hour))
		if _, found := fates[id]; !found || err != nil {
			t.Errorf("the stripe is missed if the other object leaves after %d calls: %v", after, err)
		}
	}
}
