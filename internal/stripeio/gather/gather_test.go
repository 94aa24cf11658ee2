package gather_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// A range that lies in two sites loses one of them. The other's pieces, which came without their slack, would decode it.
func TestPiecesWithoutTheirSlackDecodeNothingElse(t *testing.T) {
	const partSize = 1000
	v := &volume.Volume{Shape: code.Shape{Profile: "rs", Sites: 4, PerSite: 3}, Sites: []topology.SiteID{0, 1, 2, 3}, Nodes: make([]topology.NodeID, 12)}
	c, cluster := v.Code(), simulate.Uniform("rs", 4, 3, 1, 1, 0)
	data, fragments := make([]byte, c.DataParts()*partSize), make([]byte, 12*partSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	c.Encode(fragments, data)
	site := gather.NewSite(func(_ context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
		h, err := code.ParseHelper(q.Helper)
		if err != nil || c.Site(h.Position) == 1 {
			return nil, errors.New("no answer")
		}
		pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
		pieces.Chunks = [][]byte{bytes.Clone(fragments[int(h.Position)*partSize:][:partSize])}
		return pieces, nil
	})
	trimmed := false
	g := gather.Gatherer{
		Site: 3, Cluster: func() *topology.Cluster { return cluster }, Near: site,
		Far: func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			pieces, _, err := site.Sum(ctx, q)
			if err != nil {
				return nil, err
			}
			if q.From == 0 && q.Slack.Head > 0 {
				trimmed = true
			}
			err = pieces.Trim(q.Slack)
			pieces.Pad(q.Slack, q.Into)
			return pieces, err
		},
	}
	const offset, length = 2*partSize + 500, partSize
	w, out := c.Windows(partSize, offset, length)[0], make([]byte, 2*partSize)
	result := g.Run(t.Context(), gather.Task{
		Volume: v, Out: [][]byte{out}, Slack: w.Slack,
		Batch: protocol.Batch{Cuts: []protocol.Cut{{PartSize: partSize, Length: partSize}}},
		Plan:  func(s code.Situation) (*code.Plan, error) { return c.PlanRead(w.First, w.Count, s) },
	})
	if result.Errs[0] != nil || !trimmed || !bytes.Equal(out[500:][:length], data[offset:][:length]) {
		t.Errorf("wrong bytes, or nothing was left off (%v): %v", trimmed, result.Errs[0])
	}
}
