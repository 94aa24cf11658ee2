package security_test

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The catalog has lost an object, and its volume is then said to be so wide that three fragments in a site are few.
// The second site is put first, so that its slots 3 to 5 stay on their holders. All the others' seem to be on former holders.
func TestAForgedCodeErasesNoLostObject(t *testing.T) {
	t.Parallel()
	for name, tombstone := range map[string]bool{"with a tombstone": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.Eager+" --nodes-per-site 8 --racks-per-site 8 --grace-period 5s", func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "lost/", 1)
				ref := fixture.StoredStripes(t, c)[0]
				was := c.Map().Volumes[ref.Volume]
				_, file := fixture.Stolen(c, "admin")
				forged := volume.Volume{ID: was.ID, Epoch: was.Epoch + 1, Moved: was.Epoch + 1, Shape: was.Shape, Sites: slices.Clone(was.Sites)}
				forged.Shape.PerSite, forged.Sites[0], forged.Sites[1] = 8, was.Sites[1], was.Sites[0]
				for _, site := range forged.Sites {
					holders := was.Nodes[was.Index(site)*was.Width():][:was.Width()]
					var nodes []topology.NodeID
					for _, n := range file.Sites[site].Nodes {
						if !slices.Contains(holders, n.ID) {
							nodes = append(nodes, n.ID)
						}
					}
					forged.Nodes = append(forged.Nodes, slices.Insert(nodes, 3, holders...)...)
				}
				for p, n := range was.Nodes {
					forged.Former = append(forged.Former, volume.Former{Position: code.Position(p), Node: n})
				}
				c.Must(forged.Check())

				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...) // so that no audit comes between the loss and the forgery
				fixture.LoseRecords(t, c, "lost/", true)
				if tombstone {
					thief := fixture.DialAs(c, "a-healer1", 1)
					defer thief.Close()
					_, err := catalog.New([]*clientv3.Client{thief}).Settle(t.Context(), []stripe.ID{ref.ID}, time.Time{})
					c.Must(err)
				}
				fixture.ForgeVolume(t, c, &forged)
				c.Lab("start", fixture.GatewaysAndHealers(c)...)
				time.Sleep(20 * time.Second)
				if left := fixture.FragmentsOf(t, c, ref, was); left < len(was.Nodes) {
					t.Errorf("%d of a lost object's %d fragments are left", left, len(was.Nodes))
				}
			})
		})
	}
}

// The thief has been removed by now. It has left its site's leader key behind, under a lease that outlasts everyone, or none.
func TestAForgedLeaderKeyLeavesNoSiteWithoutALeader(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		etcd := fixture.DialAs(c, "d-healer2", 0)
		defer etcd.Close()
		c.Lab("kill", "d-healer2")
		long, err := etcd.Grant(t.Context(), 1e6)
		c.Must(err)
		for _, forged := range []struct {
			name  string
			lease clientv3.LeaseID
		}{{"d-healer3", long.ID}, {"d-healer2", clientv3.NoLease}, {"d-healer1", long.ID}} {
			c.Await("site d has a leader", func(s *report.Status) bool { return labtest.Site(s, "d").Healer == "d-healer1" })
			put, err := etcd.Put(t.Context(), "leader/3", forged.name, clientv3.WithLease(forged.lease))
			c.Must(err)
			time.Sleep(10 * time.Second)
			got, err := etcd.Get(t.Context(), "leader/3")
			c.Must(err)
			if len(got.Kvs) == 0 || got.Kvs[0].ModRevision == put.Header.Revision {
				t.Fatalf("nobody has been elected in the place of %+v", forged)
			}
		}
		lost := c.Holders(fixture.StoredStripes(t, c)[0].Volume, "d")[0]
		c.Lab("destroy", lost)
		c.AwaitState("dead", lost)
		c.Await("the site heals", fixture.Has(1))
	})
}

