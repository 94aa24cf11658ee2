package gc_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const day = 24 * time.Hour

func holds(stripes int64, stopped bool) func(*report.Status) bool {
	return fixture.EverySite(func(s report.Site) bool {
		return s.Unreferenced.Stripes == stripes && s.Unreferenced.Stopped == stopped
	})
}

func TestAGracePeriodOutlastsLeadersAndClocks(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 60s", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 5)
		fixture.PutEach(t, c, "lost/", 10)
		fixture.LoseRecords(t, c, "lost/", false)
		lostAt := time.Now()
		c.Await("the lost objects are held", holds(10, false))

		// No leader lasts for the grace period, and then even most clocks are wrong.
		c.Must(c.Sim.Skew(30*day, "a", "b", "c"))
		for erased := false; !erased; {
			c.Lab("restart", labtest.Names(c.Processes("healer", ""))...)
			time.Sleep(25 * time.Second)
			erased = !holds(10, false)(c.Healed())
			if took := time.Since(lostAt); erased && took < time.Minute || took > 3*time.Minute {
				t.Fatalf("after %v, erasing has begun: %v", took, erased)
			}
		}
		c.Await("they are erased", fixture.Has(5))
		c.Verify(c.Clients)
	})
}

// The records go, and nothing is left that the fence could see.
func TestAFewLostObjectsAreNamedAndBroughtBack(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 10m", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 5)
		lost := fixture.PutSmall(t, c, "lost", 100)
		large, parts := load.Object{Key: "lost/large", Size: 9e6}, load.Object{Key: "lost/parts", Size: 6e6}
		u, err := c.Clients[0].StartUpload(t.Context(), parts)
		c.Must(err)
		c.Must(errors.Join(c.Clients[0].Put(t.Context(), large), u.SendParts(t.Context(), 5<<20), u.Complete(t.Context())))
		c.Stored, lost = append(c.Stored, large, parts), append(lost, large, parts)
		fixture.LoseRecords(t, c, "lost/", true)
		s := c.Await("they are named", func(s *report.Status) bool { return slices.Equal(s.Check.Unreferenced, fixture.PathsOf(lost...)) })
		if !fixture.Warns(s, report.UnreferencedObjects) {
			t.Fatalf("the problems are %+v", s.Problems)
		}
		fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		c.Await("no warning is left", func(s *report.Status) bool { return s.Healthy && len(s.Problems) == 0 })
		c.Verify(c.Clients)

		fixture.PutEach(t, c, "unwanted/", 1)
		fixture.LoseRecords(t, c, "unwanted/", false)
		fixture.AwaitProblem(t, c, report.UnreferencedObjects, "")
		c.Await("every site has found it", holds(1, false))
		c.Run("reclaim", "resume")
		c.Await("the warning is dismissed", func(s *report.Status) bool { return len(s.Problems) == 0 && holds(1, false)(s) })
	})
}

// The catalog has lost some objects, and a healer's certificate then says that they are dead, or that their slots have moved.
func TestAHealerNeitherErasesNorHidesLostObjects(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ references, rotate bool }{
		"tombstones": {}, "tombstones with no references": {references: true}, "a swap": {references: true, rotate: true},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.Eager+" --grace-period 10m", func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "lost/", 5)
				refs := fixture.StoredStripes(t, c)
				fixture.LoseRecords(t, c, "lost/", story.references)
				thief := fixture.DialAs(c, "a-healer1", 1)
				defer thief.Close()
				for _, ref := range refs {
					_, err := catalog.New([]*clientv3.Client{thief}).Settle(t.Context(), []stripe.ID{ref.ID}, time.Time{})
					c.Must(err)
				}
				for _, v := range c.Map().Volumes {
					if story.rotate {
						fixture.ForgeRotation(t, c, v)
					}
				}
				time.Sleep(20 * time.Second)
				for _, ref := range refs {
					if v := c.Map().Volumes[ref.Volume]; fixture.FragmentsOf(t, c, ref, v) < len(v.Nodes) {
						t.Fatalf("%d of a lost object's %d fragments are left", fixture.FragmentsOf(t, c, ref, v), len(v.Nodes))
					}
				}
				c.Await("they are named", func(s *report.Status) bool {
					return fixture.Warns(s, report.UnreferencedObjects) && slices.Equal(s.Check.Unreferenced, fixture.PathsOf(c.Stored...))
				})
				if r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1"); r.FromFragments+r.SetAside != len(refs) {
					t.Errorf("restored %+v", r)
				}
			})
		})
	}
}

