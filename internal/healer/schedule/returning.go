package schedule

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// GainsByAwaiting says that a job would send less between sites once some dead positions are back, and that it is safe to count on
// them: its other lasting losses leave it volume.SafeMargin.
func (job *Job) GainsByAwaiting(returning code.Set) bool {
	wanted, later := job.wanted.Intersect(job.Unusable), job.Unusable.Minus(returning).Minus(job.Absent)
	if job.Takeover().Copies() || returning.Empty() || wanted.Empty() || job.from.Code().Margin(later) < volume.SafeMargin {
		return false
	}
	planner := job.site.Plans.For(job.site.Cluster, job.site.ID, job.from.Volume)
	plan := planner.Plan(wanted, job.Unusable)
	if plan == nil { // it would give up its stripes and replace their holders, only to fetch later what those have
		return true
	}
	if plan.CrossSite == 0 { // but with no holder to spare, only other sites can check what is rebuilt
		here := job.from.Positions(job.site.ID)
		return here.Minus(job.Unusable).Len() <= job.from.Code().Share() && !returning.Intersect(here).Empty()
	}
	left := wanted.Minus(returning)
	return left.Empty() || cheaper(planner.Plan(left, later), plan)
}

// GainsByMoreNodes says that a job needs the links, has no nodes yet for some lost slots, and can afford to wait for those. One repair
// of them all sends less between sites than several of a few each.
func (job *Job) GainsByMoreNodes() bool { return job.Crosses && !job.Urgent && !job.unplaced.Empty() }
