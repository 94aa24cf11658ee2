package catalog

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestAPartIsNotStarvedByOthersOfItsNumber(t *testing.T) {
	bug.Known(t, "one_part_sent_by_many_starves")
	const rivals = 10
	w := start(t, 1)
	u, sent := w.upload(key), 0
	w.must(w.sendPart(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && sent < rivals {
			sent++
			_ = w.sendPart(w.Catalog, u, 1) // which may be refused
		}
		return c.send()
	}), u, 1))
	if sent == rivals {
		t.Errorf("it lost to all %d rivals", rivals)
	}
}
