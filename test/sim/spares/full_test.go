package spares_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Slots are a sixteenth of these disks, so with or without spares a rack fits on the others only from some way below the limit.
func TestSparesGiveTheirRoomToRepairAndToClientsAndComeBack(t *testing.T) {
	labtest.Simulate(t, sites+" --sites 3 --node-capacity 16MiB --dead-after 2s", func(t *testing.T, c *labtest.Cluster) {
		large, rack := load.Sizes{Large: 1e6}, c.Rack("b", 0)
		site := func() report.Site { return labtest.Site(c.Status(), "b") }
		held := func(s report.Site) int64 { return 100 * (s.Used + s.Spares.Bytes) / s.Capacity }
		for s := site(); s.Used < s.Capacity*72/100; s = site() {
			c.Fill(10e6, large)
		}
		time.Sleep(10 * time.Second)
		if s := site(); held(s) < 88 || held(s) > placement.EvictPercent {
			t.Fatalf("the spares do not fill the disks: %+v", s)
		}

		c.Lab("destroy", rack...)
		c.AwaitState("dead", rack...)
		c.Await("the rack is rebuilt", func(s *report.Status) bool { return len(s.StripesByMissing) == 1 })
		if s := site(); s.Spares.Bytes == 0 || held(s) > placement.EvictPercent || c.Status().Repair.CrossSiteBytes > 0 {
			t.Errorf("after the repair the site is %+v", s)
		}

		c.Lab("start", rack...)
		c.Healed()
		// Until then the others fill up first: see TestASiteThatIsNotRebalancedRefusesWritesOnlyWithNoRoomShown.
		c.Await("the new rack has its share", func(s *report.Status) bool { return s.Repair.MovedBytes > 0 && s.Repair.RemainingBytes == 0 })
		for refused := false; !refused; time.Sleep(3 * time.Second) {
			record := c.Clients.PutAll(t.Context(), c.Fresh(8e6, large), labtest.Batch)
			c.Stored, refused = append(c.Stored, record.Acknowledged()...), record.Err() != nil
		}
		if s := c.Status(); s.WritesRefused == "" || s.Room.Bytes > 0 || labtest.Site(s, "a").Spares.Bytes == 0 {
			t.Errorf("writes are refused with room for %d bytes, and %+v: %s", s.Room.Bytes, s.Spares, s.WritesRefused)
		}
		c.Verify(c.Clients)

		c.Must(c.Clients.DeleteAll(t.Context(), c.Stored[20:], labtest.Batch).Err())
		c.Await("it has emptied", func(s *report.Status) bool { return s.StoredBytes < 25e6 })
		inspect(t, c, "b").awaitPerfect()
	})
}
