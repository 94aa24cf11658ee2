package relay

import (
	"context"
	"log/slog"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/rpc/wire/wiretest"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// obliging is a node that has whatever it is asked for.
func obliging(_ context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
	h, err := code.ParseHelper(q.Helper)
	if err != nil {
		return nil, err
	}
	p := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper), Manifests: make([][]byte, len(q.Batch.Cuts))}
	p.Chunks = [][]byte{p.Borrow(h.Rows() * q.Batch.RowBytes())}
	return p, nil
}

func FuzzHandlers(f *testing.F) {
	c := new(topology.Cluster)
	for id := range topology.SiteID(3) {
		c.Sites = append(c.Sites, &topology.Site{ID: id, Gateways: []*topology.Process{{Name: string('a' + id), Site: id}}})
		c.Links = append(c.Links, make([]topology.Link, 3))
	}
	cluster, log := func() *topology.Cluster { return c }, slog.New(slog.DiscardHandler)
	r := New(Config{Cluster: cluster, Client: wire.NewClient(cluster, 0, nil), Map: clustermap.New(nil, log), Log: log}, wire.NewServer(cluster, 0))
	r.near, r.Refusing = gather.NewSite(obliging), func() float32 { return 0 }
	r.Requests = func() report.Requests { return report.Requests{} }

	shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
	cd, _ := code.New(shape)
	lost := code.SetOf(6, 7, 8)
	plan, err := cd.PlanRepair(lost, code.Situation{Site: 1, Unusable: lost})
	if err != nil {
		f.Fatal(err)
	}
	manifest := stripe.Manifest{PartSize: 1, Shape: shape}
	handlers := []wiretest.Handler{
		wiretest.Handle(r.serveSpread, &protocol.SpreadRequest{Nodes: make([]topology.NodeID, 6), Manifest: manifest.Marshal()},
			make([]byte, cd.Share()*cd.Parts())...),
		wiretest.Handle(func(ctx context.Context, q *protocol.CompareRequest) (*protocol.CompareAnswer, error) {
			return r.list.Answer(ctx, q, nil)
		}, &protocol.CompareRequest{Nodes: make([]topology.NodeID, 6), After: []byte{1}, Digests: []uint64{1}}),
		wiretest.Handle(r.serveFolds, &protocol.FoldRequest{
			Of: protocol.BriefRequest{Sum: protocol.SumRequest{
				Batch: protocol.Batch{Class: pace.Repair, Parts: cd.Parts(), Cuts: []protocol.Cut{{PartSize: 300, Length: 300}, {PartSize: 1, Length: 1}}},
				Nodes: make([]topology.NodeID, 2), To: 1,
			}},
			Shape: shape, Holders: code.SetOf(0, 1), Groups: []uint16{0, 1},
		}),
		wiretest.Handle(r.serveFolds, &protocol.FoldRequest{
			Of: protocol.BriefRequest{Sum: protocol.SumRequest{
				Batch: protocol.Batch{Class: pace.Repair, Parts: cd.Parts(), Cuts: []protocol.Cut{{PartSize: 300, Length: 300}}},
				Nodes: make([]topology.NodeID, 2), To: 1,
			}},
			Shape: shape, Holders: code.SetOf(0, 1), Test: &protocol.FoldTest{Among: cd.SiteSet(0).Union(cd.SiteSet(1))},
		}),
		wiretest.Handle(r.poll, &protocol.GatewayPoll{Gateways: 1}),
	}
	for _, source := range plan.Sources {
		recipe, _ := source.MarshalBinary()
		handlers = append(handlers, wiretest.Handle(r.serveSum, &protocol.SumRequest{
			Batch:  protocol.Batch{Class: pace.Repair, Parts: cd.Parts(), Cuts: []protocol.Cut{{PartSize: 300, Length: 300}}},
			Source: recipe, Nodes: make([]topology.NodeID, len(source.Helpers)), To: 1,
		}))
	}
	wiretest.Fuzz(f, 256<<20, handlers...)
}
