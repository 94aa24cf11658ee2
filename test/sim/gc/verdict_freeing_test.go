package gc_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/node"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// mostVerdicts is the stripes of the site that has most.
func mostVerdicts(s *report.Status) (most int64) {
	for _, site := range s.Sites {
		most = max(most, site.Verdicts.Stripes)
	}
	return most
}

// freeVerdictsBefore is an audit that stops just there.
func freeVerdictsBefore(t *testing.T, c *labtest.Cluster, horizon time.Time) {
	fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return fixture.VerdictBefore(id, horizon) })
}

func TestVerdictsAreNoClientsDataAndAreFreed(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		const objects = 10
		for i := range objects {
			o := load.Object{Key: fmt.Sprint(i), Size: 1e4}
			c.Must(errors.Join(c.Clients[0].Put(t.Context(), o), c.Clients[0].Delete(t.Context(), o.Key)))
		}
		s := c.Await("only verdicts are left", func(s *report.Status) bool { return s.StoredBytes == 0 })
		if n := mostVerdicts(s); n < 2*objects || s.StripesByMissing[0] > 0 {
			t.Errorf("there are %d stripes of verdicts, and %v of data", n, s.StripesByMissing)
		}
		now := time.Now()
		c.Await("none of those verdicts", func(s *report.Status) bool {
			if len(s.Problems) > 0 {
				t.Fatalf("they raise %+v", s.Problems)
			}
			return !fixture.KeepsVerdictsBefore(t, c, now, 4)
		})
	})
}

// A restore could take an orphan for the key's object, but for the verdict on the delete that came after it.
func TestAVerdictOutlastsAnOlderOrphan(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.At("b")[0], load.Object{Key: "deleted", Size: 1e4}
		fixture.LeaveOrphan(t, c, o)
		time.Sleep(10 * time.Second) // until writes go to its gateway's site again
		c.Eventually("the second attempt", func() error { return client.Put(ctx, o) })
		c.Must(client.Delete(ctx, o.Key))
		deleted := time.Now()
		// The bucket's verdicts count too, so the status could not tell.
		ofTheKey := func() map[topology.SiteID]map[stripe.ID]bool {
			all := map[topology.SiteID]map[stripe.ID]bool{0: {}, 1: {}, 2: {}, 3: {}}
			fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) bool {
				if fixture.VerdictBefore(id, deleted) && !fixture.VerdictBefore(id, deleted.Add(-time.Second)) {
					all[site][id] = true
				}
				return false
			})
			return all
		}
		before := ofTheKey()
		s := c.Await("the orphan is in quarantine", func(s *report.Status) bool { return s.Sites[0].Unreferenced.Stripes > 0 })
		for ; s.StoredBytes > 0; s = c.Status() {
			for site, now := range ofTheKey() {
				if s.Sites[site].Unreferenced.Stripes > 0 && len(now) < max(2, len(before[site])) {
					t.Fatalf("site %s has the orphan, and %d verdicts", s.Sites[site].Name, len(now))
				}
			}
			time.Sleep(2 * time.Second)
		}
		c.Await("none of those verdicts", func(*report.Status) bool { return !fixture.KeepsVerdictsBefore(t, c, deleted, 4) })
	})
}

func TestVerdictsStayBoundedUnderSteadyLoad(t *testing.T) {
	t.Parallel()
	// One verdict a second. Garbage holds them for its grace period of a minute, and all else for about as long again.
	const seconds, most = 300, 150
	for name, disturb := range map[string]func(*testing.T, *labtest.Cluster, int){
		"with orphans": func(t *testing.T, c *labtest.Cluster, round int) {
			fixture.LeaveOrphan(t, c, load.Object{Key: fmt.Sprint("orphan", round), Size: 1e4})
		},
		"with write-once garbage": func(t *testing.T, c *labtest.Cluster, round int) {
			if round == 0 {
				c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			}
			o := load.Object{Key: fmt.Sprint("contested", round), Size: 1e4}
			finish := fixture.BeginHeldPut(t.Context(), c.Clients[0], o, nil)
			c.Must(c.Clients[1].Put(t.Context(), o))
			if err := finish(); load.StatusOf(err) != http.StatusForbidden {
				t.Fatalf("the loser got %v", err)
			}
		},
		"while healers change": func(_ *testing.T, c *labtest.Cluster, _ int) {
			c.Lab("restart", c.Status().Sites[0].Healer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
				for i := range seconds {
					if i%30 == 0 {
						disturb(t, c, i/30)
					}
					_ = c.At("b")[0].Put(t.Context(), load.Object{Key: fmt.Sprint(i), Size: 100}) // the catalog may be starting
					time.Sleep(time.Second)
				}
				if n := mostVerdicts(c.Status()); n == 0 || n > most {
					t.Errorf("after %d writes a site has %d stripes of verdicts", seconds, n)
				}
			})
		})
	}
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

