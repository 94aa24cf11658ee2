package core

import (
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// The methods in this file change nothing.

// Node is what the core thinks of one of the site's nodes. It takes one that is not in the cluster file for dead.
func (c *Core) Node(id topology.NodeID) health.Node {
	n := c.byID[id]
	if n == nil {
		return health.Node{Absent: true, Fault: health.Silent, Dead: true}
	}
	return c.stateOf(n)
}

func (c *Core) stateOf(n *node) health.Node {
	s := n.State()
	return health.Node{
		Disk: n.disk, Absent: !s.Present(), Fault: n.Fault(), Dead: s == health.Dead, Slow: s == health.Slow, Weak: s == health.Weak,
		Flapping: n.Flapping() && !c.siteFlaps, Unverified: n.marks > 0, Draining: c.world.Draining[n.ID], Maintenance: c.world.Maintenance[n.ID],
		Lasting: (s == health.Slow || s == health.Weak) && n.Ailed(c.now) >= health.Lasting,
	}
}

// Rates is health.Peer.Rates of one of the site's nodes.
func (c *Core) Rates(id topology.NodeID) (own, usual float64) { return c.byID[id].Rates() }

// Mended is the damage that a node may forget, for its next poll.
func (c *Core) Mended(id topology.NodeID) map[volume.ID]uint64 {
	if n := c.byID[id]; n != nil {
		return maps.Clone(n.mended)
	}
	return nil
}

// Patience is how long a poll may take.
func (c *Core) Patience() time.Duration {
	if len(c.nodes) == 0 {
		return health.AnswerLimit
	}
	return c.nodes[0].Patience()
}

// Gateways are this site's that answer, in the order of the cluster file.
func (c *Core) Gateways() (names []string) {
	for _, g := range c.gateways {
		if !g.Missed() {
			names = append(names, g.name)
		}
	}
	return names
}

// View is what is wrong in this site, for its gateways to pass on. It crosses the links with every probe, so it has
// only the facts that reads and writes go by.
func (c *Core) View() (v placement.View) {
	for _, n := range c.nodes {
		state := c.stateOf(n)
		switch {
		case n.Stalling():
			state = health.Node{Slow: true, Fault: health.Hung, Maintenance: state.Maintenance}
		case n.Missed():
			state = health.Node{Absent: true, Maintenance: state.Maintenance}
		default: // also if it has yet to be polled, so that a new leader stops no request
			state.Absent, state.Fault, state.Unverified = false, "", false
		}
		v.Set(n.ID, state)
	}
	v.Bottleneck = c.detour.Node // until then a read is better off on one weak disk than on ten others
	v.AtLimit = c.space.Needed > c.space.Limit
	v.PackRoom = v.AtLimit && c.space.Needed <= placement.PackLimit(c.space.Limit)
	v.Strained, v.Access = c.seeks && c.burst, c.access
	return v
}

// Space is as of the last Tick, and zero before the first.
func (c *Core) Space() Space { return c.space }

// Views has this site's, and that of each site that one of its gateways reaches. With no gateway
// to ask, nothing is known of the others.
func (c *Core) Views() (views map[topology.SiteID]placement.View, known bool) {
	views = make(map[topology.SiteID]placement.View)
	for _, g := range c.gateways {
		if g.State().Present() {
			maps.Copy(views, g.views)
			known = true
		}
	}
	views[c.site] = c.View()
	return views, known
}

// Missing gives this site's positions that are unverified, or whose nodes are absent or dead.
func (c *Core) Missing(v *volume.Volume) (s code.Set) {
	for p := range v.Positions(c.site).All() {
		if !c.present(v.Nodes[p]) || c.markOf(v.ID, v.Nodes[p]) != (mark{}) {
			s = s.With(p)
		}
	}
	return s
}

// Fullest stands for a complete slot of the volume.
func (c *Core) Fullest(v *volume.Volume) (most Usage) {
	for p := range v.Positions(c.site).All() {
		if u := c.usage(v.Nodes[p], v.Slot(p)); u.Bytes > most.Bytes {
			most = u
		}
	}
	return most
}

// JobStatus is one job that is needed.
type JobStatus struct {
	report.Job
	State State
	Waits string // why it does not run, if it does not
	Order schedule.Job
	Stuck string // why it gets nowhere, if it has no room or keeps failing
}

// Queue gives the jobs, most urgent first as of the last Tick.
func (c *Core) Queue() []JobStatus {
	queue := make([]JobStatus, len(c.queue))
	for i, j := range c.queue {
		queue[i] = JobStatus{c.entry(j), j.state, j.waits, j.order, ""}
		if j.waits == schedule.NoRoom {
			queue[i].Stuck = j.waits
		} else if j.failedAttempts >= c.tuning.Postponements {
			queue[i].Stuck = j.trouble
		} else if j.failedBefore || len(j.givenUp) > 0 && j.failedAttempts > 0 {
			queue[i].Stuck = "nodes that answer their polls keep failing it"
		}
	}
	return queue
}

// Detour is the way round a weak disk, as of the last Tick.
func (c *Core) Detour() schedule.Detour { return c.detour }

// Drains says that rebalancing takes a weak disk's slots away, whenever the site is calm.
func (c *Core) Drains(id topology.NodeID) bool { return slices.Contains(c.drained, id) }

// Finished gives the latest jobs that rebuilt anything, oldest first.
func (c *Core) Finished() []report.Job { return slices.Clone(c.history.done) }

// LastDeath is when a node last came to count as dead, or zero.
func (c *Core) LastDeath() time.Time { return c.history.lastDeath }

// HealedAt is when the last repair ended, or zero.
func (c *Core) HealedAt() time.Time { return c.history.healedAt }
