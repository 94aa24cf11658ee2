package repair_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A measurement: 60 nodes a site, 80% full, and 8 of them die.
func TestMeasureABurstInAFullSite(t *testing.T) {
	flags := "--nodes-per-site 60 --racks-per-site 8 --gateways-per-site 1 --dead-after 3s --node-capacity 64MiB --squeeze-in-memory --link 0 --audit-every 1h " +
		"--copies-up-to 10KB --pack-up-to 0 --log-level warn " + os.Getenv("FLAGS")
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		site := func() report.Site { return labtest.Site(c.Status(), "a") }
		show := func(when string) {
			s := site()
			t.Logf("FIGURE %s: used %.3f spares %.3f ready %.3f", when, float64(s.Used)/float64(s.Capacity), float64(s.Spares.Bytes)/float64(s.Capacity), c.Status().Spares.ReadyShare)
		}
		for s := site(); s.Used < s.Capacity*795/1000; s = site() {
			record := c.Clients.PutAll(t.Context(), c.Fresh(max(80e6, min(1e9, 2*(s.Capacity*8/10-s.Used))), load.Sizes{Large: 8e6, Thin: true}), load.Batch{Workers: 16})
			c.Stored = append(c.Stored, record.Acknowledged()...)
			if show("filling"); len(record.Acknowledged()) == 0 {
				break
			}
		}
		for last := int64(-1); last != c.Status().Spares.Bytes; time.Sleep(8 * time.Second) {
			last = c.Status().Spares.Bytes
		}
		show("before")
		dying := c.Nodes("a")
		rand.New(rand.NewPCG(labtest.RunSeed(t), 1)).Shuffle(len(dying), func(i, j int) { dying[i], dying[j] = dying[j], dying[i] })
		if dying = dying[:8]; os.Getenv("HALVES") != "" {
			dying = slices.Concat(c.Rack("a", 0)[:4], c.Rack("a", 1)[:4])
		}
		c.Lab("destroy", dying...)
		c.AwaitState("dead", dying...)
		r := c.Await("whole", func(s *report.Status) bool { return len(s.StripesByMissing) == 1 }).Repair
		show("after")
		t.Log(fmt.Sprintf("FIGURE rebuilt %d, sent %.4f, without spares %.4f, offloaded %d", r.RebuiltBytes, float64(r.CrossSiteBytes)/float64(r.RebuiltBytes), float64(r.PlannedCrossSiteBytes)/float64(r.RebuiltBytes), r.OffloadedBytes))
		c.Must(c.Clients.GetAll(t.Context(), c.Stored, labtest.Batch).Err())
	})
}
