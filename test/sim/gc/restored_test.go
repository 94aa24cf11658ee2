package gc_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheLogIsNoClientsData(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		const objects = 10
		for i := range objects {
			o := load.Object{Key: fmt.Sprint(i), Size: 1e4}
			c.Must(errors.Join(c.Clients[0].Put(t.Context(), o), c.Clients[0].Delete(t.Context(), o.Key)))
		}
		s := c.Await("only the log is left", func(s *report.Status) bool { return s.StoredBytes == 0 })
		if s.Sites[0].Log.Stripes == 0 || s.StripesByMissing[0] > 0 || len(s.Problems) > 0 {
			t.Errorf("the log has %+v, there are %v stripes of data, and the problems are %+v", s.Sites[0].Log, s.StripesByMissing, s.Problems)
		}
	})
}

func TestAnOrphanUndoesNoLaterDelete(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.At("b")[0], load.Object{Key: "deleted", Size: 1e4}
		fixture.LeaveOrphan(t, c, o)
		time.Sleep(10 * time.Second) // until writes go to its gateway's site again
		c.Eventually("the second attempt", func() error { return client.Put(ctx, o) })
		c.Must(client.Delete(ctx, o.Key))
		c.Await("the orphan is in quarantine", func(s *report.Status) bool { return s.Sites[0].Unreferenced.Stripes > 0 })
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--lost-objects")
		if err := fixture.SettledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

func TestADeleteThatCannotBeRecordedIsNotMade(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "scene", Size: 1e6}
		c.Must(client.Put(ctx, o))
		nodes := slices.Concat(c.Nodes("c"), c.Nodes("d"))
		c.Lab("kill", nodes...)
		time.Sleep(5 * time.Second)
		if err := client.Delete(ctx, o.Key); load.StatusOf(err) != http.StatusServiceUnavailable {
			t.Errorf("with the nodes of two sites down, a delete got %v", err)
		}
		c.Lab("start", c.Nodes("c")...)
		c.Eventually("the object is still there", func() error { return client.Get(ctx, o) })
		c.Eventually("a delete with one site down", func() error { return client.Delete(ctx, o.Key) })
	})
}

// Two PUTs overlap. The one that is replaced comes through a gateway whose clock is ahead.
func TestARestoreKeepsTheLaterOfTwoWritesWithTheEarlierDate(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --abandon-after 15s --audit-every 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, first, last := t.Context(), load.Object{Key: "scene", Seed: 1, Size: 100e3}, load.Object{Key: "scene", Seed: 2, Size: 100e3}
		c.Must(c.Sim.Skew(4*time.Second, "a-gateway1"))
		c.Must(c.Sim.Skew(-4*time.Second, "b-gateway1"))
		time.Sleep(20 * time.Second)
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], last, nil)
		c.Must(c.At("a")[0].Put(ctx, first))
		c.Must(finish())
		time.Sleep(30 * time.Second) // the first version is freed
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--lost-objects")
		if err := fixture.SettledRead(t, c, c.Clients[0], last); err != nil {
			t.Errorf("the acknowledged object gives %v", err)
		}
	})
}

// A key is deleted while a PUT of it is under way, by a gateway whose clock is ahead.
func TestARestoreKeepsAPutThatFollowedADeleteWithALaterDate(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "scene", Size: 100e3}
		c.Must(c.Sim.Skew(4*time.Second, "a-gateway1"))
		time.Sleep(20 * time.Second)
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], o, nil)
		c.Must(c.At("a")[0].Delete(ctx, o.Key))
		c.Must(finish())
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--lost-objects")
		if err := fixture.SettledRead(t, c, c.Clients[1], o); err != nil {
			t.Errorf("the acknowledged object gives %v", err)
		}
	})
}

func TestARestoreLeavesDeletedWhatOneNodeHasNotFreed(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "deleted", Size: 3000}
		c.Must(c.Sim.Skew(4*time.Second, "a-gateway1"))
		time.Sleep(20 * time.Second)
		c.Must(errors.Join(c.At("a")[0].Put(ctx, o), c.At("b")[0].Delete(ctx, o.Key)))
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, p code.Position) bool {
			return !id.Reserved() && p > 0
		})
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--lost-objects")
		if err := fixture.SettledRead(t, c, c.Clients[1], o); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

func TestAnOrphanDoesNotFollowALaterWriteInAQuietGroup(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 1h --audit-every 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "deleted", Size: 1e4}
		time.Sleep(10 * time.Second)
		fixture.LeaveOrphan(t, c, o)
		time.Sleep(10 * time.Second)
		c.Eventually("the second attempt", func() error { return c.At("b")[0].Put(ctx, o) })
		both := c.Await("both are stored", func(s *report.Status) bool { return s.StripesByMissing[0] >= 2 }).StoredBytes
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.WithCatalog(ctx, func(all *catalog.Catalog) error { return all.Delete(ctx, labtest.Bucket, o.Key, catalog.Condition{}) }))
		c.Await("one is freed", func(s *report.Status) bool { return s.StoredBytes <= both*3/5 })
		time.Sleep(10 * time.Second)
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--lost-objects")
		if err := fixture.SettledRead(t, c, c.Clients[1], o); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the key gives %v", err)
		}
	})
}

