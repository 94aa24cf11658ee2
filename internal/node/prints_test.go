package node

import (
	"bytes"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestAFingerprintIsRememberedOnlyWhileItsFragmentStays(t *testing.T) {
	shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
	v := &volume.Volume{ID: 1, Epoch: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 18)}
	id, slot, first, second := stripe.ID{2}, v.Slot(0), []byte("a manifest"), []byte("another")
	install := func(n *node, manifest []byte) error {
		f := store.Fragment{Slot: slot, Stripe: id, PartSize: 2, Manifest: manifest, Data: make([]byte, 2*v.Code().Parts())}
		return n.store.Install(t.Context(), f)
	}
	for name, c := range map[string]struct {
		change func(*node) error
		want   []byte // nil if the fragment is lacking
		reads  bool
	}{
		"unchanged": {func(*node) error { return nil }, first, false},
		"deleted":   {func(n *node) error { return n.store.Delete(slot, id) }, nil, true},
		"dropped":   {func(n *node) error { return n.store.DropSlotWith(slot, 2, nil) }, nil, true},
		"replaced":  {func(n *node) error { return install(n, second) }, second, true},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, _ := alone(t, v)
			ask := func(source *code.Source, length uint32, onlyPrints bool) *protocol.Pieces {
				helper, _ := source.Helpers[0].MarshalBinary()
				pieces, err := n.help(t.Context(), &protocol.HelpRequest{Helper: helper, Batch: protocol.Batch{
					Class: pace.Repair, Volume: v.ID, Parts: v.Code().Parts(), Cuts: []protocol.Cut{{Stripe: id, PartSize: 2, Length: length}},
					Manifests: onlyPrints, OnlyPrints: onlyPrints,
				}})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(pieces.Release)
				return pieces
			}
			if err := install(n, first); err != nil {
				t.Fatal(err)
			}
			ask(v.Code().Copy(0), 2, false)
			if err := c.change(n); err != nil {
				t.Fatal(err)
			}
			owed := n.owed.Load() // for what the disk has read, until the answer is released
			answer := ask(v.Code().Sample(0), 1, true)
			if lacks := len(answer.Lacks) > 0; lacks != (c.want == nil) || !lacks && !bytes.Equal(answer.Manifests[0], stripe.Fingerprint(c.want)) {
				t.Errorf("the answer has the fingerprints %x, and lacks %v", answer.Manifests, answer.Lacks)
			}
			if reads := n.owed.Load() > owed; reads != c.reads {
				t.Errorf("the disk was asked: %v", reads)
			}
		})
	}
}

// Or a node whose port is narrow would seem to keep pace with the others.
func TestARunCountsAsSweptOnlyOnceItIsSent(t *testing.T) {
	shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
	v := &volume.Volume{ID: 1, Epoch: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 18)}
	n, _, _ := alone(t, v)
	helper, _ := v.Code().Copy(0).Helpers[0].MarshalBinary()
	pieces, err := n.help(t.Context(), &protocol.HelpRequest{Helper: helper, Batch: protocol.Batch{
		Class: pace.Repair, Volume: v.ID, Parts: v.Code().Parts(), Cuts: []protocol.Cut{{Stripe: stripe.ID{1}, PartSize: 2, Length: 2}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	before := n.swept.Load()
	if pieces.Release(); before != 0 || n.swept.Load() == 0 {
		t.Errorf("%d bytes were swept before the answer was sent, and %d after", before, n.swept.Load())
	}
}