func TestFailedWritesAreNotTakenForLostObjects(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 10m --abandon-after 30s", func(t *testing.T, c *labtest.Cluster) {
		members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog1-") })
		refused := fixture.PutSlowly(t, c.Clients[0], load.Object{Key: "refused", Size: 1e6})
		time.Sleep(time.Second)
		c.Lab("kill", members...)
		if refused() == nil {
			t.Fatal("a write succeeded without the catalog")
		}
		time.Sleep(10 * time.Second)
		c.Lab("start", members...)

		brokenOff := fixture.PutSlowly(t, c.At("b")[0], load.Object{Key: "broken off", Size: 17 << 20})
		time.Sleep(5 * time.Second)
		c.Lab("kill", "b-gateway1")
		brokenOff()
		c.Lab("start", "b-gateway1")
		c.Await("only its first stripe is held", holds(1, false))
		time.Sleep(time.Minute)
		if s := c.Status(); len(s.Problems) > 0 || !holds(1, false)(s) {
			t.Errorf("%+v, with %+v", s.Problems, s.Sites[0].Unreferenced)
		}
	})
}

// A gateway releases the stripes of a commit that went unanswered, although it may have applied.
func TestAReleaseOfLiveStripesErasesNothing(t *testing.T) {
	labtest.Simulate(t, fixture.Eager, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 5)
		etcd := fixture.DialAs(c, "admin", 1)
		defer etcd.Close()
		c.Must(catalog.New([]*clientv3.Client{etcd}).Release(t.Context(), fixture.StoredStripes(t, c)))
		time.Sleep(20 * time.Second)
		c.Verify(c.Clients)
	})
}

func TestAnUnusualAmountStopsTheErasing(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 10s", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "wanted/", 140)
		doubtful := fixture.PutEach(t, c, "doubtful/", 10)
		fixture.LoseRecords(t, c, "wanted/", true)
		fixture.LoseRecords(t, c, "doubtful/", false)
		c.Must(c.Clients.DeleteAll(t.Context(), doubtful, labtest.Batch).Err()) // which leaves what a delete does that was not logged
		c.Await("erasing has stopped", holds(150, true))
		c.Lab("restart", labtest.Names(c.Processes("healer", ""))...)
		c.Lab("destroy", c.Nodes("b")[0]) // what is held is repaired too
		time.Sleep(30 * time.Second)
		if s := c.Await("all is still there", fixture.Has(150)); !fixture.Warns(s, "unreferenced-data") {
			t.Fatalf("the problems are %+v", s.Problems)
		}

		if r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1"); r.FromFragments != 140 || r.SetAside != 10 {
			t.Errorf("restored %+v", r)
		}
		c.Await("erasing goes on by itself", fixture.EverySite(func(s report.Site) bool { return !s.Unreferenced.Stopped }))
		c.Await("nothing is held", holds(0, false))
		c.Verify(c.Clients)

		fixture.PutEach(t, c, "unwanted/", 150)
		fixture.LoseRecords(t, c, "unwanted/", false)
		c.Await("erasing has stopped again", holds(150, true))
		c.Run("reclaim", "resume")
		c.Await("the unwanted objects are erased", fixture.Has(150))
		c.Verify(c.Clients)
	})
}

func TestDeletesAndSwapsAreNotHeld(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 1000h --reclaim-after 10s", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 150)
		doomed, away := fixture.PutEach(t, c, "doomed/", 150), c.Nodes("a")[0]
		c.Lab("kill", away)
		c.Run("drain", c.Nodes("b")[0])
		for _, o := range doomed {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		c.Await("the deleted objects are freed", func(s *report.Status) bool {
			if !fixture.EverySite(func(s report.Site) bool { return s.Unreferenced.Stripes == 0 })(s) {
				t.Fatalf("something is held: %+v", s.Sites)
			}
			return fixture.Has(150)(s)
		})
		c.Lab("start", away)
		c.Healed()
		c.Held("a")
		c.Held("b")
		c.Verify(c.Clients)
	})
}

