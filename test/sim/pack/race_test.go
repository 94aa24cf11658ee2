package pack_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With a grace period of a day, only what is on record as given up is freed. So an archive that ends empty has left nothing unexplained.
const racing = "--pack-after 1s --reclaim-after 2s --abandon-after 20s --grace-period 24h --in-memory"

func TestPackingUndoesNoOverwriteOrDeleteAndFailsNoRead(t *testing.T) {
	labtest.Simulate(t, racing, func(t *testing.T, c *labtest.Cluster) {
		reads := c.Clients.Start(t.Context(), load.Mix{ReadRate: 50, Objects: put(t, c, "steady", 100, 20e3, together)})
		var deleted []load.Object
		for round := range 8 { // each meets packing at another of its steps
			objects := put(t, c, fmt.Sprint(round), 90, 20e3, together)
			time.Sleep(time.Second + time.Duration(round)*150*time.Millisecond)
			forget(c, objects[:30])
			put(t, c, fmt.Sprint(round), 30, 21e3, load.Batch{Workers: 8})
			remove(t, c, objects[30:60])
			deleted = append(deleted, objects[30:60]...)
		}
		topUp(t, c)
		awaitOverhead(t, c, 3)
		c.Must(reads.Stop().Err())
		c.Verify(c.Clients)
		wantGone(t, c, deleted)
		remove(t, c, slices.Clone(c.Stored))
		awaitOverhead(t, c, 0)
	})
}

// awaitSending returns when so many bytes of a pack are on their way, or it is clear that they went earlier.
func awaitSending(c *labtest.Cluster, bytes int64) {
	for sent, began := c.Meter().Total, time.Now(); c.Meter().Total < sent+bytes && time.Since(began) < 10*time.Second; {
		time.Sleep(5 * time.Millisecond)
	}
}

func TestGatewaysThatDieWhilePackingLoseNothingAndLeaveNothing(t *testing.T) {
	labtest.Simulate(t, racing+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		gateways := labtest.Names(c.Processes("gateway", ""))
		for round := range 5 {
			unpacked(c, func() { put(t, c, fmt.Sprint(round), 300, 10e3, together) })
			awaitSending(c, 1e6)
			time.Sleep(time.Duration(round) * 80 * time.Millisecond)
			c.Lab("kill", gateways...)
			c.Lab("start", gateways...)
			c.Healed()
			c.Eventually("", func() error { return c.Clients.GetAll(t.Context(), c.Stored[:50], together).Err() })
		}
		topUp(t, c)
		awaitOverhead(t, c, 2.5)
		c.Verify(c.Clients)
		remove(t, c, slices.Clone(c.Stored))
		awaitOverhead(t, c, 0)
	})
}

func TestPackingGoesOnThroughARacksLossAndPacksHealInsideTheirSite(t *testing.T) {
	labtest.Simulate(t, racing, func(t *testing.T, c *labtest.Cluster) {
		unpacked(c, func() { put(t, c, "chunk", 900, 60e3, together) })
		time.Sleep(time.Second)
		c.Lab("destroy", c.Rack("a", 0)...)
		c.AwaitState("dead", c.Rack("a", 0)...)
		topUp(t, c)
		before := awaitOverhead(t, c, 1.7)
		fullest := slices.MaxFunc(labtest.Site(before, "b").Nodes, func(a, b report.Node) int { return int(a.Used - b.Used) })
		c.Lab("destroy", fullest.Name)
		c.AwaitState("dead", fullest.Name)
		after := c.Await("the pack rebuilt", func(s *report.Status) bool {
			return s.Healthy && s.Repair.RebuiltBytes > before.Repair.RebuiltBytes+1e6
		})
		crossed, rebuilt := after.Repair.CrossSiteBytes-before.Repair.CrossSiteBytes, after.Repair.RebuiltBytes-before.Repair.RebuiltBytes
		fixture.AtMost(t, "between sites for each byte rebuilt", float64(crossed)/float64(rebuilt), 0.02)
		c.VerifyAtTolerance("b")
	})
}

func TestARestoreInTheMidstOfPackingGivesBackWhatWasAcknowledged(t *testing.T) {
	labtest.Simulate(t, racing, func(t *testing.T, c *labtest.Cluster) {
		var objects []load.Object
		unpacked(c, func() { objects = put(t, c, "first", 200, 10e3, together) })
		awaitOverhead(t, c, 1.7)
		unpacked(c, func() {
			remove(t, c, objects[:100])
			put(t, c, "second", 600, 10e3, together)
		})
		awaitSending(c, 7e6)
		time.Sleep(200 * time.Millisecond)
		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c)
		c.Healed()
		topUp(t, c)
		awaitOverhead(t, c, 2.5)
		c.Verify(c.Clients)
		wantGone(t, c, objects[:100])
	})
}

func TestAWriteOnceBucketIsPackedWithNoWarning(t *testing.T) {
	labtest.Simulate(t, "--pack-after 1s --grace-period 20s --in-memory", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket)
		unpacked(c, func() { put(t, c, "chunk", 100, 20e3, together) })
		var reprieved bool
		c.Await("the copies freed", func(s *report.Status) bool {
			if fixture.Warns(s, report.ErasingWriteOnce) || fixture.Warns(s, report.ConflictingWriteOnce) {
				t.Fatal(s.Problems)
			}
			reprieved = reprieved || len(s.Check.WriteOnce) == 100
			return s.CopiedBytes == 0
		})
		if !reprieved {
			t.Error("the status never named all the objects whose copies were about to go")
		}
		c.Verify(c.Clients)
	})
}

func TestAnObjectWhoseRecordIsLostOutlastsTheOthersOfItsPack(t *testing.T) {
	labtest.Simulate(t, racing+" --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		var lost, others []load.Object
		unpacked(c, func() { lost, others = put(t, c, "lost", 1, 20e3, alone), put(t, c, "other", 80, 20e3, together) })
		awaitOverhead(t, c, 1.7)
		remove(t, c, others[:5])
		fixture.LoseRecords(t, c, "lost", true)
		bringBack := func() {
			if r := fixture.RestoreMetadata(c, "--lost-objects"); r.FromFragments != 1 || r.SetAside != 0 {
				t.Errorf("the restore reports %+v", r)
			}
			c.Verify(c.Clients)
		}
		time.Sleep(20 * time.Second) // or its write might still be under way
		bringBack()
		fixture.LoseRecords(t, c, "lost", false)
		remove(t, c, others[5:40]) // so the rest are packed again
		s := c.Await("the warning", func(s *report.Status) bool { return len(s.Check.Unreferenced) > 0 })
		if !slices.Equal(s.Check.Unreferenced, fixture.PathsOf(lost...)) {
			t.Errorf("the status names %v as lost", s.Check.Unreferenced)
		}
		bringBack()
		wantGone(t, c, others[:40])
	})
}
