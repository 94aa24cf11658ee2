package core

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// ForReturning is why a job waits that would send bytes between sites for slots that are likely to come back.
const ForReturning = "waiting for nodes that are returning"

// ForNewNodes is why one waits that has no nodes yet for some lost slots, while empty nodes are being started.
const ForNewNodes = "waiting for more empty nodes to start"

// outage is a dead node, of any site. Nodes that died together probably lost power together, so once one of them is back with its data,
// the others have dead_after to follow. A node is back only once from each death, which bounds the wait. It is worth it, since a disk
// that returns brings more than the links could rebuild in that time.
type outage struct {
	since         time.Time // when this leader first knew it as dead
	expectedUntil time.Time
}

// noteReturns follows who is dead: this site's nodes by its own judgement, and the others' by the map.
func (c *Core) noteReturns() {
	dead := make(map[topology.NodeID]outage)
	note := func(id topology.NodeID) {
		o, known := c.outages[id]
		if !known {
			o.since = c.now
		}
		dead[id] = o
	}
	for _, n := range c.nodes {
		if n.State() == health.Dead {
			note(n.ID)
		}
	}
	for id, standing := range c.world.Standings {
		if standing.Dead && c.byID[id] == nil {
			note(id)
		}
	}
	for id, was := range c.outages {
		// Only this site's polls tell a disk that is back from an empty one that has taken its place.
		if n := c.byID[id]; n == nil || !n.State().Present() || len(n.slots) == 0 {
			continue
		}
		for other, o := range dead {
			if o.since.Sub(was.since).Abs() <= c.deadAfter()/2 {
				dead[other] = outage{o.since, c.now.Add(c.deadAfter())}
			}
		}
	}
	c.outages = dead
}

func (c *Core) awaitsReturns(j *job) bool {
	if len(c.outages) == 0 {
		return false
	}
	expected := func(id topology.NodeID) bool { return c.now.Before(c.outages[id].expectedUntil) }
	return j.order.GainsByAwaiting(c.world.Volumes[j.id].Where(expected))
}

// noteArrival is told of a node that has just started, or has answered this leader for the first time. One that is empty is likely
// to be followed by others, as when a site is set up again. Each counts once until no repair is left, which bounds the wait.
func (c *Core) noteArrival(n *node) {
	if len(n.slots) == 0 && !slices.Contains(c.history.arrived, n.ID) {
		c.history.arrived, c.history.arrivedAt = append(c.history.arrived, n.ID), c.now
	}
}

func (c *Core) awaitsNewNodes(j *job) bool {
	return j.order.GainsByMoreNodes() && c.now.Sub(c.history.arrivedAt) < c.deadAfter()
}