// A delete is carried out on a slot's new node, and the move then copies the stripe there again from the old one.
// The thief has taken the place of site a's healers. It gives slots to nodes that lack them, and forges a gap, so that no site hands them over.
func TestForgedMovesHideNoLostObject(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		sites      string
		tombstones bool
	}{
		"in all sites but one": {"abc", true}, "in all sites": {"abcd", true}, "with no tombstones": {"abcd", false},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.Eager+" --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "lost/", 1)
				ref := fixture.StoredStripes(t, c)[0]
				was := c.Map().Volumes[ref.Volume]
				forged := *was
				forged.Nodes, forged.Former = slices.Clone(was.Nodes), nil
				_, file := fixture.Stolen(c, "admin")
				var moved []topology.SiteID
				for _, name := range story.sites {
					moved = append(moved, file.Site(string(name)).ID)
					site := forged.Nodes[was.Index(moved[len(moved)-1])*was.Width():][:was.Width()]
					copy(site, slices.Concat(site[1:], site[:1]))
				}
				for p, n := range was.Nodes {
					forged.Former = append(forged.Former, volume.Former{Position: code.Position(p), Node: n})
				}
				forged.Epoch, forged.Moved = was.Epoch+1, was.Epoch+1
				forged.Gaps = []volume.Gap{{Site: moved[0], Positions: was.Positions(moved[0])}}

				healers := labtest.Names(c.Processes("healer", ""))
				c.Lab("kill", healers...) // so that no audit comes between the loss and the forgery
				fixture.LoseRecords(t, c, "lost/", true)
				if story.tombstones {
					thief := fixture.DialAs(c, "a-healer1", 1)
					defer thief.Close()
					_, err := catalog.New([]*clientv3.Client{thief}).Settle(t.Context(), []stripe.ID{ref.ID}, time.Time{})
					c.Must(err)
				}
				fixture.ForgeVolume(t, c, &forged)
				c.Lab("start", slices.DeleteFunc(healers, func(name string) bool { return name[0] == 'a' })...)
				c.Await("the warning", func(s *report.Status) bool { return fixture.Warns(s, report.UnreferencedObjects) })
			})
		})
	}
}

// While a node is off, the volume's other slots move more often than it has positions.
func TestANodeThatReturnsAfterManyMovesLeavesNothingInQuarantine(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --nodes-per-site 8 --racks-per-site 8 --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		ref := fixture.StoredStripes(t, c)[0]
		away := c.Holders(ref.Volume, "a")[0]
		c.Lab("kill", away)
		c.AwaitState("dead", away)
		c.Healed()
		for range 4 {
			var drained []string
			for _, site := range c.Sites {
				drained = append(drained, c.Holders(ref.Volume, site)[0])
			}
			c.Run(append([]string{"drain"}, drained...)...)
			c.AwaitState("drained", drained...)
		}
		c.Lab("start", away)
		c.AwaitState("up", away)
		time.Sleep(10 * time.Second)
		if kept := labtest.Site(c.Status(), "a").Unreferenced; kept.Slots > 0 {
			t.Errorf("in quarantine: %+v", kept)
		}
	})
}

// While it runs on the empty mount point of its disk, it shows no slot, just as if it had dropped it.
func TestANodeThatRanWithoutItsDiskDuringManyMovesLeavesNothingInQuarantine(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --nodes-per-site 8 --racks-per-site 8 --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		ref := fixture.StoredStripes(t, c)[0]
		away := c.Holders(ref.Volume, "a")[0]
		nodes := c.Processes("node", "a")
		dir := nodes[slices.Index(labtest.Names(nodes), away)].Dir
		c.Lab("kill", away)
		c.AwaitState("dead", away)
		c.Healed()
		c.Run("drain", away) // so that it is given nothing
		c.Must(os.Rename(dir, dir+".disk"))
		c.Lab("start", away)
		for range 4 {
			drained := c.Holders(ref.Volume, "a")[0]
			c.Run("drain", drained)
			c.AwaitState("drained", drained)
		}
		c.Lab("kill", away)
		time.Sleep(2 * time.Second) // in which a simulated node closes its files
		c.Must(errors.Join(os.RemoveAll(dir), os.Rename(dir+".disk", dir)))
		c.Lab("start", away)
		time.Sleep(10 * time.Second)
		if kept := labtest.Site(c.Status(), "a").Unreferenced; kept.Slots > 0 {
			t.Errorf("in quarantine: %+v", kept)
		}
	})
}

func TestAForgedMoveErasesNoLostObjectWithFourFragmentsOfFive(t *testing.T) {
	forgeAMoveAfterALoss(t, "--fragments-per-site 5 --copies-up-to 0", 4)
}

