package gather_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// A batch's folds are added up, and must still show each stripe that was rebuilt wrong, and no other.
func TestABatchsFoldsShowEachWrongStripe(t *testing.T) {
	const stripes, partSize, forger, other = 60, 40, 5, 9
	none := func(code.Position, int) bool { return false }
	for name, c := range map[string]struct {
		wrong      []int // each has the same change, and the forger's fragment fits with it
		lacks      func(p code.Position, cut int) bool
		rounds     int // at most
		foldsCross int // for each holder, at most
	}{
		"all is right":                 {nil, none, 1, 0},
		"a holder has an empty disk":   {nil, func(p code.Position, _ int) bool { return p == other }, 2, 1},
		"a holder lacks some":          {nil, func(p code.Position, cut int) bool { return p == other && cut%3 == 0 }, 2, 2},
		"one is wrong":                 {[]int{7}, none, 3, 1 + stripes},
		"two would cancel":             {[]int{7, 8}, none, 3, 1 + stripes},
		"a holder lacks a wrong one":   {[]int{6, 7}, func(p code.Position, cut int) bool { return p == other && cut%3 == 0 }, 3, 2 + stripes},
		"the forger hides what it did": {[]int{7}, func(p code.Position, cut int) bool { return p == forger && cut == 7 }, 2, 2},
		"the forger keeps changing":    {[]int{7}, func(p code.Position, _ int) bool { return p == forger && rand.IntN(2) == 0 }, 3, 2 + stripes},
	} {
		v := &volume.Volume{Shape: code.Shape{Profile: "mbr", Sites: 4, PerSite: 4}, Sites: []topology.SiteID{0, 1, 2, 3}}
		cd := v.Code()
		v.Nodes = make([]topology.NodeID, cd.Fragments())
		encode := func(data []byte) [][]byte {
			coded := make([]byte, cd.Fragments()*cd.Parts()*partSize)
			cd.Encode(coded, data)
			return buffer.Rows(coded, cd.Fragments())
		}
		task, held := gather.Task{Volume: v, Batch: protocol.Batch{Class: pace.Repair}}, map[stripe.ID][][]byte{}
		var cuts []int
		for cut := range stripes {
			id, data := stripe.ID{0: byte(cut * 37), 1: byte(cut)}, make([]byte, cd.DataParts()*partSize) // in no order
			_, _ = rand.NewChaCha8([32]byte{byte(cut)}).Read(data)
			held[id] = encode(data)
			made := held[id][0]
			if slices.Contains(c.wrong, cut) {
				for i := range data {
					data[i] ^= byte(i)
				}
				junk := encode(data)
				if made, held[id][forger] = junk[0], junk[forger]; bytes.Equal(made, held[id][0]) {
					t.Fatal("the change does not reach the rebuilt fragment")
				}
			}
			task.Batch.Cuts = append(task.Batch.Cuts, protocol.Cut{Stripe: id, PartSize: partSize, Length: partSize})
			task.Out, cuts = append(task.Out, made), append(cuts, cut)
		}
		site := gather.NewSite(func(_ context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
			h, err := code.ParseHelper(q.Helper)
			if err != nil {
				return nil, err
			}
			pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
			var out []byte
			for i, cut := range q.Batch.Cuts {
				if c.lacks(h.Position, int(cut.Stripe[1])) {
					pieces.Lacks = append(pieces.Lacks, protocol.Lack{Cut: i, Position: h.Position})
					continue
				}
				for _, part := range buffer.Rows(held[cut.Stripe][h.Position], cd.Parts()) {
					fold := code.Fold(part, q.Batch.Fold.SeedOf(i))
					out = append(out, fold[:]...)
				}
			}
			pieces.Chunks = [][]byte{out}
			return pieces, nil
		})
		var calls, crossed atomic.Int64
		g := gather.Gatherer{Near: site, FarFolds: func(ctx context.Context, q *protocol.FoldRequest) (*protocol.Folds, error) {
			calls.Add(1)
			crossed.Add(int64(q.AnswerBytes(q.Holders.Len())))
			return site.Fold(ctx, q)
		}}

		found, _ := g.Contradicted(t.Context(), task, code.SetOf(0), cuts)
		if slices.Sort(found); !slices.Equal(found, c.wrong) {
			t.Errorf("%s: stripes %v are refused, and not %v", name, found, c.wrong)
		}
		rounds, each := int(calls.Load())/3, int(crossed.Load())/(12*cd.Parts()*code.FoldSize)
		if rounds > c.rounds || each > c.foldsCross {
			t.Errorf("%s: that took %d rounds, and %d folds of each holder", name, rounds, each)
		}
	}
}