// One of three sites has freed nothing for long, and has both a deleted object and the verdict on it. Another is silent.
func TestARestoreLeavesDeletedWhatOneSiteHasNotFreed(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --sites 3 --reclaim-after 5s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
		fixture.PutSmall(t, c, "kept", 3)
		c.Must(client.Put(ctx, o))
		c.Must(client.Delete(ctx, o.Key))
		c.Lab("kill", labtest.Names(c.Processes("healer", "c"))...)
		time.Sleep(time.Minute)
		c.Lab("kill", c.Nodes("b")...)
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c)
		c.Lab("start", c.Nodes("b")...)
		fixture.AwaitWrites(t, c)
		fixture.RestoreMetadata(c, "--lost-objects")
		if err := fixture.SettledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

// One node of each site loses a segment without knowing it. Left so, it would dwindle.
func TestTheAuditFindsAMissingCopyOfASegment(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.At("b")[0].Delete(t.Context(), "absent"))
		var segment stripe.ID
		copies, spoilt := 0, make(map[topology.SiteID]bool)
		count := func(spoil bool) {
			copies = 0
			fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) (frees bool) {
				segment = cmp.Or(segment, id)
				if id == segment {
					copies++
					frees, spoilt[site] = spoil && !spoilt[site], true
				}
				return frees
			})
		}
		count(true)
		whole := copies
		if count(false); copies != whole-len(spoilt) || len(spoilt) < 3 {
			t.Fatalf("%d copies of %d are left in %d sites", copies, whole, len(spoilt))
		}
		time.Sleep(30 * time.Second)
		if count(false); copies != whole {
			t.Errorf("there are %d copies of %d", copies, whole)
		}
	})
}

func TestALostObjectComesBackWithItsChecksum(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		checksumOf := func(r load.Request, algorithm string) string {
			answer, err := client.Do(ctx, r)
			c.Must(err)
			defer answer.Body.Close()
			return answer.Header.Get("X-Amz-Checksum-" + algorithm)
		}
		sizes, told := map[string]int64{"CRC32": 0, "SHA256": 1e3, "CRC64NVME": 20e6}, make(map[string]string)
		for algorithm, size := range sizes {
			o, h := load.Object{Key: algorithm, Size: size}, http.Header{"X-Amz-Checksum-Algorithm": {algorithm}}
			told[algorithm] = checksumOf(load.Request{Method: http.MethodPut, Key: o.Key, Header: h, Body: o.Reader(0, size), Size: size}, algorithm)
		}
		fixture.LoseRecords(t, c, labtest.Bucket, false)
		fixture.RestoreMetadata(c, "--lost-objects")
		for algorithm, want := range told {
			c.Must(fixture.SettledRead(t, c, client, load.Object{Key: algorithm, Size: sizes[algorithm]}))
			head := load.Request{Method: http.MethodHead, Key: algorithm, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}}
			if got := checksumOf(head, algorithm); got != want || want == "" {
				t.Errorf("the %s was %q, and is %q", algorithm, want, got)
			}
		}
	})
}

// Each time that a healer has freed what the log of releases named, the log names more.
func TestSteadyOverwritesHideNoOrphan(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 5s --rtt 100ms", func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.At("b")[0].Put(t.Context(), load.Object{Key: "orphan/", Size: 1e4}))
		ctx, stop := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		writers.Go(func() { // on a timer and not in turn, so that no slow answer leaves a gap
			for i := 0; pace.Sleep(ctx, 100*time.Millisecond) == nil; i++ {
				writers.Go(func() { _ = c.At("b")[0].Put(ctx, load.Object{Key: fmt.Sprint(i % 20), Size: 100}) }) // the last are broken off
			}
		})
		time.Sleep(5 * time.Second)
		fixture.LoseRecords(t, c, "orphan/", true)
		lost, found := time.Now(), false
		for time.Since(lost) < 30*time.Second {
			found = found || c.Status().Sites[1].Unreferenced.Stripes > 0
			time.Sleep(time.Second)
		}
		if !found {
			t.Error("after 30 s the orphan has not been found")
		}
	})
}

// The volume's other nodes have freed all that it had, so the restore takes it for one node's invention.
func TestWhatOneNodeKeptOfAVolumeThatARestoreLeftOutIsErased(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --abandon-after 4s --audit-every 1m --grace-period 20s", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "deleted", Size: 2e6}
		c.Must(c.Clients[0].Put(t.Context(), o))
		c.Stored = []load.Object{o}
		dead := fixture.StoredStripes(t, c)[0]
		c.Stored = nil
		_, file := fixture.Stolen(c, "admin")
		late := file.Node(c.Map().Volumes[dead.Volume].Nodes[0])
		c.Lab("kill", late.Name)
		c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		time.Sleep(4 * time.Second)
		fixture.EraseMembers(c, "map")
		c.Lab("start", late.Name)
		fixture.RestoreMetadata(c)
		quarantined := func(n int64) func(*report.Status) bool {
			return func(s *report.Status) bool { return s.Sites[late.Site].Unreferenced.Stripes == n }
		}
		if c.Map().Volumes[dead.Volume] != nil {
			t.Fatal("the restore has kept the volume")
		}
		c.Await("its fragment is in quarantine", quarantined(1))
		found := time.Now()
		if s := c.Await("it is erased", quarantined(0)); len(s.Problems) > 0 || time.Since(found) < 15*time.Second {
			t.Errorf("that took %v, and the problems are %+v", time.Since(found), s.Problems)
		}
	})
}
