package core

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// disksSeek says whether the site's disks do. One such disk in a plan sets the pace for all the others, so a
// quarter of them is enough.
func (c *Core) disksSeek() bool {
	seeking := 0
	for _, n := range c.nodes {
		if n.seeks {
			seeking++
		}
	}
	return 4*seeking >= len(c.nodes)
}

// spare leaves one helper out of a plan, if that sweeps no more disks and sends no more between sites. With one loss
// in a site, it turns eleven half fragments into ten whole ones. That doubles the work of the site's network, but
// a disk that seeks passes over the other half no faster than it reads it, and so one disk is free.
//
// It picks a helper that is slow to answer, or else on such disks the one with the longest queue. Going by what
// a disk has to do in the whole heal would leave the busiest idle at first, and working alone at the end.
func (c *Core) spare(b *batch, planner schedule.Planner, plan *schedule.Plan) (*schedule.Plan, code.Set) {
	if plan == nil || len(plan.Reads) == 0 {
		return plan, code.Set{}
	}
	burden := func(r schedule.Read) (state health.State, bytes int64) {
		if n := c.byID[b.volume.Nodes[r.Position]]; n != nil {
			return n.State(), n.booked.disk[margins-1]
		}
		return health.Up, 0
	}
	busiest := slices.MaxFunc(plan.Reads, func(a, b schedule.Read) int {
		aState, aBytes := burden(a)
		bState, bBytes := burden(b)
		return cmp.Or(cmp.Compare(aState, bState), cmp.Compare(aBytes, bBytes))
	})
	if state, _ := burden(busiest); state == health.Up && !c.seeks {
		return plan, code.Set{}
	}
	other := planner.Plan(b.wanted, b.unusable.With(busiest.Position))
	if other == nil || other.CrossSite > plan.CrossSite+1e-9 || other.Helpers.Len() > plan.Helpers.Len() {
		return plan, code.Set{}
	}
	return other, code.SetOf(busiest.Position)
}

// memory gives the bytes of pieces that one batch may take in, and that one worker may hold.
func (c *Core) memory() (batch, worker int64) {
	if c.seeks {
		return c.tuning.BatchIntake, c.tuning.WorkerMemory
	}
	return c.tuning.ShortIntake, c.tuning.ShortMemory
}
