package schedule

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Takeover is for a Volume that is as volume.Volume.Offered gives it. All its positions in this site then count as dead, and so get
// targets as after any loss. But what is at risk, and what the work costs, go by the donor's nodes.
type Takeover struct {
	Recorded         *volume.Volume // as the map has it
	Donor            topology.SiteID
	Unusable, Absent code.Set // as in Job, but of Recorded
	Optional         bool     // it only evens the sites out
	Needless         bool     // so it is called off
	Unagreed         bool     // see volume.Volume.AwaitsConsent
}

// Copies says whether the share is read from its donor. Otherwise that has nothing left, and it is rebuilt as a lost site's is.
func (t *Takeover) Copies() bool {
	return t != nil && !t.Recorded.Positions(t.Donor).Minus(t.Unusable.Minus(t.Absent)).Empty()
}

// Restores says that the donor has lost more than it can rebuild by itself, so the takeover is a repair too.
func (t *Takeover) Restores() bool {
	return t.Recorded.Positions(t.Donor).Minus(t.Unusable.Minus(t.Absent)).Len() < t.Recorded.Code().Share()
}

// Takeover is nil for the job of a share that the site has.
func (job Job) Takeover() *Takeover {
	if job.from == nil {
		return nil
	}
	return job.from.Takeover
}

// reassess corrects a job for the share's not being lost.
func (t *Takeover) reassess(job *Job) {
	c := t.Recorded.Code()
	job.Missing = t.Unusable.Union(job.from.UnverifiedElsewhere)
	job.Margin, job.LostData = c.Margin(job.Missing), 0
	job.LowPriority = !t.Restores()
	job.Urgent = !job.LowPriority && c.Margin(t.Unusable) < volume.SafeMargin
}

// assignShare is assign for a takeover, which moves all of a share or nothing.
func (d *decision) assignShare(job *Job) {
	v, intent := job.from, job.from.IntentOf(d.ID)
	var moves []volume.Move
	if !v.Takeover.Needless {
		moves, _ = d.place(job, d.standing(job), job.wanted)
	}
	switch {
	case len(moves) < v.Width() && intent == nil:
		job.Blocked = NoRoom
		return
	case len(moves) < v.Width():
		moves, job.Needless = nil, true
	}
	for i := range moves {
		moves[i].Rebalance = v.Takeover.Optional
	}
	if v.Takeover.Unagreed {
		job.Blocked = NoConsent
	}
	d.sealFor(job, moves)
}