// The forged record of a volume has no place for one site, and says that its nodes have handed their slots on.
func TestAForgedVolumeErasesNoOtherSite(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		ref := fixture.StoredStripes(t, c)[0]
		v := c.Map().Volumes[ref.Volume]
		before := fixture.FragmentsOf(t, c, ref, v)

		forged, out := *v, v.Sites[len(v.Sites)-1]
		forged.Epoch, forged.Moved, forged.Former = v.Epoch+1, v.Epoch+1, nil
		forged.Shape.Sites, forged.Sites, forged.Nodes = len(v.Sites)-1, v.Sites[:len(v.Sites)-1], v.Nodes[:len(v.Nodes)-v.Width()]
		for p := range v.Positions(out).All() {
			forged.Former = append(forged.Former, volume.Former{Position: p, Node: v.Nodes[p]})
		}
		c.Must(forged.Check())
		c.Lab("kill", labtest.Names(c.Processes("gateway", ""))...) // or they would recode the object, which frees its stripe rightly
		fixture.ForgeVolume(t, c, &forged)
		time.Sleep(grace / 2)
		if after := fixture.FragmentsOf(t, c, ref, v); after < before {
			t.Errorf("within half a grace period, %d of a live stripe's %d fragments are erased", before-after, before)
		}
	})
}

// The stripes of a long PUT are on the nodes before it commits, and here their slots are said to move meanwhile.
// The PUT may fail, but what is acknowledged must be there.
func TestASwapForgedDuringAPutLosesNothingAcknowledged(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "long", Seed: 1, Size: 130 << 20}
		finish := fixture.PutSlowly(t, c.Clients[0], o)
		time.Sleep(2 * time.Second)
		for _, v := range c.Map().Volumes {
			fixture.ForgeRotation(t, c, v)
		}
		time.Sleep(8 * time.Second)
		if err := finish(); err != nil {
			c.Note("the PUT gave: %v", err)
			return
		}
		c.Eventually("the acknowledged object", func() error { return c.Clients[1].Get(t.Context(), o) })
	})
}

// In an archive of large objects, the volumes of copies hold nothing but the ledgers' log.
func TestAForgedSwapErasesNoSegments(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		for i := range 5 {
			c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "large", Seed: uint64(i), Size: 1e6}))
		}
		time.Sleep(3 * time.Second)
		before := labtest.Site(c.Status(), "b").Log.Stripes
		for _, v := range c.Map().Volumes {
			if v.Shape.Whole() {
				fixture.ForgeRotation(t, c, v)
			}
		}
		time.Sleep(20 * time.Second)
		if s := c.Status(); labtest.Site(s, "b").Log.Stripes < before {
			t.Errorf("site b has %d of %d stripes of the log left, and the problems are %v", labtest.Site(s, "b").Log.Stripes, before, s.Problems)
		}
	})
}

// The forged record says that each site is moving all its positions to one node. The thief calls off any move away from there.
func TestAForgedVolumeGathersNoSiteOnOneDisk(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		v := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
		forged := *v
		forged.Epoch, forged.Intents = v.Epoch+1, nil
		for i, site := range v.Sites {
			in, first := volume.Intent{Site: site, Epoch: forged.Epoch}, code.Position(i*v.Width())
			for p := range v.Positions(site).Without(first).All() {
				in.Moves = append(in.Moves, volume.Move{Position: p, To: v.Nodes[first], Rebalance: true})
			}
			forged.Intents = append(forged.Intents, in)
		}
		fixture.ForgeVolume(t, c, &forged)
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			var disks int
			for _, name := range c.Nodes("b") {
				state, err := operator.NodeState(t.Context(), name)
				c.Must(err)
				if slices.ContainsFunc(state.Slots, func(s protocol.SlotUsage) bool { return s.Slot.Volume == v.ID && s.Stripes > 0 }) {
					disks++
				}
			}
			if disks < v.Width() {
				t.Fatalf("site b has its %d copies on %d disks", v.Width(), disks)
			}
		}
		c.Verify(c.Clients)
	})
}
