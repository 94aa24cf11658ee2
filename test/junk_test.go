package test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/test/labtest"
)

// forger has a gateway's certificate, and writes junk under the id of a write-once stripe.
type forger struct {
	*labtest.Cluster
	t        *testing.T
	file     *topology.Cluster
	victim   stripe.Ref
	was      *volume.Volume // before any forgery
	manifest []byte         // the true one
}

func newForger(t *testing.T, c *labtest.Cluster) *forger {
	f := &forger{Cluster: c, t: t, victim: writeOnceOf(t, c, 1)[0]}
	_, f.file = stolen(c, "admin")
	f.was = c.Map().Volumes[f.victim.Volume]
	var err error
	f.manifest, err = f.manifestAt(0)
	c.Must(err)
	return f
}

func (f *forger) client(as string, node topology.NodeID) *wire.Client {
	identity, _ := stolen(f.Cluster, as)
	return wire.NewClient(func() *topology.Cluster { return f.file }, f.file.Node(node).Site, identity)
}

// manifestAt asks the node that had the position before any forgery.
func (f *forger) manifestAt(p code.Position) ([]byte, error) {
	client := f.client("admin", f.was.Nodes[p])
	defer client.Close()
	q := &protocol.ManifestRequest{Slot: f.was.Slot(p), Stripe: f.victim.ID}
	manifest, err := protocol.Manifest.CallNode(f.t.Context(), client, wire.Control, f.was.Nodes[p], q)
	if err != nil {
		return nil, err
	}
	return *manifest, nil
}

// plant gives a node zeros for a position, which are a stripe of any code. alter may change their manifest.
func (f *forger) plant(node topology.NodeID, p code.Position, alter func(*stripe.Manifest)) {
	m, err := stripe.ParseManifest(f.manifest)
	f.Must(err)
	alter(m)
	zeros := make([]byte, m.PartSize*f.was.Code().Parts())
	m.Digests = slices.Repeat([]stripe.Digest{stripe.DigestOf(zeros)}, len(m.Digests))
	client := f.client(f.file.Sites[f.was.SiteOf(p)].Gateways[0].Name, node)
	defer client.Close()
	q := &protocol.WriteRequest{Slot: f.was.Slot(p), Epoch: f.was.Epoch, Manifest: m.Marshal()}
	q.Chunks = [][]byte{zeros}
	outcome, err := protocol.Write.CallNode(f.t.Context(), client, wire.Bulk, node, q)
	if err != nil || *outcome != protocol.Durable {
		f.t.Fatalf("planting gave %v: %v", outcome, err)
	}
}

// swapInJunk leaves the first few positions of each site where they are, and gives every other to a neighbour that has junk for it.
func (f *forger) swapInJunk(kept int, alter func(*stripe.Manifest)) {
	forged := *f.was
	forged.Epoch, forged.Moved, forged.Nodes = f.was.Epoch+1, f.was.Epoch+1, nil
	for site := range slices.Chunk(f.was.Nodes, f.was.Width()) {
		forged.Nodes = slices.Concat(forged.Nodes, site[:kept], site[kept+1:], site[kept:kept+1])
	}
	for p, n := range f.was.Nodes {
		if forged.Nodes[p] != n {
			f.plant(forged.Nodes[p], code.Position(p), alter)
			forged.Former = append(forged.Former, volume.Former{Position: code.Position(p), Node: n})
		}
	}
	forgeVolume(f.t, f.Cluster, &forged)
}

// wantIntact demands every true fragment where it was.
func (f *forger) wantIntact() {
	f.t.Helper()
	var erased code.Set
	for p := range f.was.Everywhere().All() {
		if manifest, _ := f.manifestAt(p); !bytes.Equal(manifest, f.manifest) {
			erased = erased.With(p)
		}
	}
	if !erased.Empty() {
		f.t.Fatalf("positions %v of the write-once stripe are erased", erased)
	}
}

func alike(*stripe.Manifest) {}

func TestJunkBehindAForgedSwapErasesNoWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.swapInJunk(0, alike)
		time.Sleep(2 * grace)
		f.wantIntact()
		awaitProblem(t, c, report.ReplacedWriteOnce, f.file.Sites[f.was.Sites[0]].Name)
	})
}

// The site's own healer makes this swap, and finds nothing left to copy.
func TestJunkOnTheTargetOfADrainErasesNoWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		drained := f.file.Node(f.was.Nodes[0])
		for _, n := range f.file.Sites[drained.Site].Nodes {
			if !slices.Contains(f.was.Nodes, n.ID) {
				f.plant(n.ID, 0, alike)
			}
		}
		c.Run("drain", drained.Name)
		time.Sleep(2 * grace)
		if c.Map().Volumes[f.was.ID].Nodes[0] == drained.ID {
			t.Fatal("the slot has not moved")
		}
		f.wantIntact()
		awaitProblem(t, c, report.ReplacedWriteOnce, f.file.Sites[f.was.Sites[0]].Name)
	})
}

// The junk says that the stripe is of an ordinary bucket, whose dead stripes go at once.
func TestJunkCannotSayWhoseAnotherNodesFragmentIs(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.swapInJunk(1, func(m *stripe.Manifest) { m.Buckets = stripe.Buckets{stripe.TagOf("ordinary")} })
		forgeDeaths(t, c, "a-gateway1", []stripe.Ref{f.victim}, "r")
		time.Sleep(grace / 2)
		f.wantIntact()
	})
}

// Most holders list the stripe with another length, so repair takes the true fragment for the wrong one.
func TestRepairWritesNoJunkOverAWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.swapInJunk(1, func(m *stripe.Manifest) { m.PartSize *= 2 })
		c.Lab("restart", f.file.Node(f.was.Nodes[0]).Name)
		time.Sleep(grace / 2)
		f.wantIntact()
	})
}
