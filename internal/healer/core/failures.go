package core

import (
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// failure is a stripe that a batch could not rebuild. A job lists no further while it has any. Once its other
// batches are done, it drops those that the catalog calls dead, and has a salvage look for the others.
// Each of those is recorded as a gap if waiting would not cure it, and otherwise delays the swap.
type failure struct {
	stripe.Entry
	after         stripe.ID // as in run
	wanted, lacks code.Set
	why           string
}

func (p *pass) noteFailures(b *batch, answer Rebuilt) {
	index := make(map[stripe.ID]int, len(answer.Failed))
	for i, id := range answer.Failed {
		index[id] = i
	}
	for _, s := range b.stripes {
		if i, failed := index[s.ID]; failed {
			f := failure{Entry: s, after: b.after, wanted: b.wanted, lacks: b.far.Lacking, why: answer.Why}
			if i < len(answer.Lacks) {
				f.lacks = f.lacks.Union(answer.Lacks[i])
			}
			p.failures = append(p.failures, f)
		}
	}
}

// forgetFailures has them listed again.
func (p *pass) forgetFailures() {
	for _, f := range p.failures {
		p.rewind(f.after)
	}
	p.failures = nil
}

func (c *Core) settleFailures(j *job) {
	failures := j.pass.failures
	slices.SortFunc(failures, func(a, b failure) int { return a.ID.Compare(b.ID) })
	ids := make([]stripe.ID, len(failures))
	for i, f := range failures {
		ids[i] = f.ID
	}
	c.enter(j, Settling)
	c.send(Settle{Call: c.begin(j, new(call)), Volume: j.id, Stripes: ids})
}

// takeFailures goes on from the catalog's answer.
func (c *Core) takeFailures(j *job, dead map[stripe.ID]bool) {
	p := j.pass
	p.failures = slices.DeleteFunc(p.failures, func(f failure) bool { return dead[f.ID] })
	for _, f := range p.failures {
		j.lacking, c.stale = j.lacking.Union(f.wanted), true
	}
	c.excuse(j)
	c.enter(j, Rebuilding)
}

// excuse lets the job go on without the stripes that too few fragments remain of. One whose helpers are
// only absent delays the swap, but not the other stripes.
func (c *Core) excuse(j *job) {
	p, left := j.pass, 0
	removed := p.volume.Where(func(id topology.NodeID) bool { return c.world.Cluster.Node(id) == nil })
	lost := j.order.Unusable.Minus(j.order.Absent).Union(removed)
	for _, f := range p.failures {
		s := volume.Stripe{ID: f.ID, Length: f.Length}
		if p.volume.Excuses(s, f.wanted, lost.Union(f.lacks).Union(p.staying(f.wanted))) {
			p.findings.Add(p.volume, s, f.wanted)
			continue
		}
		left++
		if left == 1 {
			p.stuck = fmt.Sprintf("stripe %v: %s", f.ID, f.why)
		}
	}
	if excused := len(p.failures) - left; excused > 0 {
		c.warn("a repair goes on without stripes that have too few fragments", "volume", j.id, "stripes", excused)
	}
	p.failures = nil
}
