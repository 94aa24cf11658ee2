package gather_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// Helpers that fail have first filled their place with junk, as a call that breaks off may.
func TestPlainPiecesAreReceivedInTheOutputAndOutlastAFailure(t *testing.T) {
	const partSize = 40
	random := rand.New(rand.NewPCG(1, 2))
	for _, profile := range []string{"local", "mbr", "rs"} {
		shape := code.Shape{Profile: profile, Sites: 4, PerSite: 4}
		v := &volume.Volume{Shape: shape, Sites: []topology.SiteID{0, 1, 2, 3}, Nodes: make([]topology.NodeID, 4*shape.Width())}
		c, cluster := v.Code(), simulate.Uniform(profile, 4, 6, 1, 1, 0)
		data, coded := make([]byte, c.DataParts()*partSize), make([]byte, c.Fragments()*c.Parts()*partSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		c.Encode(coded, data)
		parts := buffer.Rows(coded, c.Fragments()*c.Parts())
		for round := range 200 {
			var failing code.Set
			for range round % 4 {
				failing = failing.With(code.Position(random.IntN(c.Fragments())))
			}
			first := random.IntN(c.DataParts())
			count := 1 + random.IntN(c.DataParts()-first)
			if round == 0 {
				first, count = 0, c.DataParts()
			}
			var placed atomic.Int64
			site := gather.NewSite(func(_ context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
				h, _ := code.ParseHelper(q.Helper)
				if failing.Has(h.Position) {
					copy(q.Into, bytes.Repeat([]byte{7}, len(q.Into)))
					return nil, errors.New("no answer")
				}
				var read [][]byte
				for _, part := range h.Parts {
					read = append(read, parts[int(h.Position)*c.Parts()+part])
				}
				piece := bytes.Join(read, nil)
				if h.Combine != nil {
					piece = make([]byte, h.Rows()*partSize)
					h.Combine.Run(buffer.Rows(piece, h.Rows()), read)
				}
				if len(q.Into) == len(piece) {
					placed.Add(int64(copy(q.Into, piece)))
					piece = q.Into
				}
				pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
				pieces.Chunks = [][]byte{piece}
				return pieces, nil
			})
			g := gather.Gatherer{
				Site: topology.SiteID(round / 4 % 4), Cluster: func() *topology.Cluster { return cluster }, Near: site,
				Far: func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
					pieces, _, err := site.Sum(ctx, q)
					return pieces, err
				},
			}
			out := make([]byte, count*partSize)
			result := g.Run(t.Context(), gather.Task{
				Volume: v, Out: [][]byte{out}, Batch: protocol.Batch{Cuts: []protocol.Cut{{PartSize: partSize, Length: partSize}}},
				Plan: func(s code.Situation) (*code.Plan, error) { return c.PlanRead(first, count, s) },
			})
			if result.Errs[0] != nil || !bytes.Equal(out, data[first*partSize:][:len(out)]) {
				t.Fatalf("%s: %d parts from %d in site %d, without %v: wrong bytes, or %v", profile, count, first, g.Site, failing, result.Errs[0])
			}
			if round == 0 && profile == "local" && int(placed.Load()) != len(out) {
				t.Errorf("of a sound stripe's %d bytes, %d were received in their place", len(out), placed.Load())
			}
		}
	}
}
