package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// volumes are those that have slots in this site, by id.
func (c *Core) volumes() []*volume.Volume {
	all := make([]*volume.Volume, 0, len(c.world.Volumes))
	for _, v := range c.world.Volumes {
		if v.Index(c.site) >= 0 {
			all = append(all, v)
		}
	}
	slices.SortFunc(all, func(a, b *volume.Volume) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

// size is the bytes in a slot of one version of a volume. Few change between two Ticks.
type size struct {
	of       *volume.Volume
	complete int64 // what a repair may have to make
	usual    int64 // what the site must have room for
}

func (c *Core) sizeOf(v *volume.Volume) size {
	if known := c.sizes[v.ID]; known.of == v {
		return known
	}
	fullest := c.Fullest(v).Bytes
	s := size{v, fullest, fullest}
	// An absent node's word is old, an unverified one may lack anything, and any one may have garbage.
	var sound []int64
	for p := range v.Positions(c.site).Minus(c.Missing(v)).All() {
		sound = append(sound, c.usage(v.Nodes[p], v.Slot(p)).Bytes)
	}
	if len(sound) > 0 {
		slices.Sort(sound)
		s.usual = sound[len(sound)/2]
	}
	if c.recorded[v.ID].TakenBy(c.site) {
		s.complete, s.usual = c.measured[v.ID], c.measured[v.ID]
	} else if fullest == 0 && v.Where(c.present).Empty() {
		s.complete = c.guessSize(v)
	}
	c.sizes[v.ID] = s
	return s
}

// guessSize is for a volume of which no holder has answered this leader, as in a site that has burnt down. If it counted
// for nothing, the first new nodes would be given every volume.
func (c *Core) guessSize(v *volume.Volume) (bytes int64) {
	if v.Full {
		bytes = c.slotBytes
	}
	for p, id := range v.Destined(c.site) {
		bytes = max(bytes, c.usage(id, v.Slot(code.Position(p))).Bytes)
	}
	return bytes
}

// leastShare of a disk's time goes to repair, however much clients ask for.
const leastShare = 0.1

// situation is the schedule's input.
func (c *Core) situation(elsewhere troubles) *schedule.Site {
	past := &c.history
	past.troubledAt = cmp.Or(past.troubledAt, c.now)
	s := &schedule.Site{
		ID: c.site, Cluster: c.world.Cluster, Plans: &c.plans, Maintenance: c.world.Maintenance,
		Calm: c.now.Sub(past.troubledAt) > time.Duration(c.tuning.CalmAfter)*c.deadAfter(),
		// Nodes refuse a new one until they have read the cluster file.
		InFlux: c.now.Sub(past.grownAt) <= c.deadAfter(),
	}
	for _, n := range c.nodes {
		rate, _ := n.Rates()
		s.Nodes = append(s.Nodes, schedule.Node{
			ID: n.ID, Rack: n.Rack, Machine: n.Machine(), State: n.State(), Leaving: c.leaving(n), Flapping: c.leaving(n) && !c.retiring(n),
			Room: n.room, Capacity: n.Capacity, Rate: rate * max(1-n.clients, leastShare),
			LatelyWell: n.Ailed(c.now) < time.Duration(c.tuning.DrainAfter)*c.deadAfter(),
			LongAbsent: c.longAbsent(n), KeepsPace: c.keepsPace(n),
		})
	}
	volumes := c.volumes()
	s.Volumes = make([]schedule.Volume, len(volumes))
	for i, v := range volumes {
		sv := &s.Volumes[i]
		sv.Volume, sv.Bytes = v, c.sizeOf(v).complete
		sv.DeadElsewhere, sv.AbsentElsewhere = elsewhere.of(v, c.site)
		sv.UnverifiedElsewhere, sv.LackingElsewhere = elsewhere.unverifiedIn(v)
		j := c.jobs[v.ID]
		if j == nil || j.state != Sealing {
			c.dropIdleMarks(v)
		} else {
			s.InFlux = true // its moves are not counted yet
		}
		if len(c.unverified[v.ID]) > 0 || v.IntentOf(c.site) != nil {
			c.describeSlots(sv)
			sv.Claims = c.claimsOn(v)
		}
		sv.Due, sv.Spares = c.gapDue(v, j), c.spareNodes(v, (*node).present).Set()
		if j != nil {
			sv.Due, sv.Failing = sv.Due || j.state.underWay(), j.failedAttempts > 0
			sv.Unreached, sv.GivenUp, sv.Blamed = j.unreached, j.givenUp, c.failingTargets(j, v)
			if j.pass != nil {
				sv.Delivered = j.pass.delivered
				j.pass.unheard = max(j.pass.unheard, c.unheardOutside(v))
			}
		}
	}
	return s
}

// Space is how full the site is.
type Space struct {
	Needed int64 // with every slot whole, and once. So neither a loss nor its repair changes it.
	Limit  int64 // at which clients are refused
}

func (c *Core) measure(volumes []schedule.Volume) (s Space) {
	for i := range volumes {
		s.Needed += c.sizeOf(volumes[i].Volume).usual * int64(volumes[i].Width())
	}
	var dead int64
	for _, n := range c.nodes {
		if n.State() == health.Dead {
			dead += n.Capacity
		} else {
			s.Needed += max(0, n.beside)
		}
	}
	s.Limit = placement.Limit(c.world.Cluster.Sites[c.site], dead)
	return s
}

func (c *Core) describeSlots(v *schedule.Volume) {
	destined := v.Destined(c.site)
	v.Done = make(map[code.Position]int64)
	for p := range v.Positions(c.site).All() {
		if c.markOf(v.ID, v.Nodes[p]) != (mark{}) {
			v.Unverified = v.Unverified.With(p)
			if v.Bytes-c.usage(v.Nodes[p], v.Slot(p)).Bytes > max(v.Bytes/2, c.tuning.LeastEmptied) {
				v.Emptied = v.Emptied.With(p)
			}
		}
		if n := c.byID[v.Nodes[p]]; n != nil && c.unmendable(n, v.ID) {
			v.Unmendable = v.Unmendable.With(p)
		}
		if n := c.byID[destined[p]]; n != nil && n.ID != v.Nodes[p] && n.unmendable(v.ID) {
			v.Refused = v.Refused.With(p)
		}
		if n := c.byID[destined[p]]; n != nil && n.State() != health.Dead && (v.Unverified.Has(p) || n.ID != v.Nodes[p]) {
			v.Done[p] = n.slots[keyOf(v.Slot(p))].Bytes
		}
	}
}

// troubles are the other sites' nodes, and the whole sites, that are absent or dead, or may lack something.
type troubles struct {
	nodes map[topology.NodeID]health.State
	sites map[topology.SiteID]health.State

	abandoned  []topology.SiteID
	catchingUp map[topology.NodeID]laggard
}

// laggard is a node of another site that has unverified slots.
type laggard struct {
	long bool // for dead_after, which no mere restart takes
	full bool // so its site may have no job for a slot that lacks something
}

// elsewhere takes absences from the gateways, and deaths from the map.
func (c *Core) elsewhere() troubles {
	t := troubles{nodes: make(map[topology.NodeID]health.State), sites: make(map[topology.SiteID]health.State)}
	views, known := c.Views()
	t.catchingUp = c.laggards(views)
	for _, site := range c.world.Cluster.Sites {
		if site.ID == c.site || site.State == topology.Retired {
			continue
		}
		// A gateway's word may be older than its first contact with a site. So a site, like a node, has a while to answer.
		if p := c.sites[site.ID]; known && (p.State() == health.Dead || p.State() == health.Absent && p.Absence(c.now) >= health.AnswerLimit) {
			t.sites[site.ID] = p.State()
		}
		if c.abandoned(site.ID) {
			t.abandoned = append(t.abandoned, site.ID)
		}
		for _, id := range views[site.ID].Down() {
			t.nodes[id] = health.Absent
			if c.diedUnled(site.ID, id) { // or repair would wait for it for ever
				t.nodes[id] = health.Dead
			}
		}
	}
	for id, standing := range c.world.Standings {
		if standing.Dead && c.byID[id] == nil {
			t.nodes[id] = health.Dead
		}
	}
	for _, v := range c.world.Volumes {
		// A node that has left the cluster file has no standing, and its site's intent says that it is being replaced.
		for _, intent := range v.Intents {
			for _, m := range intent.Moves {
				if id := v.Nodes[m.Position]; intent.Site != c.site && c.world.Cluster.Node(id) == nil {
					t.nodes[id] = health.Dead
				}
			}
		}
	}
	return t
}

// laggards takes from the map which of the other sites' nodes are catching up, and notes since when.
func (c *Core) laggards(views map[topology.SiteID]placement.View) map[topology.NodeID]laggard {
	all, since := make(map[topology.NodeID]laggard), make(map[topology.NodeID]time.Time)
	for _, site := range c.world.Cluster.Sites {
		for _, n := range site.Nodes {
			if boot := c.world.Standings[n.ID].Boot; site.ID != c.site && boot == boot.Unverified() {
				since[n.ID] = cmp.Or(c.catchingUp[n.ID], c.now)
				all[n.ID] = laggard{c.now.Sub(since[n.ID]) >= c.deadAfter(), !views[site.ID].Nodes[n.ID].TakesObjects()}
			}
		}
	}
	c.catchingUp = since
	return all
}

// unverifiedIn gives the other sites' positions that may lack something, and those of them that have for long. The map
// says that only of whole nodes, but a site keeps an intent on just the volumes that it has yet to compare or fill.
func (t troubles) unverifiedIn(v *volume.Volume) (unverified, lacking code.Set) {
	for _, site := range t.abandoned {
		unverified = unverified.Union(v.Positions(site))
	}
	if len(t.catchingUp) == 0 {
		return unverified, lacking
	}
	for i, id := range v.Nodes {
		p := code.Position(i)
		if n, found := t.catchingUp[id]; found && (n.full || v.IntentOf(v.SiteOf(p)) != nil) {
			unverified = unverified.With(p)
			if n.long {
				lacking = lacking.With(p)
			}
		}
	}
	return unverified, lacking
}

func (t troubles) of(v *volume.Volume, here topology.SiteID) (dead, absent code.Set) {
	if len(t.nodes)+len(t.sites) == 0 {
		return dead, absent
	}
	for i, site := range v.Sites {
		for p := code.Position(i * v.Width()); site != here && int(p) < (i+1)*v.Width(); p++ {
			switch max(t.sites[site], t.nodes[v.Nodes[p]]) {
			case health.Dead:
				dead = dead.With(p)
			case health.Absent:
				absent = absent.With(p)
			}
		}
	}
	return dead, absent
}
