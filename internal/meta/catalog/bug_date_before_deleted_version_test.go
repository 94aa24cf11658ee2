package catalog

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The commit of a new key is held up, while another client writes that key, reads it and deletes it.
func TestAVersionIsNotDatedBeforeOneThatWasDeleted(t *testing.T) {
	bug.Known(t, "date_before_deleted_version")
	w := start(t, 1)
	var move func(time.Duration)
	var deleted *Object
	held := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && deleted == nil {
			move(time.Second)
			deleted = w.put(key, "deleted")
			w.must(w.Delete(ctx, bucket, key, Condition{}))
		}
		return c.send()
	})
	move = shareClock(w.Catalog, held)
	w.must(held.Commit(ctx, bucket, w.object(key, "held", 1), Condition{}))
	if now := w.Peek(ctx, bucket, key); now.Modified.Unix() < deleted.Modified.Unix() {
		t.Errorf("a version of %v has followed one of %v", now.Modified, deleted.Modified)
	}
}
