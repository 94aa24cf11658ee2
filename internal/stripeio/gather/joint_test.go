package gather_test

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// Without these, six in each of two sites, only a joint solve gives the first data part.
var twelve = code.SetOf(0, 1, 2, 3, 4, 5, 12, 13, 14, 15, 16, 17)

func defaultVolume() *volume.Volume {
	return &volume.Volume{
		Shape: code.Shape{Profile: "local", Sites: 4, PerSite: 10}, Sites: []topology.SiteID{0, 1, 2, 3}, Nodes: make([]topology.NodeID, 48),
	}
}

func TestAJointSolveHoldsMemoryForTheWholeStripeThroughAllItsRounds(t *testing.T) {
	v := defaultVolume()
	size := v.Code().DataParts() * partSize
	memory, heldIn := buffer.NewBudget(size), 0
	isFree := func(n int) bool {
		release, free := memory.TryTake(n)
		if free {
			release()
		}
		return free
	}
	err := readParts(t, v, 2, twelve.With(6), 1, func(g *gather.Gatherer, task *gather.Task) {
		g.JointMemory, task.Unusable = memory, twelve
		task.Asking = func(code.Set) func() {
			if !isFree(2 * partSize) {
				heldIn++
			}
			return func() {}
		}
	})
	if err != nil || heldIn != 2 || !isFree(size) {
		t.Errorf("the read gave %v. It held the memory in %d rounds of 2, and gave it back: %v", err, heldIn, isFree(size))
	}
}

func TestNoJointSolveGoesRoundHelpersThatAreOnlySlowOrLate(t *testing.T) {
	for what, delay := range map[string]gather.Task{"slow": {Slow: twelve}, "late": {Late: twelve}} {
		var asked code.Set
		err := readParts(t, defaultVolume(), 2, code.Set{}, 1, func(_ *gather.Gatherer, task *gather.Task) {
			task.Slow, task.Late = delay.Slow, delay.Late
			task.Asking = func(helpers code.Set) func() { return func() { asked = asked.Union(helpers) } }
		})
		if err != nil || asked != code.SetOf(0) {
			t.Errorf("with %s helpers the read asked %v, and gave %v", what, asked, err)
		}
	}
}
