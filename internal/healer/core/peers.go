package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// node is one of the site's nodes.
type node struct {
	*topology.Process
	*health.Peer

	// As of the last poll that found it present.
	boot    health.Boot
	room    int64
	beside  int64 // the bytes that it uses beyond its slots' own: headers, the index, and garbage
	disk    health.Disk
	seeks   bool
	clients float64
	slots   map[slotKey]Usage
	spares  []Usage
	blames  []topology.NodeID // for being late

	workload
	missedAt time.Time // when its last absence began

	kept      []stripe.ID
	keptBytes int64

	verified health.Boot                 // the last boot whose slots were all compared with their peers'
	marks    int                         // its unverified slots
	claims   map[volume.ID]code.Position // the guessed positions whose slots it came with
	mended   map[volume.ID]uint64        // damage that is repaired, and that it still reports
	refused  map[volume.ID]bool          // since it last had room: the volumes for which a batch that it was to install failed
	booked   booking
	workedOn map[volume.ID]time.Time // when a poll last showed a batch of each, within Tuning.AnswerLost
	listedAt time.Time               // when one last said which it has
}

// slotKey is a volume.Slot as one word. A Tick looks up every slot of the site, and a map does that faster for a word.
type slotKey uint64

func keyOf(s volume.Slot) slotKey { return slotKey(s.Volume)<<8 | slotKey(s.Position) }

// gateway is one of the site's gateways.
type gateway struct {
	name string
	*health.Peer
	views  map[topology.SiteID]placement.View
	blames []topology.NodeID // for being late

	// After it has let a poll time out: the last call that it may have lost, and when that is given up.
	timedOut    bool // the last one too
	mayHaveLost Call
	giveUp      time.Time

	// See gateways.go.
	trial     trial
	lags      bool
	lagsSince time.Time
	mayHold   Call // the last call from before then
}

// enrol follows the cluster file.
func (c *Core) enrol() {
	site, old, oldGateways := c.world.Cluster.Sites[c.site], c.byID, c.gateways
	c.nodes, c.byID, c.gateways = nil, make(map[topology.NodeID]*node, len(site.Nodes)), nil
	clear(c.sizes)
	c.slotBytes = placement.SlotBytes(c.world.Cluster)
	for _, p := range site.Nodes {
		n := old[p.ID]
		if n == nil {
			was := c.world.Standings[p.ID]
			n = &node{Peer: health.New(was), verified: was.Boot, slots: map[slotKey]Usage{}, mended: map[volume.ID]uint64{}, refused: map[volume.ID]bool{}}
			n.workedOn, n.claims, c.history.grownAt = map[volume.ID]time.Time{}, map[volume.ID]code.Position{}, c.now
		}
		n.Process = p
		c.nodes, c.byID[p.ID] = append(c.nodes, n), n
	}
	for _, p := range site.Gateways {
		g := &gateway{name: p.Name, Peer: health.New(health.Standing{})}
		if i := slices.IndexFunc(oldGateways, func(g *gateway) bool { return g.name == p.Name }); i >= 0 {
			g = oldGateways[i]
		}
		c.gateways = append(c.gateways, g)
	}
	for len(c.sites) < len(c.world.Cluster.Sites) {
		c.sites = append(c.sites, health.New(health.Standing{}))
	}
}

func (e NodePolled) applyTo(c *Core) {
	n := c.byID[e.Node]
	if n == nil {
		return
	}
	was, missed := n.State(), n.Missed()
	n.Observe(c.now, e.Observation, c.deadAfter())
	n.blames = e.LateNodes
	switch {
	case n.Missed() && !missed:
		n.missedAt = c.now
		c.warn("a node is absent", "node", n.Name, "fault", n.Fault())
	case missed && !n.Missed():
		c.info("a node is back", "node", n.Name, "was", was)
	}
	c.stale = c.stale || n.State() != was || n.Missed() != missed
	if n.State().Present() != was.Present() {
		clear(c.sizes)
	}
	if e.Recovering {
		n.boot, n.verified = 0, n.verified.Unverified() // the new index may lack anything, as after a restart
	}
	if !n.State().Present() {
		return // what it last had still gives its volumes' sizes
	}
	n.room, n.disk, n.seeks, n.clients = e.Room, e.Disk, e.Seeks, e.Clients
	if n.room > 0 {
		clear(n.refused)
	}
	n.beside = e.Used
	for _, s := range e.Slots {
		n.beside -= s.Bytes
	}
	c.noteBatches(n, e.Rebuilding)
	c.noteWorkload(n, e)
	c.noteKept(n, e.Kept, e.KeptBytes)
	c.noteSlots(n, e.Slots)
	c.noteSpares(n, e.Spares)
	if e.Boot != n.boot {
		c.noteArrival(n)
	}
	c.noteBoot(n, e.Boot)
	c.noteDamage(n, e.Damage)
}

