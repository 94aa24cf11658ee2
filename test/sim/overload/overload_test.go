package overload_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestOverloadIsRefusedAndShownAndEndsWithItsCause(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --sites 3 --disk hdd --link 0", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(200e6, load.Sizes{Large: 20e6})
		for _, site := range c.Sites {
			for _, node := range c.Nodes(site) {
				c.Sim.Disk(node).SetFactor(3)
			}
		}
		mix := func(seed uint64, times float64) load.Mix {
			return load.Mix{
				Seed: seed, Prefix: "surge", ReadRate: 150 * times, Objects: objects, Range: load.Span{Min: 4 << 10, Max: 16 << 10},
				WriteRate: 5 * times, Sizes: load.Sizes{SmallShare: 1},
			}
		}
		surge := c.Clients.Start(t.Context(), mix(1, 16))
		time.Sleep(8 * time.Second)
		s := c.Status()
		if !slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.Overloaded }) ||
			monitor.Judge(s).Headline != "Overloaded" {
			t.Errorf("the status says %q, with %+v", monitor.Judge(s).Headline, s.Problems)
		}
		record := surge.Stop()
		admitted := record.Where(func(s load.Sample) bool { return !load.Shed(s.Err) })
		c.Must(admitted.Err())
		reads := admitted.Only(load.Read).Summary()
		t.Logf("%d of %d were admitted: %+v", len(admitted), len(record), reads)
		if reads.PerSecond < 300 || reads.P99 > 1000 || 2*len(admitted) > len(record) {
			t.Error("too few or too many were admitted")
		}
		c.Must(c.Clients.SendFor(t.Context(), 5*time.Second, mix(2, 1)).Err())
		c.Await("no problem", func(s *report.Status) bool { return len(s.Problems) == 0 })
	})
}

func TestReadsThatAreLetInDuringASurgeOnFewHotDisksAreQuick(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --sites 3 --disk hdd --link 0", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(200e6, load.Sizes{Large: 20e6})
		for _, site := range c.Sites {
			for _, node := range c.Nodes(site) {
				c.Sim.Disk(node).SetFactor(3)
			}
		}
		surge := c.Clients.Start(t.Context(), load.Mix{
			Seed: 1, Prefix: "surge", ReadRate: 150 * 16, Objects: objects, Range: load.Span{Min: 4 << 10, Max: 16 << 10},
			WriteRate: 5 * 16, Sizes: load.Sizes{SmallShare: 1},
		})
		time.Sleep(8 * time.Second)
		admitted := surge.Stop().Where(func(s load.Sample) bool { return !load.Shed(s.Err) })
		c.Must(admitted.Err())
		if reads := admitted.Only(load.Read).Summary(); reads.PerSecond < 300 || reads.P99 > 1000 {
			t.Errorf("%.0f reads a second were served, with a p99 of %.0f ms; want 300, within a second", reads.PerSecond, reads.P99)
		}
	})
}

func TestWritesThatAreLetInDuringAFloodAreQuickOrRefused(t *testing.T) {
	floodWithWrites(t, 200, 20*time.Second, 6*time.Second)
}

func TestTheFirstWritesOfAFloodAreQuickOrRefused(t *testing.T) {
	floodWithWrites(t, 200, 8*time.Second, 6*time.Second)
}

// This is four times what the disks can store even when the writes share their syncs. Nearly all that are stored are among the first.
func TestALargerFloodIsHeldBackAtTheGateways(t *testing.T) {
	floodWithWrites(t, 600, 8*time.Second, 7*time.Second)
}

// floodWithWrites sends more than the disks can store, from an idle cluster, and judges the wait of all the writes.
func floodWithWrites(t *testing.T, rate float64, length, p99 time.Duration) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --sites 3 --disk hdd --link 0", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, load.Sizes{Large: 1e6})
		for _, node := range c.Nodes("") {
			c.Sim.Disk(node).SetFactor(3)
		}
		mix := func(seed uint64, rate float64) load.Mix {
			return load.Mix{Seed: seed, Prefix: "flood", WriteRate: rate, Sizes: load.Sizes{Large: 300e3, SmallShare: 0.5}}
		}
		flood := c.Clients.Start(t.Context(), mix(1, rate))
		time.Sleep(length)
		record := flood.Stop()
		admitted := record.Where(func(s load.Sample) bool { return !load.Shed(s.Err) })
		c.Must(admitted.Err())
		writes := admitted.Summary()
		t.Logf("%d of %d were admitted: %+v", len(admitted), len(record), writes)
		if writes.PerSecond < 56 || writes.P99 > float64(p99.Milliseconds()) {
			t.Error("too few were stored, or they were slow")
		}
		for i, s := range record.Where(func(s load.Sample) bool { return load.Shed(s.Err) }) {
			if i%10 == 0 && load.StatusOf(c.Clients[0].Get(t.Context(), s.Object)) != 404 {
				t.Fatalf("%s was refused, and is there", s.Object.Key)
			}
		}
		c.Must(c.Clients.SendFor(t.Context(), 5*time.Second, mix(2, 4)).Err())
	})
}

