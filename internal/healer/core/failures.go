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
	sparesTried   code.SpareSet
	why           string
	spared        bool // so it may be neither dead nor committed
}

func (p *pass) noteFailures(b *batch, answer Rebuilt) {
	index := make(map[stripe.ID]int, len(answer.Failed))
	for i, id := range answer.Failed {
		index[id] = i
	}
	for _, s := range b.stripes {
		if i, failed := index[s.ID]; failed {
			f := failure{Entry: s, after: b.after, wanted: b.wanted, lacks: b.far.Lacking, why: answer.Why}
			f.sparesTried = b.spareNodes.Set() &^ answer.SilentSpares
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
	var spared []Stripe
	for i, f := range failures {
		ids[i] = f.ID
		// It may be of a slow write. But it may be garbage too, so a helper that stays silent is not waited for without end.
		if j.failedAttempts < c.tuning.Postponements && !c.hopeless(j, f) {
			spared, failures[i].spared = append(spared, Stripe{Entry: f.Entry}), true
		}
	}
	c.enter(j, Settling)
	c.send(Settle{Call: c.begin(j, new(call)), Volume: j.pass.volume, Stripes: ids, Spared: spared})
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

// hopeless says that waiting for silent helpers would not cure a failure.
func (c *Core) hopeless(j *job, f failure) bool {
	p := j.pass
	removed := p.volume.Where(func(id topology.NodeID) bool { return c.world.Cluster.Node(id) == nil })
	dead := j.order.Unusable.Minus(j.order.Absent)
	if t := j.order.Takeover(); t != nil { // its job counts the whole share as dead
		dead = t.Unusable.Minus(t.Absent)
	}
	gone := dead.Union(removed).Union(f.lacks).Union(p.staying(f.wanted))
	return p.volume.Excuses(volume.Stripe{ID: f.ID, Length: f.Length}, f.wanted, gone) && !c.awaitsSpare(j, f, gone)
}

// excuse lets the job go on without the stripes that too few fragments remain of. One whose helpers are
// only absent delays the swap, but not the other stripes.
func (c *Core) excuse(j *job) {
	p, left := j.pass, 0
	for _, f := range p.failures {
		if !f.spared && c.hopeless(j, f) {
			p.findings.Add(p.volume, volume.Stripe{ID: f.ID, Length: f.Length}, f.wanted)
			if f.ID.Segment() { // it may be the log's last
				p.blind, p.doubtful, p.findings.Heirs = true, true, p.duties
			}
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
