package core

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// A batch is told where the volume's spare parities are, and its worker uses them for losses that would otherwise need the links.
// They are a cache, so a job waits for one only as the last way to save a stripe.

func (n *node) present() bool { return n.State().Present() }

// spareNodes gives the nodes with the fullest copies of a volume's spares, among those that pass a test.
func (c *Core) spareNodes(v *volume.Volume, test func(*node) bool) (nodes volume.SpareNodes) {
	for spare := range nodes {
		if best := c.fullestSpare(v, spare, test); best.node != nil {
			nodes[spare] = best.node.ID
		}
	}
	return nodes
}

// offerSpares leaves out the nodes that have failed the job since they last started, unless there is no plan without them.
// A node may answer its polls and nothing else, and each batch would then wait for it.
func (c *Core) offerSpares(j *job, b *batch, planner schedule.Planner) {
	all := c.spareNodes(b.volume, (*node).present)
	b.spareNodes = c.spareNodes(b.volume, func(n *node) bool { return n.present() && j.silentSpares[n.ID] != n.boot })
	if b.spareNodes != all && planner.With(b.spareNodes.Set()).Plan(b.wanted, b.unusable) == nil {
		b.spareNodes = all
	}
	for spare := range b.spareNodes.Set().All() {
		b.spareBoots[spare] = c.byID[b.spareNodes[spare]].boot
	}
}

// noteSpares takes in what a batch's worker says of them.
func (j *job) noteSpares(b *batch, e Rebuilt) {
	for spare := range (e.JunkSpares & b.spareNodes.Set()).All() {
		j.junkSpares[spare] = b.spareNodes[spare]
	}
	for spare := range (e.SilentSpares & b.spareNodes.Set()).All() {
		if j.silentSpares == nil {
			j.silentSpares = make(map[topology.NodeID]health.Boot)
		}
		j.silentSpares[b.spareNodes[spare]] = b.spareBoots[spare]
	}
}

// dropJunk comes after the swap, and not at all with a gap. A spare with some junk may still be all that can save other stripes.
func (c *Core) dropJunk(j *job) {
	v := c.world.Volumes[j.id]
	for spare := range j.junkSpares.Set().All() {
		if v != nil && len(v.Gaps) == 0 {
			c.send(DropJunk{j.junkSpares[spare], j.pass.volume.SpareSlot(c.site, spare)})
		}
	}
}

// lacksSpare says that a node whose spare a batch reads has gone since it was planned.
func (c *Core) lacksSpare(b *batch) bool {
	return slices.ContainsFunc(slices.Collect(b.sparesRead.All()), func(spare int) bool { return !c.present(b.spareNodes[spare]) })
}

// awaitsSpare says that a stripe of which too little is left may yet be saved by a spare that has not answered for it.
// A node that is absent is waited for until it is dead, and one that only seems well for a few attempts.
func (c *Core) awaitsSpare(j *job, f failure, gone code.Set) bool {
	v := j.pass.volume
	hoped := c.spareNodes(v, func(n *node) bool {
		return n.State() == health.Absent || n.present() && j.failedAttempts < c.tuning.Postponements
	}).Set()
	return hoped&^f.sparesTried != 0 && c.plans.For(c.world.Cluster, c.site, v).With(hoped|f.sparesTried).Plan(f.wanted, gone) != nil
}
