package core

import (
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// Core is one healer's knowledge, for one term as its site's leader. It is not safe for concurrent use.
type Core struct {
	site   topology.SiteID
	tuning Tuning
	plans  schedule.Plans

	// What it has been told.
	world      MapChanged
	nodes      []*node // in the order of the cluster file, as are gateways and sites
	byID       map[topology.NodeID]*node
	gateways   []*gateway
	sites      []*health.Peer
	unled      map[topology.SiteID]*unledSite
	catchingUp map[topology.NodeID]time.Time // other sites' nodes, likewise
	unheard    map[topology.SiteID]int       // see countUnheard; as of the last Tick
	outages    map[topology.NodeID]outage
	unverified map[volume.ID][]mark
	lastMark   uint64
	sizes      map[volume.ID]size
	spares     map[slotKey][]spareCopy
	keepers    map[stripe.ID]*node // see kept.go
	slotBytes  int64               // at which a volume has had its share

	sizedElsewhere map[volume.ID]int64 // see SizedElsewhere

	// What it is doing.
	jobs      map[volume.ID]*job
	salvages  map[volume.ID][]*salvage
	queue     []*job // all that are needed, most urgent first, as of the last Tick
	active    []*job // those of them that may send batches, or are about to, by precedence
	calls     map[Call]*call
	lastCall  Call
	recording Call // the Record under way, or zero
	// crossing is what the batches under way ask of the links into this site. Links know nothing of margins, so
	// urgent work goes first only as long as this is little.
	crossing  int64
	inbound   [256]int64    // the same, by sender
	relayed   [256]int64    // the part of that which the sender relays, and so takes in on each of its own links
	ahead     float64       // the bytes by which the batches sent so far are ahead of the operator's limit
	seeks     bool          // the site's disks do, as of the last Tick
	effort    float64       // the mean node's, likewise
	burst     bool          // more than one node's slots are being rebuilt, likewise
	siteFlaps bool          // most nodes do, so the fault is none of their own; likewise
	access    time.Duration // see health.SiteAccess; likewise
	detour    schedule.Detour
	drained   []topology.NodeID // for being weak, likewise
	space     Space             // likewise
	history   history
	takeovers

	// The present step.
	now     time.Time
	out     []Command
	touched *job
	stale   bool
}

// history is what the status and the rebalancing want to know of the past.
type history struct {
	begun                                    bool // every peer has been polled
	troubledAt, grownAt, lastDeath, healedAt time.Time
	arrivedAt                                time.Time         // of the last empty node
	arrived                                  []topology.NodeID // since there was last no repair
	done                                     []report.Job
}

// call is a command that has yet to be answered. It is a job's or a salvage's.
type call struct {
	id      Call
	sentAt  time.Time
	job     *job
	salvage *salvage
	batch   *batch  // for a Rebuild
	page    *Listed // for a job's Sift
}

// New returns the core of a healer that has just come to lead a site.
func New(site topology.SiteID, tuning Tuning) *Core {
	return &Core{
		site: site, tuning: tuning,
		unverified: make(map[volume.ID][]mark), jobs: make(map[volume.ID]*job), calls: make(map[Call]*call),
		salvages: make(map[volume.ID][]*salvage), sizes: make(map[volume.ID]size), spares: make(map[slotKey][]spareCopy),
		keepers: make(map[stripe.ID]*node),
	}
}

// Step takes in one event, and gives the commands that follow from it, in order. Time must not go back.
func (c *Core) Step(now time.Time, e Event) []Command {
	c.earn(now.Sub(c.now))
	c.now, c.out, c.touched = now, nil, nil
	e.applyTo(c)
	if c.touched != nil {
		c.advance(c.touched)
		c.dispatch()
	}
	if err := c.check(e); err != nil {
		panic(fmt.Sprintf("healer core: after %T: %v", e, err))
	}
	return c.out
}

// Stale says that something has happened since the last Tick which the schedule should see soon.
func (c *Core) Stale() bool { return c.stale }

func (e MapChanged) applyTo(c *Core) {
	before := c.world.Cluster
	c.world, c.stale = e, true
	c.recorded, c.world.Volumes = e.Volumes, c.seenHere(e.Volumes)
	if e.Cluster != before {
		c.enrol()
	}
}

func (Tick) applyTo(c *Core) {
	c.stale = false
	c.judge()
	c.effort = c.meanEffort()
	c.judgeGateways()
	c.noteReturns()
	// Until each peer has been polled, it would look absent, and the last leader's targets would be given up.
	c.history.begun = c.history.begun || c.allPolled()
	if !c.history.begun {
		return
	}
	c.forgetDeparted()
	elsewhere := c.elsewhere()
	c.unheard = c.countUnheard(elsewhere)
	situation := c.situation(elsewhere)
	c.space = c.measure(situation.Volumes)
	for i := range situation.Volumes {
		c.tendSalvages(situation.Volumes[i].Volume)
	}
	c.addTakeovers(situation, elsewhere)
	c.follow(schedule.Decide(situation))
	c.answerTakers()
	c.dispatch()
	c.record()
}

func (e Done) applyTo(c *Core) {
	if e.Call == c.recording {
		c.recording = 0
		if e.Err != nil {
			c.warn("cannot record the nodes' standing", "error", e.Err)
		}
	} else if k := c.answered(e.Call); k != nil && k.job.state == Sealing {
		c.sealed(k.job, e.Err)
	} else if k != nil {
		c.swapped(k.job, e.Err)
	}
}

func (e Settled) applyTo(c *Core) {
	if k := c.answered(e.Call); k != nil && k.salvage != nil {
		c.salvageSifted(k.salvage, e)
	} else if k != nil {
		c.settled(k.job, k.page, e)
	}
}

func (e Rebuilt) applyTo(c *Core) {
	if k := c.answered(e.Call); k != nil && k.salvage != nil {
		c.salvageCopied(k.salvage, k.batch, e)
	} else if k != nil {
		c.rebuilt(k.job, k.batch, e)
	}
}

// begin numbers a job's call.
func (c *Core) begin(j *job, k *call) Call {
	k.job, j.calls = j, append(j.calls, k)
	return c.register(k)
}

func (c *Core) register(k *call) Call {
	c.lastCall++
	k.id, k.sentAt = c.lastCall, c.now
	c.calls[k.id] = k
	if k.batch != nil {
		c.book(k.batch, 1)
	}
	return k.id
}

func (c *Core) cancel(k *call) {
	c.end(k)
	c.send(Cancel{k.id})
}

// answered ends a call and gives it, or nil if it had been cancelled.
func (c *Core) answered(id Call) *call {
	k := c.calls[id]
	if k != nil {
		c.end(k)
		c.touched = k.job
	}
	return k
}

func (c *Core) end(k *call) {
	delete(c.calls, k.id)
	if k.job != nil {
		k.job.calls = without(k.job.calls, k)
	} else {
		k.salvage.call = nil
	}
	if k.batch != nil {
		c.book(k.batch, -1)
	}
}

func without[T comparable](all []T, one T) (rest []T) {
	for _, x := range all {
		if x != one {
			rest = append(rest, x)
		}
	}
	return rest
}

func (c *Core) send(command Command) { c.out = append(c.out, command) }

func (c *Core) info(message string, args ...any) { c.send(Log{false, message, args}) }
func (c *Core) warn(message string, args ...any) { c.send(Log{true, message, args}) }

func (c *Core) deadAfter() time.Duration { return c.world.Cluster.Timing.DeadAfter }
