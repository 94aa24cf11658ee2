package security_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The stripe has no proofs, as if 0.1.0 had written it. Its first holder has junk with the true digest, and is drained.
func TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltWithinASite(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, m := forgerOfFirst(t, c)
		truth, _ := f.CopyOn(0)
		m.Proofs = nil
		for p := range f.Was.Everywhere().All() {
			f.ReplaceCopy(p, truth, m)
		}
		f.ReplaceCopy(0, sameXXH3(truth), m)
		c.Run("drain", f.File.NodeName(f.Was.Nodes[0]))
		c.Await("the slot has moved", func(*report.Status) bool { return c.Map().Volumes[f.Was.ID].Nodes[0] != f.Was.Nodes[0] })
		f.Was = c.Map().Volumes[f.Was.ID]
		if data, _ := f.CopyOn(0); !bytes.Equal(data, truth) {
			t.Error("the new holder has junk")
		}
	})
}

func TestAnOldCodedStripeIsConfirmedWithinItsSiteUnlessItsHolderLies(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --nodes-per-site 8 --racks-per-site 8", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "kept", Size: 1e6}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		f, _ := forgerOfFirst(t, c)
		m := dropProofs(f)
		truth, _ := f.CopyOn(1)
		c.Lab("destroy", f.File.NodeName(f.Was.Nodes[1]))
		wantMovedIntact(f, 1, truth)
		if sent := c.Healed().Repair.CrossSiteBytes; sent > 0 {
			t.Errorf("an honest repair has sent %d bytes between sites", sent)
		}
		f.Was = c.Map().Volumes[f.Was.ID]
		truth, _ = f.CopyOn(0)
		f.ReplaceCopy(0, sameXXH3(truth), m)
		c.Run("drain", f.File.NodeName(f.Was.Nodes[0]))
		wantMovedIntact(f, 0, truth)
	})
}

func TestAWorkerSendsNoJunkWithTheTrueDigestOfAnOldStripe(t *testing.T) { sendOldJunk(t, false) }

func TestAWorkerSendsNoOldJunkInARepairThatCrossesTheLinks(t *testing.T) { sendOldJunk(t, true) }

// sendOldJunk has the second holder of site a, as a batch's worker, send junk for the first to a spare node.
func sendOldJunk(t *testing.T, crosses bool) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, _ := forgerOfFirst(t, c)
		m, at, nodes := dropProofs(f), code.Position(f.Was.Index(0)*f.Was.Width()), f.File.Sites[0].Nodes
		truth, _ := f.CopyOn(at)
		spare := nodes[slices.IndexFunc(nodes, func(n *topology.Process) bool { return !slices.Contains(f.Was.Nodes, n.ID) })].ID
		capabilityFor, end := fixture.PliantHealer(t, c)
		defer end()
		send := func(data []byte) error {
			q := &protocol.InstallRequest{Slot: f.Was.Slot(at), Parts: 1, Manifests: [][]byte{m.Marshal()}}
			q.Chunks, q.Capability = [][]byte{data}, capabilityFor(protocol.Order{
				Node: spare, Slot: q.Slot, Stripes: []stripe.Entry{{ID: m.ID, Length: uint32(len(data))}},
				Witnesses: &protocol.Witnesses{Volume: f.Was, Unusable: code.SetOf(at), Gateways: []string{"a-gateway1"}, Crosses: crosses},
			})
			return fixture.CallAs(fixture.Victim{Forger: f, Node: spare}, f.File.NodeName(f.Was.Nodes[at+1]), protocol.Install, q)
		}
		if send(sameXXH3(truth)) == nil {
			t.Error("the junk is taken")
		}
		c.Must(send(truth))
	})
}

// dropProofs makes the stripe one that 0.1.0 could have written.
func dropProofs(f *fixture.Forger) *stripe.Manifest {
	m, err := stripe.ParseManifest(f.Manifest)
	f.Must(err)
	m.Proofs = nil
	for p := range f.Was.Everywhere().All() {
		data, _ := f.CopyOn(p)
		f.ReplaceCopy(p, data, m)
	}
	return m
}

func wantMovedIntact(f *fixture.Forger, p code.Position, truth []byte) {
	f.Await("the slot has moved", func(*report.Status) bool { return f.Map().Volumes[f.Was.ID].Nodes[p] != f.Was.Nodes[p] })
	f.Was = f.Map().Volumes[f.Was.ID]
	if data, _ := f.CopyOn(p); !bytes.Equal(data, truth) {
		f.T.Errorf("the new holder of position %d has junk", p)
	}
}
