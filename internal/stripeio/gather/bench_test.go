package gather_test

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// The nodes and the network cost nothing here, so this is what gateways spend on planning, handing pieces on and decoding.
func BenchmarkReadOfTwoMB(b *testing.B) {
	v := defaultVolume()
	c, cluster := v.Code(), simulate.Uniform("rs", len(v.Sites), 3, 1, 1, 0)
	partSize := c.PartSize(2e6)
	fragment, out := make([]byte, c.Parts()*partSize), make([]byte, c.DataParts()*partSize)
	site := gather.NewSite(func(_ context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
		pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
		if pieces.Chunks = [][]byte{q.Into}; q.Into == nil {
			pieces.Chunks[0] = fragment
		}
		return pieces, nil
	})
	g := gather.Gatherer{
		Cluster: func() *topology.Cluster { return cluster }, Near: site,
		Far: func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			pieces, _, err := site.Sum(ctx, q)
			return pieces, err
		},
	}
	task := gather.Task{
		Volume: v, Out: [][]byte{out}, Batch: protocol.Batch{Cuts: []protocol.Cut{{PartSize: uint32(partSize), Length: uint32(partSize)}}},
		Plan: func(s code.Situation) (*code.Plan, error) { return c.PlanRead(0, c.DataParts(), s) },
	}
	b.ReportAllocs()
	for b.Loop() {
		if g.Site = (g.Site + 1) % 4; g.Run(b.Context(), task).Errs[0] != nil {
			b.Fatal("the read failed")
		}
	}
}
