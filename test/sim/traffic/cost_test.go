package traffic_test

import (
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// quietDisks are spinning ones, without the scrub.
const quietDisks = "--disk hdd --scrub-rate 1B --audit-every 1000h --dead-after 1000h "

func runFor(t *testing.T, clients load.Clients, d time.Duration, m load.Mix) load.Record {
	t.Helper()
	traffic := clients.Start(t.Context(), m)
	time.Sleep(d)
	record := traffic.Stop()
	if err := record.Err(); err != nil {
		t.Fatal(err)
	}
	return record
}

// A round of writes that has a segment of the log also syncs the node's mark of it.
const syncsPerRound, markAccesses = 2, 2

func TestSmallObjectsCostTheDisksLittle(t *testing.T) {
	labtest.Simulate(t, quietDisks+"--catalog-groups 4", func(t *testing.T, c *labtest.Cluster) {
		// This is a fifth of what one volume of copies gets at the target's peak.
		puts := load.Mix{Seed: 1, WriteRate: 128, Prefix: "small", Sizes: fixture.SmallObjects}
		c.Stored = runFor(t, c.Clients, 32*time.Second, load.Mix{WriteRate: 5, Prefix: "first", Sizes: fixture.SmallObjects}).Acknowledged()
		var record load.Record
		spent := fixture.DiskCost(c, func() { record = runFor(t, c.Clients, 32*time.Second, puts) })
		c.Stored = append(c.Stored, record.Acknowledged()...)
		fixture.AtMost(t, "syncs for a small PUT", spent.Syncs/float64(len(record)), 1*syncsPerRound)
		// No verdict is quicker than two syncs and a round trip between sites. So the rest of a PUT takes at most this.
		const leastVerdict = 30*time.Millisecond + (3+markAccesses)*disk.AccessTime
		const markMillis = markAccesses * float64(disk.AccessTime/time.Millisecond) // since its stripe shares a disk with others' verdicts
		fixture.AtMost(t, "their p99 less the least that a verdict takes, in ms", record.Summary().P99-float64(leastVerdict.Milliseconds()), 400+markMillis)
		fixture.AtMost(t, "the busiest disk's share", spent.Busiest, 0.125)

		spent = fixture.DiskCost(c, func() { record = runFor(t, c.Clients, 5*time.Second, load.Mix{ReadRate: 640, Objects: c.Stored}) })
		fixture.AtMost(t, "accesses for a small GET", spent.Accesses/float64(len(record)), 1.2)
		fixture.AtMost(t, "the busiest disk over the mean", spent.Busiest/spent.Mean, 2)
	})
}

func TestAClientThatWritesAloneWaitsForNobody(t *testing.T) {
	labtest.Simulate(t, quietDisks+"--rtt 0", func(t *testing.T, c *labtest.Cluster) {
		record := c.Clients[:1].PutAll(t.Context(), c.Fresh(1e6, fixture.SmallObjects), load.Batch{Workers: 1})
		c.Must(record.Err())
		// A PUT stores its stripe and then its verdict. A delete stores only a verdict.
		deletes := c.Clients[:1].DeleteAll(t.Context(), record.Acknowledged(), load.Batch{Workers: 1})
		c.Must(deletes.Err())
		put, verdict, access := record.Summary().P50, deletes.Summary().P50, float64(disk.AccessTime.Milliseconds())
		fixture.AtMost(t, "the median small PUT before its verdict, in accesses", (put-verdict)/access, 4)
		fixture.AtMost(t, "the median verdict, in accesses", verdict/access, 4+markAccesses)
	})
}

// rangeAccesses is what a range of this length costs.
func rangeAccesses(t *testing.T, c *labtest.Cluster, objects []load.Object, length int64) float64 {
	for _, n := range c.Nodes("") {
		c.Sim.Disk(n).SetFactor(0) // so that no read goes round a busy disk
		defer c.Sim.Disk(n).SetFactor(1)
	}
	var record load.Record
	spent := fixture.DiskCost(c, func() {
		record = runFor(t, c.Clients, time.Second/4, load.Mix{ReadRate: 8000, Objects: objects, Range: load.Span{Min: length, Max: length}})
	})
	return spent.Accesses / float64(len(record))
}

func TestARangeIsOneAccessOnEachDiskThatHoldsIt(t *testing.T) {
	labtest.Simulate(t, quietDisks+"--link 0", func(t *testing.T, c *labtest.Cluster) {
		fixture.AtMost(t, "accesses for a range of 256 KiB", rangeAccesses(t, c, c.Fill(480e6, labtest.Images), 256<<10), 1.3)
	})
}

// Each gateway reads each image once, so it has kept nothing of it. The ranges start evenly over the image, and over a fragment.
// With no round trips the reads take next to no time, which keeps out most of the 90 accesses a second of an idle cluster.
// But many nodes probe their disks in one instant, which may be that of the reads.
func TestAFirstReadOfAnImageTakesNoAccessForItsMACs(t *testing.T) {
	labtest.Simulate(t, quietDisks+"--link 0 --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		const length, fragment, fragments = 1e6, 2e6, 30
		images := c.Fill(480e6, labtest.Images)
		for _, n := range c.Nodes("") {
			c.Sim.Disk(n).SetFactor(0) // so that no read goes round a busy disk
		}
		count := len(images) * len(c.Clients)
		spent := fixture.DiskCost(c, func() {
			var reads sync.WaitGroup
			for i := range count {
				reads.Go(func() {
					offset := int64(i%(fragments-1)*fragment + i*fragment/count)
					if _, err := c.Clients[i/len(images)].GetRange(t.Context(), images[i%len(images)], offset, length); err != nil {
						t.Error(err)
					}
				})
			}
			reads.Wait()
		})
		t.Logf("%.0f probes fell among the reads", spent.Probes)
		fixture.AtMost(t, "accesses for a first range of 1 MB", (spent.Accesses-spent.Probes)/float64(count), 1.55)
	})
}

func TestPartsThatComeTogetherThroughALoadBalancerShareAStripe(t *testing.T) {
	labtest.Simulate(t, quietDisks+"--link 0 --node-capacity 64GiB", func(t *testing.T, c *labtest.Cluster) {
		site, images := c.At("a"), fixture.InParts(c.Fresh(240e6, labtest.Images))
		site.Balance()
		c.Must(site.PutAll(t.Context(), images, load.Batch{Workers: 2}).Err())
		fixture.AtMost(t, "accesses for a range of 1 MB", rangeAccesses(t, c, images, 1e6), 1.7)
		if stripes := c.Healed().StripesByMargin; stripes[10] != 4 || stripes[11] != 4 {
			t.Errorf("four images should have a coded stripe each, and their traces whole copies; by margin: %v", stripes)
		}
		c.Must(c.Clients.GetAll(t.Context(), images, labtest.Batch).Err())
	})
}
