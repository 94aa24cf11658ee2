package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Recoding has the turn when memory comes free, and repair is next. If recoding then gave way, it would
// wait for the turn with the memory, and repair for the memory with the turn.
func TestRepairAndRecodingDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
		v := &volume.Volume{ID: 1, Epoch: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 18)}
		n, m, _ := alone(t, v)
		n.helping[pace.Repair] = buffer.NewBudget(1) // enough for one call at a time
		plan, err := v.Code().PlanRepair(code.SetOf(0), code.Situation{Unusable: code.SetOf(0)})
		if err != nil {
			t.Fatal(err)
		}
		helper, _ := plan.Sources[0].Helpers[0].MarshalBinary()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		unsent := make(chan struct{})
		var calls sync.WaitGroup
		for _, class := range []pace.Class{pace.Repair, pace.Recode, pace.Repair} {
			calls.Go(func() {
				b := protocol.Batch{Class: class, Volume: v.ID, Parts: v.Code().Parts(), Cuts: []protocol.Cut{{Stripe: m.ID, PartSize: 1, Length: 1}}}
				pieces, err := n.help(ctx, &protocol.HelpRequest{Batch: b, Helper: helper})
				if err != nil {
					t.Errorf("class %d: %v", class, err)
					return
				}
				<-unsent
				pieces.Release()
			})
			synctest.Wait()
		}
		close(unsent)
		calls.Wait()
	})
}