// Two PUTs overlap. The verdict on the one that was replaced has the later date, as when it was stored late or its
// gateway's clock is a little ahead. So it is freed last, and the group is lost when only that one is left.
func TestARestoreKeepsAWriteWhoseVerdictWasFreedBeforeAnEarlierOne(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --abandon-after 15s --audit-every 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, first, last := t.Context(), load.Object{Key: "scene", Seed: 1, Size: 100e3}, load.Object{Key: "scene", Seed: 2, Size: 100e3}
		c.Must(c.Sim.Skew(4*time.Second, "a-gateway1"))
		c.Must(c.Sim.Skew(-4*time.Second, "b-gateway1"))
		time.Sleep(20 * time.Second)
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], last, nil)
		c.Must(c.At("a")[0].Put(ctx, first))
		c.Must(finish())
		between := time.Now()
		time.Sleep(30 * time.Second) // the first version is freed
		freeVerdictsBefore(t, c, between)
		c.Await("one verdict, and one version", func(s *report.Status) bool { return mostVerdicts(s) == 1 && s.StripesByMissing[0] == 1 })
		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, "--no-backup")
		if err := fixture.SettledRead(t, c, c.Clients[0], last); err != nil {
			t.Errorf("the acknowledged object gives %v", err)
		}
	})
}

// A key is deleted while a PUT of it is under way, by a gateway whose clock is ahead. The audit frees verdicts by their
// dates, and here it stops between the two. The test frees the earlier one itself, since that takes a rare chance.
func TestARestoreKeepsAPutWhoseVerdictWasFreedBeforeAnEarlierDeletes(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "scene", Size: 100e3}
		c.Must(c.Sim.Skew(4*time.Second, "a-gateway1"))
		time.Sleep(20 * time.Second)
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], o, nil)
		c.Must(c.At("a")[0].Delete(ctx, o.Key))
		c.Must(finish())
		freeVerdictsBefore(t, c, time.Now().Add(time.Second))
		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, "--no-backup")
		if err := fixture.SettledRead(t, c, c.Clients[1], o); err != nil {
			t.Errorf("the acknowledged object gives %v", err)
		}
	})
}

// The other way round: the commit's verdict outlasts that of the delete, and one node has missed the freeing of the object.
func TestARestoreLeavesDeletedWhatOnlyAnEarlierVerdictSpeaksFor(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "deleted", Size: 3000}
		c.Must(c.Sim.Skew(4*time.Second, "a-gateway1"))
		time.Sleep(20 * time.Second)
		c.Must(errors.Join(c.At("a")[0].Put(ctx, o), c.At("b")[0].Delete(ctx, o.Key)))
		horizon := time.Now().Add(time.Second)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, p code.Position) bool {
			return fixture.VerdictBefore(id, horizon) || !id.Reserved() && p > 0
		})
		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, "--no-backup")
		if err := fixture.SettledRead(t, c, c.Clients[1], o); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

// The group has no verdict from before an orphan. Its key is then written, and deleted with no verdict, as by a gateway that died.
func TestAnOrphanDoesNotFollowALaterWriteInAQuietGroup(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 1h --audit-every 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "deleted", Size: 1e4}
		freeVerdictsBefore(t, c, time.Now())
		time.Sleep(10 * time.Second)
		fixture.LeaveOrphan(t, c, o)
		time.Sleep(10 * time.Second)
		c.Eventually("the second attempt", func() error { return c.At("b")[0].Put(ctx, o) })
		both := c.Await("both are stored", func(s *report.Status) bool { return s.StripesByMissing[0] >= 2 }).StoredBytes
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.WithCatalog(func(all *catalog.Catalog) error { return all.Delete(ctx, labtest.Bucket, o.Key, catalog.Condition{}) }))
		c.Await("one is freed", func(s *report.Status) bool { return s.StoredBytes <= both*3/5 })
		time.Sleep(10 * time.Second)
		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, "--no-backup")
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
		deleted := time.Now()
		c.Lab("kill", labtest.Names(c.Processes("healer", "c"))...)
		time.Sleep(time.Minute)
		c.Await("two sites have none of its verdicts", func(*report.Status) bool { return !fixture.KeepsVerdictsBefore(t, c, deleted, 2) })
		c.Lab("kill", c.Nodes("b")...)
		fixture.LoseBackups(c, c.Processes("gateway", "")...)
		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Lab("start", c.Nodes("b")...)
		if err := fixture.SettledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

