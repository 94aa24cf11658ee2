package catalog

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// countingRows gives a client that adds up the rows that it is sent.
func (w *world) countingRows(rows *int) *Catalog {
	return w.gateway(func(c *call) (*pb.TxnResponse, error) {
		r, err := c.send()
		for _, op := range r.GetResponses() {
			*rows += len(op.GetResponseRange().GetKvs())
		}
		return r, err
	})
}

func TestOnlyTheStripesThatAreDueAndNotRestingCountAsUnpacked(t *testing.T) {
	t.Parallel()
	w, now := start(t, 1), time.Now()
	var ops []clientv3.Op
	for b, due := range []int{0, 31, restingStripes + 5, 1000} {
		for i := range due + 200 {
			blob := stripe.NewBlob(0, now.Add(time.Duration(i-due)*time.Second+time.Millisecond))
			ops = append(ops, w.enqueue(fmt.Sprint("bucket", b), stripe.Extent{Stripe: blob.Stripe(0)}))
		}
	}
	w.must(w.home().writeAll(ctx, ops))
	if n, err := w.Unpacked(ctx, now); err != nil || n != 5+1000-restingStripes {
		t.Errorf("it counts %d: %v", n, err)
	}
}

func TestALongBacklogIsEstimatedFromSamples(t *testing.T) {
	t.Parallel()
	const entries, apart = 3 * mostCounted, 10 * time.Millisecond
	w, began := start(t, 1), time.Now().Truncate(time.Second)
	ops := make([]clientv3.Op, entries)
	for i := range ops {
		ops[i] = clientv3.OpPut(blobKey(logSpace, stripe.NewBlob(0, began.Add(time.Duration(i)*apart))), "")
	}
	w.must(w.home().writeAll(ctx, ops))
	rows := 0
	n, first, err := w.countingRows(&rows).Unread(ctx, nil, began.Add(entries*apart))
	if err != nil || n < entries*98/100 || n > entries*102/100 || !first.Equal(began) || rows > 2*mostCounted {
		t.Errorf("of %d entries since %v it makes %d since %v, from %d rows: %v", entries, began, n, first, rows, err)
	}
}
