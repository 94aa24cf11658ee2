package catalog

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// The site's ledger is down, so each call crosses a link. A count that is cut short must not pass for the usage.
func TestOpenPartsCountAgainstAQuotaHoweverManyUploadsAreOpen(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	for i := range 1000 {
		w.upload(fmt.Sprintf("idle/%04d", i))
	}
	w.part(w.upload("last"), 1, 10)
	far := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		time.Sleep(30 * time.Millisecond)
		return c.send()
	})
	for i := range 3 {
		far.now = func() time.Time { return time.Now().Add(time.Duration(i) * time.Minute) }
		w.want(far.Fits(ctx, bucket, 1000, 1), ErrQuota)
	}
}

// A record of 10,000 parts of uneven sizes takes 100 kB, and 1,000 of those are more than a ledger reads in one call.
func TestAPageOfLargeRecordsIsListed(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	o := &Object{Upload: w.upload("any").ID}
	for n := range 10_000 {
		o.Parts = append(o.Parts, PartSize{Number: n + 1, Size: 5<<20 + int64(n)})
		o.Size += 5<<20 + int64(n)
	}
	var ops []clientv3.Op
	for i := range 800 {
		ops = append(ops, w.home().putListed(objectKey(bucket, fmt.Sprint(i)), encodeObject(o))...)
	}
	w.must(w.home().writeAll(ctx, ops))
	page, err := w.waiting(5*time.Second).List(ctx, bucket, Query{Limit: maxPage})
	if w.must(err); len(page.Entries) != 800 {
		t.Errorf("%d entries", len(page.Entries))
	}
}