func TestAWriteOnceObjectIsReadWithoutAQuorum(t *testing.T) {
	const trip = 100 * time.Millisecond
	labtest.Simulate(t, fixture.IdlesCheaply+" --rtt 100ms", func(t *testing.T, c *labtest.Cluster) {
		ctx, small, large := t.Context(), c.Fill(1, load.Sizes{SmallShare: 1})[0], c.Fill(1, load.Sizes{Large: 4e6})[0]
		// trips gives the round trips of the slowest site, once connections are open.
		trips := func(o load.Object) (most float64) {
			for _, client := range c.Clients {
				var start time.Time
				for range 3 {
					start = time.Now()
					_, err := client.GetRange(ctx, o, 0, 1000)
					c.Must(err)
				}
				most = max(most, float64(time.Since(start))/float64(trip))
			}
			return most
		}
		fixture.AtMost(t, "round trips for a read in an ordinary bucket", max(trips(small), trips(large)), 1.1)
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		near, far := trips(small), trips(large)
		if t.Logf("after: %.2f and %.2f", near, far); near > 0.1 || far > 1.1 {
			t.Error("a read waited for the catalog")
		}

		for i, writer := range c.Clients {
			o := c.Fresh(1, load.Sizes{SmallShare: 1})[0]
			c.Must(writer.Put(ctx, o))
			c.Must(c.Clients[(i+1)%len(c.Clients)].Get(ctx, o))
		}

		c.Lab("cut", "d")
		time.Sleep(5 * time.Second)
		if err := c.At("d")[0].Get(ctx, small); load.StatusOf(err) != 503 {
			t.Errorf("a site that cannot hear of revoked keys gave %v", err)
		}
	})
}

// Each fault holds many requests up for seconds, far beyond a gateway's least limit, and none is overload.
func TestAStallIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	leader := func(c *labtest.Cluster) string { return c.Sim.Etcd("catalog1").Leader() }
	leadersSite := func(c *labtest.Cluster) string { return c.Sites[c.Sim.Topology().Process(leader(c)).Site] }
	const cutLeader = "the leader's site is cut off"
	for name, fault := range map[string]func(*labtest.Cluster){
		"the catalog's leader is killed": func(c *labtest.Cluster) { c.Lab("kill", leader(c)) },
		"the catalog's leader is paused": func(c *labtest.Cluster) { c.Lab("pause", leader(c)) },
		"a site is cut off":              func(c *labtest.Cluster) { c.Lab("cut", "d") },
		cutLeader:                        func(c *labtest.Cluster) { c.Lab("cut", leadersSite(c)) },
		"a node is paused":               func(c *labtest.Cluster) { c.Lab("pause", c.Nodes("a")[0]) },
		"500 writes come at once, again and again": func(c *labtest.Cluster) {
			c.Must(c.At("a").PutAll(context.Background(), c.Fresh(30e6, load.Sizes{SmallShare: 1}), load.Batch{Workers: 500}).Err())
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.IdlesCheaply+" --disk hdd", func(t *testing.T, c *labtest.Cluster) {
				site := "a"
				if name == cutLeader && leadersSite(c) == site { // a site that is cut off must refuse everything
					site = "b"
				}
				traffic := c.At(site).Start(t.Context(), load.Mix{
					Seed: 1, Prefix: "usual", ReadRate: 250, Objects: c.Fill(100e6, load.Sizes{Large: 4e6, SmallShare: 0.5}),
					Range: load.Span{Min: 4 << 10, Max: 64 << 10}, WriteRate: 50, Sizes: load.Sizes{SmallShare: 1},
				})
				time.Sleep(2 * time.Second)
				fault(c)
				time.Sleep(10 * time.Second)
				record := traffic.Stop()
				t.Logf("%+v", record.Summary())
				c.Must(record.Where(func(s load.Sample) bool { return load.Shed(s.Err) }).Err())
			})
		})
	}
}

// Three sites' disks are slow, so PUTs are given up when the others have them already. Then the catalog is lost.
func TestARestoreBringsBackNoPutThatWasToldToSlowDown(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --disk hdd --in-memory", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		fixture.PutSmall(t, c, "before", 1)
		c.Run("backup", backup)
		slow := func(factor float64) {
			for _, node := range slices.Concat(c.Nodes("b"), c.Nodes("c"), c.Nodes("d")) { // writes would go round one site
				c.Sim.Disk(node).SetFactor(factor)
			}
		}
		late := make(chan load.Object, 600)
		for round := 0; len(late) == 0; round++ { // about one flood in ten brings none
			if round == 6 {
				t.Fatal("none was given up at the disks")
			}
			slow(40)
			var puts sync.WaitGroup
			for i := range cap(late) {
				puts.Go(func() {
					o, began := load.Object{Key: fmt.Sprint(round, "/", i), Size: 100e3}, time.Now()
					if load.Shed(client.Put(ctx, o)) && time.Since(began) > 3*time.Second {
						late <- o
					}
				})
				time.Sleep(25 * time.Millisecond)
			}
			puts.Wait()
			slow(1)
			time.Sleep(20 * time.Second)
		}
		close(late)
		t.Logf("%d were given up late", len(late))
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		for o := range late {
			if err := fixture.SettledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
				t.Fatalf("%s was refused, and a read gives %v", o.Key, err)
			}
		}
	})
}
