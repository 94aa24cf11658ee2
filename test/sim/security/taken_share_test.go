package security_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The healer of the site that a volume is not in takes a share which nobody has offered, and then erases its own site.
func TestAHealerErasesNoShareOfAnotherSite(t *testing.T) {
	labtest.Simulate(t, forgeable+" --sites 5", func(t *testing.T, c *labtest.Cluster) {
		ref := writeOnceOf(t, c, 1)[0]
		_, file := fixture.Stolen(c, "admin")
		was, sites := c.Map().Volumes[ref.Volume], file.Sites
		taker := sites[slices.IndexFunc(sites, func(s *topology.Site) bool { return !was.Touches(s.ID) })]
		var moves []volume.Move
		for p := range was.Positions(was.Sites[0]).All() {
			moves = append(moves, volume.Move{Position: p, To: taker.Nodes[len(moves)].ID})
		}
		taking := was.Take(taker.ID, was.Sites[0], moves)
		taken, err := taking.Swap(taker.ID, taking.Epoch, volume.Findings{})
		c.Must(err)
		if !taking.Follows(was, taker.ID) || !taken.Follows(taking, taker.ID) {
			return // the built-in etcd would refuse it, which ForgeVolume does not
		}
		fixture.ForgeVolume(t, c, taken)
		time.Sleep(grace / 2)

		thief := &fixture.Forger{Cluster: c, T: t, File: file, Was: taken}
		for _, m := range moves {
			c.Must(fixture.Victim{Forger: thief, At: m.Position, Node: m.To}.Free(taker.Healers[0].Name, ref.ID))
		}
		if left := fixture.FragmentsOf(t, c, ref, was); left < len(was.Nodes) {
			t.Errorf("within half a grace period, the other sites have %d of a write-once stripe's %d fragments, and %d are left in all",
				left, len(was.Nodes), fixture.FragmentsOf(t, c, ref, taken))
		}
	})
}

// beginTakeover has the site that v is not in ask for its first share.
func beginTakeover(file *topology.Cluster, v *volume.Volume) (_ *volume.Volume, taker topology.SiteID) {
	return beginTakeoverFrom(file, v, v.Sites[0])
}

func outsider(file *topology.Cluster, v *volume.Volume) *topology.Site {
	return file.Sites[slices.IndexFunc(file.Sites, func(s *topology.Site) bool { return !v.Touches(s.ID) })]
}

func beginTakeoverFrom(file *topology.Cluster, v *volume.Volume, donor topology.SiteID) (_ *volume.Volume, taker topology.SiteID) {
	site := outsider(file, v)
	var moves []volume.Move
	for p := range v.Positions(donor).All() {
		moves = append(moves, volume.Move{Position: p, To: site.Nodes[len(moves)].ID})
	}
	return v.Take(site.ID, donor, moves), site.ID
}

// soleShare stores objects until one leaves out another site than the first did. Its volume has the donor's only share of any object,
// and the site that it leaves out has a share of all the others. So a move between the two would even nothing out.
func soleShare(t *testing.T, c *labtest.Cluster, file *topology.Cluster) (_ *volume.Volume, donor topology.SiteID) {
	for i := range 100 {
		c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("coded", i), Size: 1.5e6})
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[i]))
		v := c.Map().Volumes[fixture.StoredStripes(t, c)[i].Volume]
		if i == 0 {
			donor = outsider(file, v).ID
		} else if v.Index(donor) >= 0 {
			return v, donor
		}
	}
	t.Fatal("every object leaves out the same site")
	return nil, 0
}

