package core

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A node may answer its polls and fail its work, as with a bad MTU or a firewall between nodes. No poll will ever
// find it dead, so each job keeps its own account of the nodes that it fills, until its swap.

// blame is one job's account of one node.
type blame struct {
	failures int // since the node last took a batch
	since    time.Time
}

// blameFor takes in that a node which the job fills gave no list, or did not take a batch. To give one up throws away what
// it has got, which may have crossed a link. So that waits for as long as a death would, unless the job is in danger.
func (c *Core) blameFor(j *job, h Holder) {
	if j.blames == nil {
		j.blames = make(map[topology.NodeID]blame)
	}
	if slices.Contains(j.givenUp, h.Node) {
		return
	}
	b := j.blames[h.Node]
	if b.failures == 0 {
		b.since = c.now
	}
	b.failures++
	hasNothing := c.usage(h.Node, j.pass.volume.Slot(h.Position)).Bytes == 0
	if b.failures >= c.tuning.Postponements && (hasNothing || j.order.InDanger() || c.now.Sub(b.since) >= c.deadAfter()) {
		c.warn("a node keeps failing a repair", "volume", j.id, "node", c.world.Cluster.NodeName(h.Node))
		j.givenUp = append(slices.Clip(j.givenUp), h.Node)
	}
	j.blames[h.Node] = b
}

// weigh takes in what a batch's outcome says of its worker and its holders.
func (c *Core) weigh(j *job, b *batch, e Rebuilt) {
	holds := func(n *node) bool { return slices.Contains(b.holders, n) }
	switch {
	case e.Err == nil && len(e.Postponed)+len(e.Failed) < len(b.stripes):
		j.failedBefore = false
		for _, n := range b.holders {
			delete(j.blames, n.ID)
		}
	case e.Err != nil && !holds(b.worker): // either may be at fault, which the holder's own attempt will show
		j.unfit = append(slices.DeleteFunc(without(j.unfit, b.worker), holds), b.worker)
	case e.Err != nil && j.state != Stopping: // batches that fail together count once
		for _, h := range j.pass.holders(b.wanted) {
			c.blameFor(j, h)
		}
	case e.Err == nil && j.failedAttempts > c.tuning.Postponements: // it may be the worker that reaches no helper
		j.unfit = append(without(j.unfit, b.worker), b.worker)
	}
}

// failingTargets gives the positions whose targets have failed a job themselves. Any worker may restart, so one batch that was
// not delivered says nothing. Two in a row have only their holders in common.
func (c *Core) failingTargets(j *job, v *volume.Volume) (failing code.Set) {
	destined := v.Destined(c.site)
	for p := range v.Positions(c.site).All() {
		if j.failedBatches > 1 || j.blames[destined[p]].failures > 0 {
			failing = failing.With(p)
		}
	}
	return failing
}

// unfitFor gives the nodes that are not to work on a batch. If that would leave none, all get another chance.
func (j *job) unfitFor(b *batch) []*node {
	fit := func(n *node) bool { return !slices.Contains(j.unfit, n) }
	if !slices.ContainsFunc(b.holders, fit) && !slices.ContainsFunc(b.reads, func(r diskLoad) bool { return fit(r.node) && r.node.State() <= health.Weak }) {
		j.unfit = nil
	}
	return j.unfit
}

// unmendable says that a node cannot take what its slot of a volume lacks, by its own word or by its job's.
func (c *Core) unmendable(n *node, v volume.ID) bool {
	j := c.jobs[v]
	return n.unmendable(v) || j != nil && slices.Contains(j.givenUp, n.ID)
}
