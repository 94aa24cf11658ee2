package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A full archive is emptied while two nodes are stopped. The other disks of their site then hold nothing, so there is room.
func TestDeletesMakeRoomWhileTwoNodesAreStopped(t *testing.T) {
	bug.Known(t, "absent_holder_keeps_site_full")
	labtest.Simulate(t, idlesCheaply+" --node-capacity 16MiB --dead-after 15m", func(t *testing.T, c *labtest.Cluster) {
		stored := c.Clients.PutAll(t.Context(), c.Fresh(240e6, load.Sizes{Large: 1e6}), load.Batch{Workers: 2}).Acknowledged()
		c.Await("a full archive", func(s *report.Status) bool { return s.WritesRefused != "" })
		c.Lab("kill", c.Nodes("b")[:2]...)
		for _, o := range stored {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		c.Await("the other disks empty", func(s *report.Status) bool { return labtest.Site(s, "b").Used < 8<<20 })
		time.Sleep(10 * time.Second)

		if err := c.Clients.PutAll(t.Context(), c.Fresh(load.TotalSize(stored)/4, load.Sizes{Large: 1e6}), load.Batch{Workers: 2}).Err(); err != nil {
			site := labtest.Site(c.Status(), "b")
			t.Fatalf("site b uses %d of %d bytes, and writes give: %.300v", site.Used, site.Capacity, err)
		}
	})
}
