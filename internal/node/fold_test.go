package node

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// foldTogether has six holders ask for folds while the disk is busy, and gives how often the fragment was read.
func foldTogether(t *testing.T, firstHangsUp bool) int64 {
	shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
	v := &volume.Volume{ID: 1, Epoch: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 18)}
	n, m, fragments := alone(t, v)
	helper, _ := v.Code().Copy(0).Helpers[0].MarshalBinary()
	busy, err := n.disk.Take(t.Context(), priority(pace.Repair, 0))
	if err != nil {
		t.Fatal(err)
	}
	first, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	var calls sync.WaitGroup
	for seed, ctx := uint32(0), first; seed < 6; seed, ctx = seed+1, t.Context() {
		calls.Go(func() {
			b := protocol.Batch{
				Class: pace.Repair, Volume: v.ID, Parts: v.Code().Parts(), Cuts: []protocol.Cut{{Stripe: m.ID, PartSize: 1, Length: 1}},
				Fold: &protocol.Folding{Seed: 1000 * seed},
			}
			var want []byte
			for _, part := range buffer.Rows(fragments[0], b.Parts) {
				fold := code.Fold(part, b.Fold.SeedOf(0))
				want = append(want, fold[:]...)
			}
			pieces, err := n.help(ctx, &protocol.HelpRequest{Batch: b, Helper: helper})
			if ctx.Err() == nil && (err != nil || !bytes.Equal(pieces.Bytes(), want) || pieces.RequestHash != b.RequestHash(helper)) {
				t.Errorf("holder %d has not got the folds for its own seed: %v", seed, err)
			}
		})
		synctest.Wait()
	}
	if firstHangsUp {
		hangUp()
		synctest.Wait()
	}
	busy.End()
	calls.Wait()
	return n.swept.Load() / int64(len(fragments[0]))
}

func TestFoldsThatAreAskedForTogetherShareOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if reads := foldTogether(t, false); reads != 1 {
			t.Errorf("the fragment was read %d times", reads)
		}
	})
}

func TestAnAskerThatHangsUpKeepsNoOtherFromItsFolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { foldTogether(t, true) })
}