// allowed says whether the built-in etcd would let a site's healer put next in the place of the volume's record.
func allowed(t *testing.T, c *labtest.Cluster, file *topology.Cluster, site topology.SiteID, next *volume.Volume) bool {
	etcd, key := fixture.DialAs(c, "admin", 0), fmt.Sprint("m/v/", next.ID)
	defer etcd.Close()
	got, err := etcd.Get(t.Context(), key)
	c.Must(err)
	record, err := cbor.Marshal(next)
	c.Must(err)
	old := got.Kvs[0].Value
	return slices.ContainsFunc(clustermap.HealerRules(file, site, func(topology.Edition) bool { return true }, nil), func(r access.Rule) bool {
		return r.On == access.Prefix("m/v/") && r.Follows(key, old, slices.Concat(old[:1], record))
	})
}

func TestAShareLeavesASiteOnlyWithItsConsentOrTheOperators(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --sites 5 --dead-after 1m", func(t *testing.T, c *labtest.Cluster) {
		_, file := fixture.Stolen(c, "admin")
		c.Run("repair", "pause") // or the donor may take a share from a third site, and then rightly agree to give one
		v, donor := soleShare(t, c, file)
		fixture.ReplaceLeader(c, c.Sites[donor]) // which then measures the other sites' shares at once, and not in a minute
		taking, thief := beginTakeoverFrom(file, v, donor)
		c.Lab("kill", labtest.Names(c.Processes("healer", c.Sites[thief]))...)
		fixture.ForgeVolume(t, c, taking)
		time.Sleep(30 * time.Second)

		taking = c.Map().Volumes[taking.ID]
		taken, err := taking.Swap(thief, taking.Epoch, volume.Findings{})
		c.Must(err)
		agreed := taking.Agree(taking.IntentOf(thief).Epoch)
		if allowed(t, c, file, thief, taken) || allowed(t, c, file, thief, agreed) {
			t.Error("the thief may finish its takeover, or agree to it")
		}
		if !allowed(t, c, file, donor, agreed) {
			t.Error("the donor may not agree")
		}
		file.Sites[donor].State = topology.Draining
		if !allowed(t, c, file, thief, taken) {
			t.Error("the share of a draining site may not be taken")
		}
	})
}

// A gateway can forge the map, and write junk under any id. The donor is draining, so it waits for no grace period.
func TestJunkInAnotherSiteErasesNoWriteOnceShare(t *testing.T) {
	labtest.Simulate(t, forgeable+" --sites 5", func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		taking, taker := beginTakeover(f.File, f.Was)
		taken, err := taking.Swap(taker, taking.Epoch, volume.Findings{})
		c.Must(err)
		there, donor := *f, c.Sites[f.Was.Sites[0]]
		there.Was = f.Was.Offered(f.Was.Sites[0], taker)
		for _, m := range taking.IntentOf(taker).Moves {
			there.Plant(m.To, m.Position, alike)
		}
		fixture.ForgeVolume(t, c, taken)
		c.Must(c.Sim.SetSiteState(donor, topology.Draining))
		time.Sleep(2 * grace)
		f.WantIntact()
		fixture.AwaitProblem(t, c, report.ReplacedWriteOnce, donor)
	})
}

func TestASiteThatHasGivenUpAWriteOnceShareDropsItInTheEnd(t *testing.T) {
	labtest.Simulate(t, forgeable+" --sites 5", func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		donor, away := f.File.Sites[f.Was.Sites[0]], f.File.NodeName(f.Was.Nodes[0])
		c.Lab("kill", away)
		c.Must(c.Sim.SetSiteState(donor.Name, topology.Draining))
		time.Sleep(grace / 2)
		if _, err := f.ManifestAt(1); err == nil {
			t.Error("a draining site keeps its share")
		}
		c.Must(c.Sim.SetSiteState(donor.Name, topology.Active))
		c.Lab("start", away)
		time.Sleep(grace / 2)
		if _, err := f.ManifestAt(0); err != nil || !c.Status().Healthy {
			t.Errorf("within the grace period, an active site's former holder says %v, and the problems are %v", err, c.Status().Problems)
		}
		time.Sleep(grace)
		if _, err := f.ManifestAt(0); err == nil {
			t.Error("it keeps its slot after the grace period")
		}
	})
}
