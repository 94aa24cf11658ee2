package security_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestADrainKeepsNoJunkInThePlaceOfATrueFragment(t *testing.T) {
	drainOntoJunk(t, func(f *fixture.Forger, target topology.NodeID) { f.Plant(target, 0, alike) })
}

func TestADrainKeepsNoPlantedJunkThatHasTheTrueDigest(t *testing.T) {
	bug.Known(t, "planted_junk_has_the_true_digest")
	drainOntoJunk(t, func(f *fixture.Forger, target topology.NodeID) {
		truth, _ := f.CopyOn(0)
		q := &protocol.WriteRequest{Slot: f.Was.Slot(0), Epoch: f.Was.Epoch, Manifest: f.Manifest}
		q.Chunks = [][]byte{sameXXH3(truth)}
		f.Must(fixture.CallAs(fixture.Victim{Forger: f, Node: target}, f.File.Sites[f.Was.SiteOf(0)].Gateways[0].Name, protocol.Write, q))
	})
}

// The junk is stored with a gateway's certificate, on every node that could be the target of the move.
func drainOntoJunk(t *testing.T, plant func(*fixture.Forger, topology.NodeID)) {
	labtest.Simulate(t, fixture.Eager, func(t *testing.T, c *labtest.Cluster) {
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