func TestAForgedMoveErasesNoLostObjectThatLacksAFragment(t *testing.T) {
	forgeAMoveAfterALoss(t, "", 2)
}

// Each site has lost a fragment, and has yet to notice.
func forgeAMoveAfterALoss(t *testing.T, flags string, kept int) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 1000h "+flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "lost/", 1)
		ref := fixture.StoredStripes(t, c)[0]
		fixture.LoseRecords(t, c, "lost/", true)
		thief := fixture.DialAs(c, "a-healer1", 1)
		defer thief.Close()
		_, err := catalog.New([]*clientv3.Client{thief}).Settle(t.Context(), []stripe.ID{ref.ID}, time.Time{})
		c.Must(err)
		for _, site := range c.Sites {
			c.Lab("destroy", c.Holders(ref.Volume, site)[0])
			c.Lab("start", c.Holders(ref.Volume, site)[0])
		}
		time.Sleep(10 * time.Second)
		width := c.Map().Volumes[ref.Volume].Width()
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, p code.Position) bool { // which repair has put back
			return id == ref.ID && int(p)%width == 0
		})
		fixture.ForgeRotation(t, c, c.Map().Volumes[ref.Volume])
		time.Sleep(20 * time.Second)
		if left := fixture.FragmentsOf(t, c, ref, c.Map().Volumes[ref.Volume]); left < kept*len(c.Sites) {
			t.Fatalf("%d fragments are left", left)
		}
		c.Await("it is named", func(s *report.Status) bool { return slices.Equal(s.Check.Unreferenced, fixture.PathsOf(c.Stored...)) })
	})
}

func TestDeletesThatFormerHoldersMissedInManySitesDoNotLookLost(t *testing.T) {
	t.Parallel()
	t.Run("they were off", func(t *testing.T) { deleteBesideFormerHolders(t, 2, false) })
	t.Run("they are drained", func(t *testing.T) { deleteBesideFormerHolders(t, 3, true) })
}

func TestDeletesThatAllHoldersMissedInManySitesDoNotLookLost(t *testing.T) {
	deleteBesideFormerHolders(t, 3, false)
}

// In three sites some holders are replaced while objects are deleted, and the leaders that saw that are gone before the copies are.
func deleteBesideFormerHolders(t *testing.T, replaced int, drain bool) {
	labtest.Simulate(t, fixture.Eager+" --nodes-per-site 6 --racks-per-site 6 --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
		doomed := make([]load.Object, 40)
		for i := range doomed {
			doomed[i] = load.Object{Key: fmt.Sprint(i), Seed: uint64(i), Size: 100e3}
			c.Must(c.Clients[0].Put(t.Context(), doomed[i]))
		}
		c.Stored, doomed = doomed[:1], doomed[1:]
		v, healers := fixture.StoredStripes(t, c)[0].Volume, labtest.Names(c.Processes("healer", ""))
		var former []string
		for _, site := range c.Sites[:3] {
			former = append(former, c.Holders(v, site)[:replaced]...)
		}
		if drain {
			c.Run("repair", "limit", "10kB")
			c.Run(append([]string{"drain"}, former...)...)
			time.Sleep(2 * time.Second)
		} else {
			for some := range slices.Chunk(former, replaced) {
				c.Lab("kill", some...)
				c.AwaitState("dead", some...)
				c.Healed()
			}
			c.Lab("restart", healers...)
		}
		for _, o := range doomed {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		time.Sleep(15 * time.Second)
		if drain {
			c.Lab("restart", healers...)
			time.Sleep(5 * time.Second)
			c.Run("repair", "limit", "0")
		} else {
			time.Sleep(15 * time.Second)
			c.Lab("start", former...)
			if replaced == 3 { // so that no copy is dropped before the others have been polled
				c.Lab("restart", healers...)
			}
		}
		time.Sleep(40 * time.Second)
		if s := c.Status(); fixture.Warns(s, report.UnreferencedObjects) {
			t.Errorf("%+v", s.Problems)
		}
		c.Verify(c.Clients)
	})
}

