package catalog

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A write waits for other sites and for the archive, however idle the ledgers are.
func TestPruningKeepsUpWithDeletesAlthoughEachWriteWaits(t *testing.T) {
	bug.Known(t, "deletes_outrun_pruning")
	const blobs, perSecond, writeTakes = 3 * prunePage, 4000, 100 * time.Millisecond
	w := start(t, 1)
	var rows []clientv3.Op
	for i := range blobs {
		e := w.written(key, 1)[0]
		rows = append(rows, clientv3.OpPut(refKey(e), encode(reference{Bucket: bucket, Key: fmt.Sprint(i)})),
			clientv3.OpPut(blobKey(markSpace, e.Stripe.Blob()), encode([]uint16{0})))
	}
	w.must(w.home().writeAll(ctx, rows))
	distant := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() {
			time.Sleep(writeTakes)
		}
		return c.send()
	})
	distant.now = w.later(2 * keepMarks).now
	began := time.Now()
	w.must(distant.Prune(ctx))
	if rate, left := blobs/time.Since(began).Seconds(), w.count(refSpace, markSpace); rate < perSecond || left > 0 {
		t.Errorf("it forgot %.0f blobs a second, and left %d rows", rate, left)
	}
}
