package pack_test

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The grace period is next to none, so the copies go as soon as two sites have compared them with their packs.
func TestPackedCopiesOfWriteOnceObjectsAreExaminedInBulk(t *testing.T) {
	const size = 16 << 10
	n := 256
	if more, err := strconv.Atoi(os.Getenv("REGROW_TEST_OBJECTS")); err == nil {
		n = more
	}
	const flags = "--pack-after 1s --reclaim-after 20s --grace-period 2s --audit-every 24h --abandon-after 6h --scrub-rate 1kB --spares 0 --link 0 --disk hdd --in-memory"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket)
		accesses := func(factor float64) (all int64) { // 64 disks cannot take what 1,200 would
			for _, node := range c.Nodes("") {
				c.Sim.Disk(node).SetFactor(factor)
				counted := c.Sim.Disk(node).Counters()
				all += counted.Accesses + counted.Skips - counted.Probes - counted.Syncs
			}
			return all
		}
		accesses(64.0 / 1200)
		for i := range n {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprintf("chunks/%016x", uint64(i)*0x9e3779b97f4a7c15), Size: size, Seed: uint64(i)})
		}
		unpacked(c, func() { c.Must(c.Clients.PutAll(t.Context(), c.Stored, load.Batch{Workers: min(n/8, 440)}).Err()) })
		stripes := c.Status().StripesByMissing[0]
		time.Sleep(15 * time.Second)
		before := accesses(64.0 / 1200)
		c.Await("a reprieve", func(s *report.Status) bool { return s.Sites[0].Unreferenced.WriteOnce > 0 })
		began := time.Now()
		s := c.Await("no copies", func(s *report.Status) bool { return s.CopiedBytes <= size*stripe.Crowd }) // so few wait for more
		took, each := time.Since(began), float64(accesses(0)-before)/float64(n)
		c.Note("%d objects in %d stripes took %v, and %.1f accesses each.", n, stripes, took, each)
		fixture.AtMost(t, "bytes held for each that is packed", float64(s.FragmentBytes-12*s.CopiedBytes)/float64(int64(n*size)-s.CopiedBytes), 1.9)
		if len(s.Problems) > 0 {
			t.Errorf("the problems are %+v", s.Problems)
		}
		fixture.AtMost(t, "disk accesses to examine and erase an object's copies", each, 10)
		c.Verify(c.Clients)
	})
}