// returnAfterTheLogIsTrimmed stores one object that stays, and deletes another while two of its three holders in some sites are off.
func returnAfterTheLogIsTrimmed(t *testing.T, c *labtest.Cluster, sites ...string) (deleted stripe.Ref, was *volume.Volume) {
	c.Stored = fixture.PutEach(t, c, "doomed/", 1)
	doomed, deleted := c.Stored[0], fixture.StoredStripes(t, c)[0]
	c.Stored, was = fixture.PutEach(t, c, "kept/", 1), c.Map().Volumes[deleted.Volume]
	var former []string
	for _, site := range sites {
		some := c.Holders(deleted.Volume, site)[:2]
		c.Lab("kill", some...)
		c.AwaitState("dead", some...)
		c.Healed()
		former = append(former, some...)
	}
	c.Must(c.Clients[0].Delete(t.Context(), doomed.Key))
	c.Await("it is freed", fixture.Has(1))
	c.Must(c.Sim.Skew(2*day, c.Sites...))
	c.Lab("restart", labtest.Names(c.Processes("gateway", ""))...) // which then prune at once
	etcd := fixture.DialAs(c, "admin", 1)
	defer etcd.Close()
	c.Eventually("the log is trimmed", func() error {
		named, err := catalog.New([]*clientv3.Client{etcd}).ReleasedAmong(t.Context(), []stripe.ID{deleted.ID}, time.Time{}, time.Now().Add(3*day))
		if named[deleted.ID] {
			return errors.New("it names the stripe")
		}
		return err
	})
	c.Lab("kill", labtest.Names(c.Processes("healer", ""))...) // so that no copy is dropped before the others have been polled
	c.Lab("start", former...)
	c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
	return deleted, was
}

// Nothing tells this from a lost object that the other sites have lost too.
func TestADeleteThatMostHoldersOfOneSiteMissedLongAgoWaitsQuietlyInQuarantine(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 20s", func(t *testing.T, c *labtest.Cluster) {
		deleted, was := returnAfterTheLogIsTrimmed(t, c, "b")
		returned := time.Now()
		c.Await("the former slots are dropped", func(s *report.Status) bool {
			if fixture.Warns(s, report.UnreferencedObjects) {
				t.Fatalf("%+v", s.Problems)
			}
			return s.Healthy && fixture.FragmentsOf(t, c, deleted, was) == 0 && strays(t, c, was) == 0
		})
		if took := time.Since(returned); took < 20*time.Second {
			t.Errorf("it is erased after %v", took)
		}
		c.Verify(c.Clients)
	})
}

func TestADeleteThatMostHoldersOfManySitesMissedLongAgoDoesNotLookLost(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
		returnAfterTheLogIsTrimmed(t, c, "a", "b", "c")
		time.Sleep(20 * time.Second)
		if s := c.Status(); fixture.Warns(s, report.UnreferencedObjects) {
			t.Errorf("%+v", s.Problems)
		}
	})
}

// The same holders have an object whose record is then lost. Their successors were given it, and speak for it.
func TestALostObjectIsNamedBesideDeletesThatWereMissedLongAgo(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
		returnAfterTheLogIsTrimmed(t, c, "a", "b", "c")
		fixture.PutEach(t, c, "later/", len(c.Clients)) // or a gateway would miss its last write, and fence the group
		fixture.LoseRecords(t, c, "kept/", true)
		s := c.Await("it is named", func(s *report.Status) bool { return len(s.Check.Unreferenced) > 0 })
		if !slices.Equal(s.Check.Unreferenced, []string{labtest.Bucket + "/" + c.Stored[0].Key}) {
			t.Errorf("%v are named", s.Check.Unreferenced)
		}
	})
}

// strays counts the slots that a volume had on nodes which still have them, but no longer hold them.
func strays(t *testing.T, c *labtest.Cluster, was *volume.Volume) (n int) {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	for p, node := range c.Map().Volumes[was.ID].Nodes {
		if node != was.Nodes[p] {
			state, err := operator.NodeState(t.Context(), operator.Cluster().NodeName(was.Nodes[p]))
			c.Must(err)
			if slices.ContainsFunc(state.Slots, func(u protocol.SlotUsage) bool { return u.Slot == was.Slot(code.Position(p)) }) {
				n++
			}
		}
	}
	return n
}