func (c *Core) noteBatches(n *node, batches map[volume.ID]int) {
	n.listedAt = c.now
	maps.DeleteFunc(n.workedOn, func(_ volume.ID, at time.Time) bool { return c.now.Sub(at) >= c.tuning.AnswerLost })
	for id := range batches {
		n.workedOn[id] = c.now
	}
}

// lostByWorker says that a batch's worker has long had none of that volume, so the question or the answer was lost.
func (c *Core) lostByWorker(k *call) bool {
	if k.batch == nil || k.batch.worker.listedAt.Sub(k.sentAt) < c.tuning.AnswerLost {
		return false
	}
	_, works := k.batch.worker.workedOn[k.batch.volume.ID]
	return !works
}

// noteSlots takes in what a node holds, and forgets the sizes of the volumes in which that has changed.
func (c *Core) noteSlots(n *node, slots []Usage) {
	for _, s := range slots {
		if n.slots[keyOf(s.Slot)] != s {
			n.slots[keyOf(s.Slot)] = s
			delete(c.sizes, s.Slot.Volume)
		}
	}
	if len(n.slots) > len(slots) {
		for _, s := range n.slots {
			delete(c.sizes, s.Slot.Volume)
		}
		clear(n.slots)
		c.noteSlots(n, slots)
	}
}

func (e GatewayPolled) applyTo(c *Core) {
	g := c.gatewayNamed(e.Gateway)
	if g == nil {
		return
	}
	missed := g.Missed()
	g.Observe(c.now, e.Observation, c.deadAfter())
	c.stale = c.stale || !c.history.begun || !maps.EqualFunc(g.views, e.Views, placement.View.Equal)
	g.views, g.blames = e.Views, e.LateNodes
	if g.Missed() && !missed {
		c.warn("a gateway does not answer", "gateway", g.name)
	}
	hung := g.timedOut
	g.timedOut = g.Missed() && e.TimedOut
	switch {
	case g.timedOut && !hung:
		// Any batch may have calls there, since a worker that loses a helper changes its plan by itself.
		g.mayHaveLost, g.giveUp = c.lastCall, c.now.Add(c.tuning.GatewayHang-e.Took)
	case missed && !g.Missed() && c.now.Before(g.giveUp):
		g.giveUp = c.now.Add(c.tuning.GatewayDrain)
	}
}

// unledSite is another site that has no healer. Nobody there keeps its nodes' accounts of absence, so this one does.
type unledSite struct {
	since time.Time
	nodes map[topology.NodeID]*health.Peer
}

func (e Unled) applyTo(c *Core) {
	unled := make(map[topology.SiteID]*unledSite)
	for _, site := range e.Sites {
		unled[site] = cmp.Or(c.unled[site], &unledSite{c.now, make(map[topology.NodeID]*health.Peer)})
	}
	c.unled = unled
}

// observeUnled takes the gateways' word on the nodes of such sites.
func (c *Core) observeUnled(views map[topology.SiteID]placement.View) {
	for _, site := range c.world.Cluster.Sites {
		u := c.unled[site.ID]
		view, reached := views[site.ID]
		if u == nil || !reached {
			continue
		}
		for _, n := range site.Nodes {
			if u.nodes[n.ID] == nil {
				u.nodes[n.ID] = health.New(c.world.Standings[n.ID])
			}
			u.nodes[n.ID].Excuse(c.world.Maintenance[n.ID])
			u.nodes[n.ID].Observe(c.now, health.Observation{Answered: !view.Nodes[n.ID].Absent}, c.deadAfter())
		}
	}
}

// diedUnled says that a node's absence has added up to dead_after in a site where nobody records that.
func (c *Core) diedUnled(site topology.SiteID, id topology.NodeID) bool {
	u := c.unled[site]
	return u != nil && u.nodes[id] != nil && !c.world.Maintenance[id] && u.nodes[id].Absence(c.now) >= c.deadAfter()
}

// abandoned says that a site has had no healer for dead_after. It counts as out, and records no deaths.
func (c *Core) abandoned(site topology.SiteID) bool {
	u := c.unled[site]
	return u != nil && c.now.Sub(u.since) >= c.deadAfter()
}

