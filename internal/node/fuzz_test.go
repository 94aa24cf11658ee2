package node

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire/wiretest"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// alone is a node that holds every fragment of a stripe, and is all of its own helpers.
func alone(f testing.TB, v *volume.Volume) (n *node, m *stripe.Manifest, fragments [][]byte) {
	self := &topology.Process{Name: "node", Role: topology.Node, ID: 1}
	c := &topology.Cluster{Sites: []*topology.Site{{Nodes: []*topology.Process{self}}, {ID: 1}, {ID: 2}}}
	for range c.Index().Sites {
		c.Links = append(c.Links, make([]topology.Link, len(c.Sites)))
	}
	s, err := store.Open("/disk", store.Options{Cluster: "test", Node: self.Name, Capacity: 64 << 20, FS: vfs.NewMem()})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { s.Close() })
	n = newNode(Config{Cluster: func() *topology.Cluster { return c }, Self: self, FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)}, s, queue.New(0), 1)
	n.near = gather.NewSite(func(ctx context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
		return n.help(ctx, q)
	})

	m = &stripe.Manifest{ID: stripe.ID{1}, PartSize: 1, Shape: v.Shape}
	coded := make([]byte, len(v.Nodes)*v.Code().Parts())
	v.Code().Encode(coded, []byte("some bytes to be coded"))
	fragments = buffer.Rows(coded, len(v.Nodes))
	for _, data := range fragments {
		m.Digests = append(m.Digests, stripe.DigestOf(data))
	}
	n.orderOf = func(context.Context, protocol.Capability) (*protocol.Order, error) {
		return &protocol.Order{Node: self.ID, Slot: v.Slot(0), Stripes: []stripe.Entry{{ID: m.ID, Length: uint32(len(fragments[0]))}}}, nil
	}
	for p, data := range fragments {
		fragment := store.Fragment{Slot: v.Slot(code.Position(p)), Stripe: m.ID, PartSize: 1, Manifest: m.Marshal(), Data: data}
		if err := s.Install(f.Context(), fragment); err != nil {
			f.Fatal(err)
		}
	}
	return n, m, fragments
}

func FuzzHandlers(f *testing.F) {
	shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
	v := &volume.Volume{ID: 1, Epoch: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 18)}
	n, m, fragments := alone(f, v)
	plan, err := v.Code().PlanRepair(code.SetOf(0), code.Situation{Unusable: code.SetOf(0)})
	if err != nil {
		f.Fatal(err)
	}
	helper, _ := plan.Sources[0].Helpers[0].MarshalBinary()
	slot, parts := v.Slot(0), v.Code().Parts()
	batch := protocol.Batch{
		Volume: v.ID, Parts: parts, Cuts: []protocol.Cut{{Stripe: m.ID, PartSize: 1, Length: 1}}, Manifests: true, Check: true,
	}
	wiretest.Fuzz(f, 256<<20,
		wiretest.Handle(n.storeFragment, &protocol.WriteRequest{Slot: slot, Epoch: 1, Manifest: m.Marshal()}, fragments[0]...),
		wiretest.Handle(n.install, &protocol.InstallRequest{Slot: slot, Parts: parts, Manifests: [][]byte{m.Marshal()}},
			fragments[0]...),
		wiretest.Handle(n.help, &protocol.HelpRequest{Batch: batch, Helper: helper}),
		wiretest.Handle(n.list, &protocol.ListRequest{Slot: slot, Epoch: 1}),
		wiretest.Handle(n.manifest, &protocol.ManifestRequest{Slot: slot, Stripe: m.ID}),
		wiretest.Handle(n.rebuild, &protocol.RebuildRequest{
			Volume: v, Wanted: []protocol.Holder{{Node: 1}}, Stripes: []stripe.Entry{{ID: m.ID, Length: uint32(parts)}},
			Unusable: code.SetOf(0), Slow: code.SetOf(1), Gateways: []string{"gateway"},
		}),
		wiretest.Handle(n.free, &protocol.FreeRequest{Slot: slot, Stripes: []stripe.ID{{2}}}),
		wiretest.Handle(n.poll, &protocol.NodePoll{Mended: protocol.Damage{1: 1}, Strays: []protocol.Stray{{Slot: slot}}}),
	)
}