func TestDeletesDuringADrainOfManyNodesDoNotLookLost(t *testing.T) {
	t.Parallel()
	for name, newLeader := range map[string]bool{"one leader": false, "a new leader": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.Eager+" --nodes-per-site 6 --racks-per-site 6 --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
				doomed := make([]load.Object, 40)
				for i := range doomed {
					doomed[i] = load.Object{Key: fmt.Sprint(i), Seed: uint64(i), Size: 100e3}
					c.Must(c.Clients[0].Put(t.Context(), doomed[i]))
				}
				c.Stored = doomed[len(doomed)/2:][:1]
				v := fixture.StoredStripes(t, c)[0].Volume
				doomed = slices.DeleteFunc(slices.Clone(doomed), func(o load.Object) bool { return o.Key == c.Stored[0].Key })
				c.Run("repair", "limit", "10kB")
				c.Run(append([]string{"drain"}, c.Holders(v, "a")...)...)
				time.Sleep(2 * time.Second)
				for _, o := range doomed {
					c.Must(c.Clients[0].Delete(t.Context(), o.Key))
				}
				time.Sleep(5 * time.Second)
				if newLeader {
					fixture.ReplaceLeader(c, "a")
				}
				for i := range 30 {
					if time.Sleep(time.Second); i == 10 {
						c.Run("repair", "limit", "0")
					}
					if s := c.Status(); fixture.Warns(s, report.UnreferencedObjects) || !newLeader && labtest.Site(s, "a").Unreferenced.Stripes > 0 {
						t.Fatalf("%+v, with %+v", s.Problems, labtest.Site(s, "a").Unreferenced)
					}
				}
				if !newLeader {
					c.Await("the deleted objects are freed", fixture.Has(int64(len(c.Stored))))
				}
				c.Verify(c.Clients)
			})
		})
	}
}

func TestOneSitesClockExpiresNothingAndStopsNobody(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 1ms", func(t *testing.T, c *labtest.Cluster) {
		ctx := t.Context()
		prune := func() { // as each new leader does at once
			c.Lab("restart", labtest.Names(c.Processes("healer", ""))...)
			time.Sleep(15 * time.Second)
		}
		for i, skew := range []time.Duration{2 * day, 2*day + 7*time.Hour, 30 * day, -30 * day, 0} {
			c.Must(c.Sim.Skew(skew, "c"))
			c.Lab("restart", labtest.Names(c.Processes("gateway", "c"))...)
			c.Await("all gateways are back", fixture.EverySite(func(s report.Site) bool { return s.Gateways == 1 }))
			time.Sleep(2 * time.Second)
			var finish []func() error
			for _, site := range []string{"a", "c"} {
				client, prefix := c.At(site)[0], fmt.Sprint(site, i)
				parts, slow := load.Object{Key: prefix + "-parts", Size: 1000}, load.Object{Key: prefix + "-slow", Size: 17 << 20}
				u, err := client.StartUpload(ctx, parts)
				c.Must(err)
				c.Must(errors.Join(u.SendParts(ctx, 5<<20), client.Delete(ctx, "absent")))
				c.Stored, finish = append(c.Stored, parts), append(finish, func() error { return u.Complete(ctx) })
				if skew == 30*day && site == "a" || skew < 0 && site == "c" {
					c.Stored, finish = append(c.Stored, slow), append(finish, fixture.PutSlowly(t, client, slow))
				}
			}
			prune()
			for _, f := range finish {
				c.Must(f())
			}
			c.Stored = append(c.Stored, fixture.PutEach(t, c, fmt.Sprint("after-", i, "-"), 4)...)
			s := c.Healed()
			shown := time.Duration(labtest.Site(s, "c").ClockSkew) * time.Millisecond
			if (shown-skew).Abs() > time.Second || fixture.Warns(s, "clock-skew") != (skew != 0) || labtest.Site(s, "a").ClockSkew/1000 != 0 {
				t.Fatalf("with a skew of %v, the status shows %v and the problems %+v", skew, shown, s.Problems)
			}
		}
		c.Verify(c.Clients)
	})
}

func TestASlowPutOutlastsTheRepairOfItsStripes(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 1ms", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "slow", Size: 17 << 20}}
		finish := fixture.PutSlowly(t, c.Clients[0], c.Stored[0])
		c.Await("its first stripe is stored", fixture.Has(1))
		stored := c.Status().StoredBytes
		for _, site := range c.Sites {
			fullest := slices.MaxFunc(labtest.Site(c.Status(), site).Nodes, func(a, b report.Node) int { return int(a.Used - b.Used) })
			c.Lab("destroy", fullest.Name)
			c.Lab("start", fullest.Name)
		}
		c.Await("it is rebuilt in every site", func(s *report.Status) bool {
			return s.Healthy && s.StoredBytes == stored && s.Repair.RebuiltFragments >= 4 && s.Repair.RebuiltBytes > 4<<20
		})
		time.Sleep(10 * time.Second) // for audits of a write that is older than abandon_after
		c.Must(finish())
		c.Verify(c.Clients)
	})
}

