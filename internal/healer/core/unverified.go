package core

import (
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// mark says that a node's slot of some volume is unverified. A job clears only the marks that it saw
// before it listed, so each new reason makes a new mark.
type mark struct {
	node   *node
	number uint64
	damage uint64 // as the node counts it, if that is the reason
}

// markOf gives the zero mark for a slot that is verified.
func (c *Core) markOf(v volume.ID, id topology.NodeID) mark {
	for _, m := range c.unverified[v] {
		if m.node.ID == id {
			return m
		}
	}
	return mark{}
}

func (c *Core) mark(v volume.ID, n *node, damage uint64) {
	c.unmark(v, c.markOf(v, n.ID))
	c.lastMark++
	n.marks++
	delete(c.sizes, v)
	c.unverified[v], c.stale = append(c.unverified[v], mark{n, c.lastMark, damage}), true
}

// unmark says whether the mark still stood.
func (c *Core) unmark(v volume.ID, m mark) bool {
	if !slices.Contains(c.unverified[v], m) {
		return false
	}
	m.node.marks--
	delete(c.sizes, v)
	c.unverified[v] = without(c.unverified[v], m)
	if len(c.unverified[v]) == 0 {
		delete(c.unverified, v)
	}
	return true
}

// noteBoot marks every slot of a node that has restarted. A seal that is on its way may make the node a
// target too, but the job that follows lists a target anyway.
func (c *Core) noteBoot(n *node, boot health.Boot) {
	if boot != n.boot && boot != n.verified {
		clear(n.mended)
		for _, v := range c.volumes() {
			c.noteClaim(n, v)
			if c.involves(v, n.ID) {
				c.mark(v.ID, n, 0)
			}
		}
		c.stale = true
	}
	n.boot = boot
}

// noteDamage marks the slots in which a node has found bad fragments since they were last repaired.
func (c *Core) noteDamage(n *node, damage map[volume.ID]uint64) {
	maps.DeleteFunc(n.mended, func(id volume.ID, count uint64) bool { return damage[id] != count })
	for _, id := range slices.Sorted(maps.Keys(damage)) {
		switch v, count := c.world.Volumes[id], damage[id]; {
		case v == nil && id >= c.world.NextVolume || n.mended[id] == count:
		case v == nil || !c.involves(v, n.ID): // a restore has left the volume out, or the node has no part in it
			n.mended[id] = count
		case c.markOf(id, n.ID).damage != count:
			c.warn("a node has lost fragments", "node", n.Name, "volume", id)
			c.mark(id, n, count)
		}
	}
}

func (e FoundLacking) applyTo(c *Core) {
	if n := c.byID[e.Node]; n != nil && c.markOf(e.Volume, e.Node) == (mark{}) {
		c.mark(e.Volume, n, 0)
	}
}

// dropIdleMarks forgets the marks of nodes that no longer have a part in the volume.
func (c *Core) dropIdleMarks(v *volume.Volume) {
	for _, m := range c.unverified[v.ID] {
		if !c.involves(v, m.node.ID) || c.byID[m.node.ID] != m.node {
			c.unmark(v.ID, m)
		}
	}
}

// involves says whether a node has a slot of the volume, is to get one, or claims one.
func (c *Core) involves(v *volume.Volume, id topology.NodeID) bool {
	if n := c.byID[id]; n != nil {
		if _, stands := c.claimOf(n, v); stands {
			return true
		}
	}
	intent := v.IntentOf(c.site)
	return slices.Contains(v.Nodes, id) ||
		intent != nil && slices.ContainsFunc(intent.Moves, func(m volume.Move) bool { return m.To == id })
}
