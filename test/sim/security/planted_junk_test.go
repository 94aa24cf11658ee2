package security_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestADrainKeepsNoJunkInThePlaceOfATrueFragment(t *testing.T) {
	drainOntoJunk(t, fixture.Eager, func(f *fixture.Forger, target topology.NodeID) { f.Plant(target, 0, alike) })
}

func TestADrainKeepsNoPlantedJunkThatHasTheTrueDigest(t *testing.T) {
	drainOntoJunk(t, fixture.Eager, plantWithTrueDigest)
}

func plantWithTrueDigest(f *fixture.Forger, target topology.NodeID) {
	truth, _ := f.CopyOn(0)
	q := &protocol.WriteRequest{Slot: f.Was.Slot(0), Epoch: f.Was.Epoch, Manifest: f.Manifest}
	q.Chunks = [][]byte{sameXXH3(truth)}
	f.Must(fixture.CallAs(fixture.Victim{Forger: f, Node: target}, f.File.Sites[f.Was.SiteOf(0)].Gateways[0].Name, protocol.Store, q))
}

func TestADrainKeepsNoPlantedJunkWithTheTrueDigestOfAnOldStripe(t *testing.T) {
	drainOntoJunk(t, fixture.Eager, func(f *fixture.Forger, target topology.NodeID) {
		m := dropProofs(f)
		truth, _ := f.CopyOn(0)
		q := &protocol.WriteRequest{Slot: f.Was.Slot(0), Epoch: f.Was.Epoch, Manifest: m.Marshal()}
		q.Chunks = [][]byte{sameXXH3(truth)}
		f.Must(fixture.CallAs(fixture.Victim{Forger: f, Node: target}, f.File.Sites[f.Was.SiteOf(0)].Gateways[0].Name, protocol.Store, q))
	})
}

// A coded volume holds nothing else here, so the target's list is the same as every holder's.
func TestARepairKeepsNoPlantedJunk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		size int64
		lost int
	}{"if the site has no other holder": {2000, 3}, "if no stripe seems to be missing": {1e6, 1}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = []load.Object{{Key: "kept", Size: test.size}}
				c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
				f, _ := forgerOfFirst(t, c)
				truth, _ := f.CopyOn(0)
				for _, n := range f.File.Sites[f.Was.SiteOf(0)].Nodes {
					if !slices.Contains(f.Was.Nodes, n.ID) {
						f.Plant(n.ID, 0, alike)
					}
				}
				c.Lab("destroy", c.Holders(f.Was.ID, f.File.Sites[f.Was.SiteOf(0)].Name)[:test.lost]...)
				wantMovedIntact(f, 0, truth)
			})
		})
	}
}

// The test gives the order that a healer gives once it has found the target empty.
func TestJunkThatIsPlantedDuringAMoveGivesWay(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, m := forgerOfFirst(t, c)
		truth, _ := f.CopyOn(0)
		site := f.File.Sites[f.Was.SiteOf(0)]
		c.Lab("kill", labtest.Names(c.Processes("healer", site.Name))...) // which would have the slot dropped
		target := site.Nodes[slices.IndexFunc(site.Nodes, func(n *topology.Process) bool { return !slices.Contains(f.Was.Nodes, n.ID) })].ID
		f.Plant(target, 0, alike)
		c.Must(fixture.CallAs(fixture.Victim{Forger: f, Node: target}, site.Healers[0].Name, protocol.Rebuild, &protocol.RebuildRequest{
			Volume: f.Was, Wanted: []protocol.Holder{{Node: target}}, Stripes: []stripe.Entry{{ID: m.ID, Length: uint32(len(truth))}},
		}))
		f.Was = f.Was.Through(0, target)
		if data, _ := f.CopyOn(0); !bytes.Equal(data, truth) {
			t.Error("the target keeps the junk")
		}
	})
}

// The junk is stored with a gateway's certificate, on every node that could be the target of the move.
func drainOntoJunk(t *testing.T, flags string, plant func(*fixture.Forger, topology.NodeID)) {
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, _ := forgerOfFirst(t, c)
		truth, _ := f.CopyOn(0)
		drained := f.File.Node(f.Was.Nodes[0])
		for _, n := range f.File.Sites[drained.Site].Nodes {
			if !slices.Contains(f.Was.Nodes, n.ID) {
				plant(f, n.ID)
			}
		}
		c.Run("drain", drained.Name)
		c.Await("the slot has moved", func(*report.Status) bool { return c.Map().Volumes[f.Was.ID].Nodes[0] != drained.ID })
		time.Sleep(30 * time.Second)

		_, dropped := f.ManifestAt(0)
		f.Was = c.Map().Volumes[f.Was.ID]
		if data, _ := f.CopyOn(0); !bytes.Equal(data, truth) {
			t.Errorf("the new holder has junk; the old one says: %v", dropped)
		}
	})
}
