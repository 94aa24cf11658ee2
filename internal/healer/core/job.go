package core

import (
	"errors"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// State is where a job stands.
type State uint8

// The states.
const (
	Waiting    State = iota // for an intent, or to be admitted
	Resting                 // after a failed attempt
	Sealing                 // its intent is on its way to the map
	Listing                 // it has yet to get its first page
	Rebuilding              // it hands out batches, and lists a page ahead
	Settling                // it asks the catalog about stripes that failed
	Swapping                // its swap is on its way to the map
	Stopping                // it waits for its last batches
)

func (s State) String() string {
	return [...]string{"waiting", "resting", "sealing", "listing", "rebuilding", "settling", "swapping", "stopping"}[s]
}

// underWay is true of the states in which a job works under an intent.
func (s State) underWay() bool { return s >= Listing }

// job is the repair of one volume.
type job struct {
	id    volume.ID
	state State
	since time.Time    // in that state
	order schedule.Job // the schedule's last word on it
	admission
	pass  *pass // kept over a stop, so that it can resume
	calls []*call

	deadline time.Time // while Stopping: when its batches are cancelled, or zero
	backoff
	trouble   string // its last failed attempt
	postponed int    // how many of its failed attempts a helper caused that seemed well

	failedBatches int // how many of its failed attempts were a batch that its worker did not deliver

	awaited      code.Set // the positions whose absence would explain the last of those
	blames       map[topology.NodeID]blame
	givenUp      []topology.NodeID // until its swap, after which they are tried again
	failedBefore bool              // some were, before its last swap
	unfit        []*node           // as its workers, since its batches came to nothing there

	silentSpares map[topology.NodeID]health.Boot // the runs of the nodes whose spares have failed a batch
	junkSpares   volume.SpareNodes

	unreached code.Set // by the last listing that had too few witnesses
	lacking   code.Set // the positions for which a live stripe has failed since its last swap

	collectors map[stripe.ID]topology.SiteID // see noteCollector

	deferred time.Time // since when it has waited for another site's repair
	finished time.Time // when its last pass ended well
	unheard  int       // by that pass
}

func (c *Core) jobOf(id volume.ID) *job {
	if c.jobs[id] == nil {
		c.jobs[id] = &job{id: id, since: c.now}
	}
	return c.jobs[id]
}

func (c *Core) enter(j *job, s State) {
	// The schedule has a place to give away, or a job to start, whenever one of these ends or begins.
	c.stale = c.stale || j.state == Listing || s <= Resting || s == Swapping
	j.state, j.since = s, c.now
}

// follow carries out the schedule's orders. Jobs are stopped first, so that one whose intent is wrong can be sealed
// again in the same Tick.
func (c *Core) follow(orders schedule.Orders) {
	wasRepairing := c.repairing()
	c.takeQueue(orders.Queue)
	start := c.admit()
	c.seeks, c.burst, c.detour, c.drained = c.disksSeek(), c.inBurst(), orders.Detour, orders.Drained
	if c.repairing() {
		c.history.troubledAt = c.now
	} else if wasRepairing {
		c.history.healedAt = c.now
		c.info("no repair is left")
	}
	if !c.repairing() {
		c.history.arrived = nil
	}

	contender, listing := c.linkContender(), 0
	for _, j := range c.queue {
		if j.state == Resting && !c.now.Before(j.retry) {
			j.state = Waiting
		}
		if j.state.underWay() && j.state != Swapping {
			c.review(j, contender)
			c.advance(j)
		}
		if j.state == Listing {
			listing++
		}
	}
	for _, s := range orders.Seals {
		if j := c.jobOf(s.Volume); c.maySeal(j) {
			j.pass = nil // its lists were final only under the old intent
			c.enter(j, Sealing)
			if s.Takeover != nil {
				c.send(Take{c.begin(j, new(call)), s.Volume, s.Takeover.Donor, s.Moves})
			} else {
				c.send(Seal{c.begin(j, new(call)), s.Volume, s.Moves, s.Claims})
			}
		}
	}
	for _, j := range start {
		if j.state == Waiting && listing < c.tuning.ListsAtOnce {
			listing++
			c.start(j)
		}
	}
}

func (c *Core) maySeal(j *job) bool {
	return j.state == Waiting || j.state == Resting && !c.now.Before(j.retry)
}

// takeQueue gives each job its order, and forgets those that are no longer needed.
func (c *Core) takeQueue(queue []schedule.Job) {
	c.queue = c.queue[:0]
	needed := make(map[volume.ID]bool, len(queue))
	for _, order := range queue {
		j := c.jobOf(order.Volume)
		j.order, needed[j.id] = order, true
		if !order.Absent.Intersect(j.awaited).Empty() && j.postponed < c.tuning.Postponements {
			j.postponed = 0 // that explains them, and the helper will be back or dead
		}
		c.queue = append(c.queue, j)
	}
	for id, j := range c.jobs {
		// One whose volume has a gap is kept, for the time of its last attempt.
		v := c.world.Volumes[id]
		if !needed[id] && len(j.calls) == 0 && !c.now.Before(j.retry) && (v == nil || len(v.Gaps) == 0) {
			delete(c.jobs, id)
		}
	}
}

// repairing looks at the head of the queue, since low-priority jobs come last.
func (c *Core) repairing() bool { return len(c.queue) > 0 && !c.queue[0].order.LowPriority }

func (c *Core) sealed(j *job, err error) {
	if err != nil {
		c.stop(j, SealFailed, err.Error())
		return
	}
	c.enter(j, Waiting)
}

// start begins a pass over the volume, or resumes the last one if that answers for the same slots under the same intent.
func (c *Core) start(j *job) {
	if fresh := c.newPass(j); j.pass == nil || !j.pass.sameAs(fresh) {
		j.pass = fresh
	}
	j.pass.followMoves(c.world.Volumes[j.id], c.site)
	j.pass.entry.Started, j.pass.begun = c.now.UnixMilli(), false
	j.pass.unheard = max(j.pass.unheard, c.unheardOutside(c.world.Volumes[j.id]))
	c.enter(j, Listing)
	c.advance(j)
}

// advance takes a job as far as it can go without an answer. Only dispatch sends its batches.
func (c *Core) advance(j *job) {
	p := j.pass
	if j.state == Rebuilding {
		c.cutBatch(j)
	}
	idle := len(j.calls) == 0 && p != nil && len(p.runs) == 0
	switch j.state {
	case Stopping:
		c.finishStopping(j)
	case Listing, Rebuilding:
		switch {
		case len(p.failures) > 0: // listing on would let them pile up without bound
			if idle {
				c.settleFailures(j)
			}
		case !p.listedAll:
			// One batch ahead keeps the disks busy. More would only take memory, and go stale.
			if !j.awaitsPage() && p.pending() < c.tuning.BatchStripes {
				c.list(j)
			}
		case idle && p.stuck != "":
			c.stop(j, StripesLeft, p.stuck)
			j.pass = nil // its cursor is past the stripes that are left, so it cannot resume
		case idle:
			c.enter(j, Swapping)
			c.send(Swap{c.begin(j, new(call)), j.id, p.listed, p.findings, p.blind, p.doubtful})
		}
	}
}

func (c *Core) swapped(j *job, err error) {
	if errors.Is(err, volume.ErrVoided) {
		c.stop(j, VolumeChanged, "")
		return
	} else if err != nil {
		c.stop(j, SwapFailed, err.Error())
		if errors.Is(err, ErrBlind) {
			j.pass = nil // the next lists say which disks the other sites are on, and may make the ledgers needless
		}
		return
	}
	p := j.pass
	for _, m := range p.marks {
		stood := c.unmark(j.id, m) // a newer mark stays, since the pass may have listed before its cause
		if stood && m.damage != 0 {
			m.node.mended[j.id] = m.damage
		}
	}
	if p.entry.Bytes > 0 {
		p.entry.State, p.entry.Finished = "done", c.now.UnixMilli()
		done := c.history.done
		c.history.done = append(done[max(0, len(done)-c.tuning.RememberedJobs+1):], p.entry)
	}
	c.dropJunk(j)
	// It stays until the next Tick, which may find the volume in need of more.
	*j = job{id: j.id, order: j.order, admission: j.admission, finished: c.now, unheard: p.unheard, failedBefore: len(j.givenUp) > 0}
	j.order.Bytes = 0
	c.enter(j, Waiting)
}

// entry is the job as the status shows it.
func (c *Core) entry(j *job) report.Job {
	entry := report.Job{
		Site: c.world.Cluster.Sites[c.site].Name, Volume: uint32(j.id), Missing: j.order.Missing.Len(), Margin: j.order.Margin,
		Bytes: c.bytesLeft(j), State: j.waits,
	}
	if entry.State == "" {
		entry.State = "running"
	}
	if j.state.underWay() {
		entry.Started = j.pass.entry.Started
	}
	return entry
}