// lostByGateway says whether a call should be given up because a gateway hung or lagged while it was under way.
func (c *Core) lostByGateway(k *call) bool {
	return k.batch != nil && slices.ContainsFunc(c.gateways, func(g *gateway) bool {
		return k.id <= g.mayHaveLost && !c.now.Before(g.giveUp) || c.heldUp(k, g)
	})
}

func (c *Core) allPolled() bool {
	return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.Observed() }) &&
		!slices.ContainsFunc(c.gateways, func(g *gateway) bool { return !g.Observed() })
}

// blamed gives the nodes that a gateway finds late, or two other nodes. One node's word is not trusted.
func (c *Core) blamed() map[topology.NodeID]bool {
	blamed, first := make(map[topology.NodeID]bool), make(map[topology.NodeID]*node)
	for _, n := range c.nodes {
		for _, id := range n.blames {
			first[id] = cmp.Or(first[id], n)
			blamed[id] = first[id] != n
		}
	}
	for _, g := range c.gateways {
		for _, id := range g.blames {
			blamed[id] = true
		}
	}
	return blamed
}

// judge finds the slow and the dead among this site's nodes, and among the other sites as wholes.
func (c *Core) judge() {
	blamed := c.blamed()
	peers, was := make([]*health.Peer, len(c.nodes)), make([]health.State, len(c.nodes))
	for i, n := range c.nodes {
		peers[i], was[i] = n.Peer, n.State()
		n.Excuse(c.world.Maintenance[n.ID])
		n.Blame(blamed[n.ID])
	}
	health.Judge(c.now, peers, c.deadAfter())
	c.access = health.SiteAccess(peers, c.access)
	flapping := 0
	for i, n := range c.nodes {
		if n.Flapping() {
			flapping++
		}
		if n.State() == health.Dead && was[i] != health.Dead {
			c.history.lastDeath = c.now
			c.warn("a node is dead", "node", n.Name, "fault", n.Fault(), "flapping", n.Flapping())
		}
	}
	c.siteFlaps = 2*flapping > len(c.nodes)
	if views, known := c.Views(); known {
		for id, site := range c.sites {
			_, reached := views[topology.SiteID(id)]
			site.Observe(c.now, health.Observation{Answered: reached}, c.deadAfter())
		}
		health.Judge(c.now, c.sites, c.deadAfter())
		c.observeUnled(views)
	}
}

// record tells the other sites of deaths and of nodes that are catching up, and the next leader of absences and of nodes that are verified.
func (c *Core) record() {
	changes, due := make(map[topology.NodeID]health.Standing), false
	for _, n := range c.nodes {
		if n.marks == 0 && n.boot != 0 {
			n.verified = n.boot
		} else if n.marks > 0 {
			n.verified = n.verified.Unverified()
		}
		is := health.Standing{Dead: n.State() == health.Dead, Boot: n.verified, Absence: min(n.Absence(c.now), c.deadAfter())}
		if was := c.world.Standings[n.ID]; is != was {
			changes[n.ID] = is
			due = due || is.Dead != was.Dead || is.Boot != was.Boot || is.Absence == 0 ||
				(is.Absence-was.Absence).Abs() >= c.tuning.RecordEvery
		}
	}
	if due && c.recording == 0 {
		c.lastCall++
		c.recording = c.lastCall
		c.send(Record{c.recording, changes})
	}
}

// present says whether a node is in the cluster file and can be given work.
func (c *Core) present(id topology.NodeID) bool {
	n := c.byID[id]
	return n != nil && n.State().Present()
}

// longAbsent says that a node has been absent for dead_after on end. Unless it is in maintenance, it is dead too.
func (c *Core) longAbsent(n *node) bool { return n.Missed() && c.now.Sub(n.missedAt) >= c.deadAfter() }

// leaving says that a node's slots are to go elsewhere.
func (c *Core) leaving(n *node) bool { return c.retiring(n) || n.Flapping() && !c.siteFlaps }

// retiring says that a node is to get no slot at all.
func (c *Core) retiring(n *node) bool { return c.world.Draining[n.ID] || n.disk.ReadOnly }

// unmendable says that a node cannot take what its slot of a volume lacks.
func (n *node) unmendable(v volume.ID) bool { return n.disk.ReadOnly || n.room == 0 && n.refused[v] }

func (c *Core) usage(id topology.NodeID, slot volume.Slot) Usage {
	if n := c.byID[id]; n != nil {
		return n.slots[keyOf(slot)]
	}
	return Usage{}
}