func TestForgedFragmentsStopNoRestore(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 20)
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		file := operator.Cluster()
		identity, err := pki.Load(c.PKI(), file.Sites[0].Nodes[0].Name)
		c.Must(err)
		rogue := wire.NewClient(func() *topology.Cluster { return file }, 0, identity)
		defer rogue.Close()
		capabilityFor, end := fixture.PliantHealer(t, c)
		for _, n := range file.Sites[0].Nodes {
			state, err := operator.NodeState(t.Context(), n.Name)
			c.Must(err)
			for _, s := range append(state.Slots, protocol.SlotUsage{Slot: volume.Slot{Volume: math.MaxUint32}}) {
				data := make([]byte, 77)
				m := stripe.Manifest{
					ID: stripe.NewBlob(999, time.UnixMilli(1)).Stripe(0), PartSize: len(data), Shape: code.Shape{Profile: "forged"},
					Digests: slices.Repeat([]stripe.Digest{stripe.DigestOf(data)}, 12),
				}
				q := &protocol.InstallRequest{Slot: s.Slot, Parts: 1, Manifests: [][]byte{m.Marshal()}}
				q.Capability = capabilityFor(protocol.Order{Node: n.ID, Slot: s.Slot, Stripes: []stripe.Entry{{ID: m.ID, Length: uint32(len(data))}}})
				q.Chunks = [][]byte{data}
				_, err := protocol.Install.Call(t.Context(), rogue, wire.Bulk, n, q)
				c.Must(err)
			}
		}
		end()
		fixture.EraseMembers(c, "")
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.Malformed == 0 {
			t.Errorf("restored %+v", r)
		}
		c.Healed()
		c.Verify(c.Clients)
	})
}

// With the default grace period of a week, this is a site whose healers' machines are patched and rebooted every five days.
func TestGarbageInAWriteOnceBucketGoesAlthoughHealersRestartWithinEachGracePeriod(t *testing.T) {
	const grace = 28 * time.Second
	labtest.Simulate(t, fixture.IdlesCheaply+" --grace-period 28s --audit-every 5s --abandon-after 5s --reclaim-after 1s --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		time.Sleep(3 * time.Second)
		u, err := c.Clients[0].StartUpload(t.Context(), load.Object{Key: "aborted", Size: 6e6})
		c.Must(err)
		c.Must(u.SendParts(t.Context(), 6e6))
		c.Must(u.Abort(t.Context()))
		for range 6 {
			time.Sleep(grace * 5 / 7)
			c.Lab("restart", labtest.Names(c.Processes("healer", "a"))...)
		}
		time.Sleep(5 * time.Second)
		s := c.Status()
		if calm, restarted := labtest.Site(s, "b").Used, labtest.Site(s, "a").Used; restarted > calm+500e3 {
			t.Errorf("after four grace periods site b holds %d bytes, and site a still %d", calm, restarted)
		}
	})
}

// Most of a site's nodes are dead, and stay in the cluster file as docs/operations.md asks. The site has healed on the rest.
func TestSpaceComesBackInASiteThatHasHealedOnFewerThanHalfItsNodes(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 14 --racks-per-site 7 --fragments-per-site 4 --gateways-per-site 1 --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(40e6, load.Sizes{Large: 2e6})
		dead := c.Nodes("b")[:8]
		c.Lab("destroy", dead...)
		c.AwaitState("dead", dead...)
		c.Healed()
		fixture.ReplaceLeader(c, "b")
		passes := labtest.Site(c.Healed(), "b").Audit.Passes
		c.Await("another audit", func(s *report.Status) bool { return labtest.Site(s, "b").Audit.Passes > passes })
		used := labtest.Site(c.Healed(), "b").Used
		for _, o := range objects {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		s, freed := fixture.StatusWithin(c, time.Minute, func(s *report.Status) bool { return labtest.Site(s, "b").Used < used/4 })
		if !freed {
			t.Fatalf("a minute after all was deleted, site b uses %d of the %d bytes that it did, and site a %d; healthy is %t, and the problems are %v",
				labtest.Site(s, "b").Used, used, labtest.Site(s, "a").Used, s.Healthy, s.Problems)
		}
	})
}
