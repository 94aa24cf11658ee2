package pack_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

var alone, together = load.Batch{Workers: 1}, load.Batch{Workers: 24}

// put writes n objects of one size through one gateway.
func put(t *testing.T, c *labtest.Cluster, prefix string, n int, size int64, how load.Batch) (objects []load.Object) {
	for i := range n {
		objects = append(objects, load.Object{Key: fmt.Sprintf("%s/%04d", prefix, i), Size: size, Seed: uint64(i)})
	}
	c.Must(c.Clients[:1].PutAll(t.Context(), objects, how).Err())
	c.Stored = append(c.Stored, objects...)
	return objects
}

func remove(t *testing.T, c *labtest.Cluster, objects []load.Object) {
	c.Must(c.Clients.DeleteAll(t.Context(), objects, together).Err())
	forget(c, objects)
}

func forget(c *labtest.Cluster, objects []load.Object) {
	c.Stored = slices.DeleteFunc(c.Stored, func(o load.Object) bool { return slices.Contains(objects, o) })
}

func wantGone(t *testing.T, c *labtest.Cluster, objects []load.Object) {
	t.Helper()
	keys, err := c.Clients[0].List(t.Context(), "")
	c.Must(err)
	for _, o := range objects {
		if slices.Contains(keys, o.Key) {
			t.Fatalf("%s has come back", o.Key)
		}
	}
}

// unpacked keeps packing away from what f does, until all of it is old enough.
func unpacked(c *labtest.Cluster, f func()) {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	c.Must(operator.PauseJob(context.Background(), "pack", true))
	time.Sleep(2 * time.Second)
	f()
	time.Sleep(3 * time.Second)
	c.Must(operator.PauseJob(context.Background(), "pack", false))
}

// topUp adds enough objects for a pack, so that none that a race has left behind stays a copy.
func topUp(t *testing.T, c *labtest.Cluster) {
	unpacked(c, func() { put(t, c, "top-up", stripe.Crowd, 10e3, together) })
}

// awaitOverhead waits until the nodes hold at most so many times the objects' bytes.
func awaitOverhead(t *testing.T, c *labtest.Cluster, limit float64) *report.Status {
	t.Helper()
	size := float64(load.TotalSize(c.Stored))
	s := c.Await("the space back", func(s *report.Status) bool { return s.Healthy && float64(s.FragmentBytes) <= limit*size })
	t.Logf("%d bytes of fragments for %.0f of objects", s.FragmentBytes, size)
	return s
}

func TestAChunkIsReadFromOneOrTwoDisksBeforeAndAfterItIsPacked(t *testing.T) {
	labtest.Simulate(t, "--pack-after 2s --disk hdd --scrub-rate 1kB --audit-every 24h --in-memory", func(t *testing.T, c *labtest.Cluster) {
		gauge := c.Gauge()
		read := func(when string) {
			for _, n := range c.Nodes("") {
				c.Sim.Disk(n).SetFactor(0) // so that no read goes round a busy disk
				defer c.Sim.Disk(n).SetFactor(1)
			}
			var crossed float64
			accesses := fixture.DiskCost(c, func() {
				crossed = gauge.Measure(func() { c.Must(c.Clients.GetAll(t.Context(), c.Stored, load.Batch{Workers: 128}).Err()) })
			}).Accesses
			fixture.AtMost(t, "accesses for a GET of 256 KB "+when, accesses/float64(len(c.Stored)), 2)
			t.Logf("between sites for each byte read: %.2f", crossed/float64(load.TotalSize(c.Stored)))
		}
		unpacked(c, func() {
			crossed := gauge.Measure(func() { put(t, c, "chunk", 128, 256<<10, alone) })
			t.Logf("between sites for each byte written: %.2f", crossed/float64(load.TotalSize(c.Stored)))
			read("that was written alone")
		})
		var s *report.Status
		crossed := gauge.Measure(func() { s = awaitOverhead(t, c, 1.7) })
		fixture.AtMost(t, "between sites for each byte packed", crossed/float64(load.TotalSize(c.Stored)), 1.5)
		if sent := s.Repair.CrossSiteBytes; sent > 0 {
			t.Errorf("%d of packing's bytes count as repair's", sent)
		}
		read("in a pack")
	})
}

func TestSmallObjectsArePackedAgainAfterDeletesAndFreedInTheEnd(t *testing.T) {
	labtest.Simulate(t, "--pack-after 2s --grace-period 24h --in-memory", func(t *testing.T, c *labtest.Cluster) {
		var objects []load.Object
		unpacked(c, func() {
			objects = put(t, c, "chunk", 1000, 60e3, load.Batch{Workers: 60})
			fixture.AtMost(t, "stripes for each object that came with others", float64(c.Status().StripesByMissing[0])/1000, 0.6)
		})
		awaitOverhead(t, c, 1.7)
		c.Verify(c.Clients)
		unpacked(c, func() { remove(t, c, objects[100:700]) })
		awaitOverhead(t, c, 1.7)
		c.Verify(c.Clients)
		wantGone(t, c, objects[100:700])
		remove(t, c, slices.Clone(c.Stored))
		awaitOverhead(t, c, 0)
	})
}

func TestMoreObjectsThanAPackHoldsAreAllPacked(t *testing.T) {
	labtest.Simulate(t, "--pack-after 2s --in-memory", func(t *testing.T, c *labtest.Cluster) {
		unpacked(c, func() { put(t, c, "tiny", 1200, 1000, together) })
		c.Await("no copies", func(s *report.Status) bool { return s.StoredBytes > 0 && s.CopiedBytes == 0 })
		c.Must(c.Clients.GetAll(t.Context(), c.Stored, load.Batch{Workers: 128}).Err())
	})
}

func TestAStalledOrBrokenBodyHoldsUpNoOtherObject(t *testing.T) {
	labtest.Simulate(t, "--pack-after 1h --in-memory", func(t *testing.T, c *labtest.Cluster) {
		for _, size := range []int64{200e3, 2e6} {
			stalled := load.Object{Key: fmt.Sprint("stalled-", size), Size: size}
			finish := fixture.PutHeldAtItsEnd(t, c.Clients[0], stalled, nil)
			wrong := load.Object{Key: fmt.Sprint("wrong-", size), Size: size}
			fail := fixture.PutHeldAtItsEnd(t, c.Clients[0], wrong, map[string][]string{"Content-Md5": {"1B2M2Y8AsgTpgAmY7PhCfg=="}})
			began := time.Now()
			put(t, c, fmt.Sprint(size), 8, size, together)
			fixture.AtMost(t, "seconds for the others", time.Since(began).Seconds(), 2)
			if err := fail(); load.StatusOf(err) != 400 {
				t.Errorf("a wrong checksum gives %v", err)
			}
			c.Must(finish())
			c.Stored = append(c.Stored, stalled)
			wantGone(t, c, []load.Object{wrong})
		}
		c.Verify(c.Clients)
	})
}
