package core

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A node may answer its polls and fail its work, as with a bad MTU or a firewall between nodes. No poll will ever
// find it dead, so each job keeps its own account of the nodes that it fills, until its swap.

// blame is one job's account of one node.
type blame struct {
	failures int // since the node last took a batch, or had a strike
	since    time.Time
	strikes  int // how often it has come to be no better than dead
}

// blameFor takes in that a node which the job fills gave no list, or did not take a batch. To give one up throws away what
// it has got, which may have crossed a link. So that waits for as long as a death would, unless the job is in danger.
func (c *Core) blameFor(j *job, h Holder) {
	if j.blames == nil {
		j.blames = make(map[topology.NodeID]blame)
	}
	b := j.blames[h.Node]
	if b.failures == 0 {
		b.since = c.now
	}
	b.failures++
	hasNothing := c.usage(h.Node, j.pass.volume.Slot(h.Position)).Bytes == 0
	if b.failures >= c.tuning.Postponements && (hasNothing || j.order.InDanger() || c.now.Sub(b.since) >= c.deadAfter()) {
		c.warn("a node keeps failing a repair", "volume", j.id, "node", c.world.Cluster.NodeName(h.Node))
		b = blame{strikes: b.strikes + 1}
	}
	j.blames[h.Node] = b
}

// strikes gives the nodes that have any.
func (j *job) strikes() (all map[topology.NodeID]int) {
	for id, b := range j.blames {
		if b.strikes > 0 && all == nil {
			all = make(map[topology.NodeID]int)
		}
		if b.strikes > 0 {
			all[id] = b.strikes
		}
	}
	return all
}

// unmendable says that a node cannot take what its slot of a volume lacks, by its own word or by its job's.
func (c *Core) unmendable(n *node, v volume.ID) bool {
	j := c.jobs[v]
	return n.unmendable(v) || j != nil && j.blames[n.ID].strikes > 0
}