// One node of each site loses a verdict without knowing it. Left so, it would dwindle: repair skips a verdict that a sound node lacks.
func TestTheAuditFindsAMissingCopyOfAVerdict(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		fixture.LeaveOrphan(t, c, load.Object{Key: "holds verdicts back", Size: 1e4})
		time.Sleep(20 * time.Second)
		began := time.Now()
		c.Eventually("a delete", func() error { return c.At("b")[0].Delete(t.Context(), "absent") })
		ended := time.Now()
		copies, spoilt := 0, make(map[topology.SiteID]bool)
		count := func(spoil bool) {
			copies = 0
			fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) (frees bool) {
				if fixture.VerdictBefore(id, ended) && !fixture.VerdictBefore(id, began.Add(-time.Millisecond)) {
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

// No verdict has these objects' checksums any more, just as none has that of a PUT whose gateway died.
func TestARestoreGivesAnObjectItsChecksumWithoutAVerdict(t *testing.T) {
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
		freeVerdictsBefore(t, c, time.Now())
		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, "--no-backup")
		for algorithm, want := range told {
			c.Must(fixture.SettledRead(t, c, client, load.Object{Key: algorithm, Size: sizes[algorithm]}))
			head := load.Request{Method: http.MethodHead, Key: algorithm, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}}
			if got := checksumOf(head, algorithm); got != want || want == "" {
				t.Errorf("the %s was %q, and is %q", algorithm, want, got)
			}
		}
	})
}

// manyVerdicts has a node count each of its verdicts as very many, and fail to list its slots when told to.
type manyVerdicts struct {
	node.Inventory
	unlisted *atomic.Bool
}

func (m manyVerdicts) ListArrivals(slot volume.Slot, after stripe.ID, limit int) ([]stripe.Entry, []uint64, error) {
	if m.unlisted.Load() {
		return nil, nil, errors.New("it cannot be listed")
	}
	return m.Inventory.ListArrivals(slot, after, limit)
}

func (m manyVerdicts) Slots() []store.SlotUsage {
	slots := m.Inventory.Slots()
	for i := range slots {
		slots[i] = m.Slot(slots[i].Slot)
	}
	return slots
}

func (m manyVerdicts) Slot(slot volume.Slot) store.SlotUsage {
	s := m.Inventory.Slot(slot)
	more := s.Verdicts * 100_000
	s.Fragments, s.Verdicts = s.Fragments+more, s.Verdicts+more
	return s
}

// Verdicts wait for the audit, which here can list nothing for a while.
func TestTheStatusSaysWhenVerdictsPileUp(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 10s", func(t *testing.T, c *labtest.Cluster) {
		var unlisted atomic.Bool
		for _, name := range c.Nodes("a") {
			c.Sim.Misstate(name, func(own node.Inventory) node.Inventory { return manyVerdicts{own, &unlisted} })
		}
		c.Lab("restart", c.Nodes("a")...)
		c.Healed()
		fixture.PutSmall(t, c, "scene", 1)
		unlisted.Store(true)
		if s := c.Status(); mostVerdicts(s) < 100_000 || fixture.Warns(s, "verdicts-pile-up") {
			t.Fatalf("%d stripes of new verdicts raise %+v", mostVerdicts(s), s.Problems)
		}
		fixture.AwaitProblem(t, c, "verdicts-pile-up", "a")
		unlisted.Store(false)
		c.Await("the warning ends", func(s *report.Status) bool { return !fixture.Warns(s, "verdicts-pile-up") })
	})
}

// Each time that a healer has freed what the log of releases named, the log names more.
func TestSteadyOverwritesHoldBackNoVerdictAndHideNoOrphan(t *testing.T) {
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
		if kept := fixture.KeepsVerdictsBefore(t, c, lost, 4); kept || !found {
			t.Errorf("after 30 s the earlier verdicts are kept: %t; the orphan was found: %t", kept, found)
		}
	})
}
