package schedule

import (
	"cmp"
	"time"
)

// mostMending is for how many times dead_after a volume may wait for another site's spares. A gap is tried again as often.
const mostMending = 16

// awaitsMending says that too much is missing for this site to rebuild its share, unless others first repair themselves from spares.
// To go on would fetch pieces in vain, and record stripes as lost that are about to return. Only those sites know whether they
// have the spares. But they end their repairs either way, and then count as whole here.
func (job *Job) awaitsMending(deferred time.Duration) bool {
	d, v, c := job.site, job.from, job.from.Code()
	if d.Cluster.Spares == 0 || job.Margin >= 0 || deferred >= mostMending*d.Cluster.Timing.DeadAfter {
		return false
	}
	ours, later := job.Missing.Intersect(v.Positions(d.ID)), job.Missing
	if c.BeyondSpares(ours, v.Spares.Len()).Empty() {
		return false
	}
	for _, site := range v.Sites {
		// Two sites must not wait for each other, so the one with fewer losses goes first.
		theirs := job.Missing.Intersect(v.Positions(site))
		if cmp.Or(theirs.Len()-ours.Len(), int(site)-int(d.ID)) < 0 && c.BeyondSpares(theirs, d.Cluster.Spares).Empty() {
			later = later.Minus(theirs)
		}
	}
	return !c.Decodable(job.Missing) && c.Decodable(later)
}
