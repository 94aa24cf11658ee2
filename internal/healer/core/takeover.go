package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// takeovers is what the core knows beyond its own site's shares. In Core.world, a volume that this site is taking over
// is as volume.Volume.SeenBy gives it, so its job is like any other.
type takeovers struct {
	recorded map[volume.ID]*volume.Volume // as the map has them
	measured map[volume.ID]int64          // see Measured; nil until then
	outSince map[topology.SiteID]time.Time
	wasOut   map[topology.SiteID]time.Time // by the last leader's word. It holds until a site is seen to be back, since finding it out takes dead_after
	standing []schedule.SiteStanding       // as of the last Tick, as is the rest
	offers   []schedule.Offer
	stranded int
	filling  bool // see schedule.Shares.For

	warranted map[volume.ID]bool // see schedule.Shares.Warranted
}

func (e Measured) applyTo(c *Core) {
	c.measured, c.stale = e.SlotBytes, true
	clear(c.sizes)
}

// seenHere gives the volumes as this site works with them.
func (c *Core) seenHere(recorded map[volume.ID]*volume.Volume) map[volume.ID]*volume.Volume {
	var seen map[volume.ID]*volume.Volume
	for id, v := range recorded {
		if !v.TakenBy(c.site) {
			continue
		}
		if seen == nil {
			seen = maps.Clone(recorded)
		}
		seen[id] = v.SeenBy(c.site)
	}
	if seen == nil {
		return recorded
	}
	return seen
}

// judgeSites finds which sites may take shares, and which must give theirs up. One that is out is waited for much longer than a node:
// most outages of a whole site end with its disks intact, and rebuilding it takes days.
func (c *Core) judgeSites() {
	cluster := c.world.Cluster
	views, _ := c.Views()
	roomy := placement.NewHealth(cluster, views).Roomy()
	since := make(map[topology.SiteID]time.Time)
	c.standing = make([]schedule.SiteStanding, len(cluster.Sites))
	for _, site := range cluster.Sites {
		var deadCapacity int64
		living, excused := 0, true // only a window for the whole site explains why it is out
		for _, n := range site.Nodes {
			excused = excused && c.world.Maintenance[n.ID]
			if c.world.Standings[n.ID].Dead {
				deadCapacity += n.Capacity
			} else {
				living++
			}
		}
		// A site that still has a leader reaches the map, so it is only cut off from this one.
		gone := c.sites[site.ID].State() == health.Dead && c.abandoned(site.ID)
		if !excused && (gone || living < cluster.PerSite) {
			since[site.ID] = cmp.Or(c.wasOut[site.ID], c.outSince[site.ID], c.now)
		} else if state := c.sites[site.ID].State(); excused || state.Present() || state == health.Dead && c.unled[site.ID] == nil {
			delete(c.wasOut, site.ID)
		}
		out, isOut := since[site.ID]
		lost := isOut && c.now.Sub(out) >= time.Duration(c.tuning.SiteLostAfter)*c.deadAfter()
		awaited := excused && site.State == topology.Draining && c.sites[site.ID].State() == health.Dead
		c.standing[site.ID] = schedule.SiteStanding{
			Limit: placement.Limit(site, deadCapacity), Nodes: living, Vacates: lost || site.State != topology.Active && !awaited, Awaited: awaited,
			Out:   isOut || c.sites[site.ID].State() == health.Dead,
			Takes: !isOut && c.unled[site.ID] == nil && slices.Contains(roomy, site.ID),
		}
	}
	c.outSince = since
}

// planTakeovers chooses the shares that this site is to take over.
func (c *Core) planTakeovers(elsewhere troubles) {
	c.offers, c.stranded, c.warranted = nil, 0, nil
	if c.measured == nil || len(c.Gateways()) == 0 {
		return
	}
	c.judgeSites()
	shares := schedule.Shares{Sites: c.standing}
	for _, id := range slices.Sorted(maps.Keys(c.recorded)) {
		v := c.recorded[id]
		if _, taker, _ := v.Takeover(); int(max(taker, slices.Max(v.Sites))) >= len(c.standing) { // the topology is behind the map
			return
		}
		dead, absent := elsewhere.of(v, c.site)
		slot := max(c.measured[id], c.Fullest(v).Bytes)
		shares.Volumes = append(shares.Volumes, schedule.Sized{Volume: v, Share: slot * int64(v.Width()), Sound: dead.Union(absent).Empty()})
	}
	deal := shares.For(c.site, c.filling)
	c.offers, c.filling, c.warranted = deal.Offers, deal.Filling, shares.Warranted(c.world.Cluster)
	if int(c.site) == slices.IndexFunc(c.standing, func(s schedule.SiteStanding) bool { return !s.Out && !s.Vacates }) {
		c.stranded = deal.Stranded
	}
}

// addTakeovers tells the schedule of those that are under way, and of a few more. Each closes its volume to writes, and has a target
// on many nodes, so a few keep the links busy.
func (c *Core) addTakeovers(s *schedule.Site, elsewhere troubles) {
	c.planTakeovers(elsewhere)
	places := max(c.tuning.LeastTakeovers, len(c.nodes)/c.tuning.NodesPerTakeover)
	for i := range s.Volumes {
		v := c.recorded[s.Volumes[i].ID]
		if donor, _, _ := v.Takeover(); v.TakenBy(c.site) {
			s.Volumes[i].Takeover = c.describeTakeover(v, donor, elsewhere)
			if j := c.jobs[v.ID]; j == nil || j.failedAttempts < c.tuning.Postponements { // one that is stuck holds up no other
				places--
			}
		}
	}
	for _, offer := range c.offers {
		v := schedule.Volume{
			Volume: offer.Offered(offer.Donor, c.site), Bytes: c.measured[offer.ID], Takeover: c.describeTakeover(offer.Volume, offer.Donor, elsewhere),
		}
		waits := !v.Takeover.Restores() && (c.world.Paused || c.repairing())
		if places > 0 && !v.Takeover.Needless && !waits {
			v.DeadElsewhere, v.AbsentElsewhere = elsewhere.of(v.Volume, c.site)
			s.Volumes, places = append(s.Volumes, v), places-1
		}
	}
}

func (c *Core) describeTakeover(v *volume.Volume, donor topology.SiteID, elsewhere troubles) *schedule.Takeover {
	dead, absent := elsewhere.of(v, c.site)
	t := &schedule.Takeover{Recorded: v, Donor: donor, Unusable: dead.Union(absent), Absent: absent}
	sites := c.world.Cluster.Sites
	unlisted := dead
	if in := v.IntentOf(c.site); in != nil {
		t.Optional = in.Moves[0].Rebalance
	} else {
		t.Optional, unlisted = !c.standing[donor].Vacates, unlisted.Union(absent)
	}
	// It must not keep the volume from the takeover that mends it.
	givesWay := !c.toBeRebuilt(donor) && slices.ContainsFunc(v.Sites, c.toBeRebuilt)
	blocked := givesWay || !v.Code().Decodable(unlisted)
	// An active donor that loses its share meanwhile may well get it back, and otherwise rebuilds it by itself.
	tooDear := t.Optional && sites[donor].State == topology.Active && t.Restores()
	// One that will get no consent would keep the volume closed for ever.
	warranted, judged := c.warranted[v.ID]
	refused := judged && !warranted || t.Optional && c.abandoned(donor)
	t.Unagreed = v.AwaitsConsent(c.world.Cluster)
	awaited := int(donor) < len(c.standing) && c.standing[donor].Awaited
	t.Needless = blocked || tooDear || awaited || refused || sites[c.site].State != topology.Active
	return t
}

// toBeRebuilt says that a site is out, and is not waited for.
func (c *Core) toBeRebuilt(site topology.SiteID) bool {
	return int(site) < len(c.standing) && c.standing[site].Out && c.standing[site].Vacates
}

// withDonor gives List.Recorded. The donor's lists cost bytes on a link, so it is asked only if the other sites may be too few witnesses.
func (c *Core) withDonor(j *job) *volume.Volume {
	t := j.order.Takeover()
	if !t.Copies() || !t.Recorded.TakenBy(c.site) {
		return nil
	}
	v := t.Recorded
	if j.failedAttempts == 0 && enough(v, v.Everywhere().Minus(t.Unusable).Minus(v.Positions(t.Donor))) {
		return nil
	}
	return v
}

// answerTakers agrees to the other sites' takeovers that this one finds warranted. It speaks for another donor only if that is lost.
// It ends those whose takers cannot, or their volumes would take no writes and find no other taker.
func (c *Core) answerTakers() {
	if len(c.unled)+len(c.warranted) == 0 {
		return
	}
	for _, v := range c.volumes() {
		donor, taker, underWay := v.Takeover()
		orphaned := underWay && c.abandoned(taker)
		agrees := underWay && c.warranted[v.ID] && (donor == c.site || c.standing[donor].Vacates)
		if !orphaned && !agrees {
			continue
		}
		j := c.jobOf(v.ID)
		if !c.maySeal(j) {
			continue
		}
		c.enter(j, Sealing)
		id := c.begin(j, new(call))
		if orphaned {
			c.send(CallOff{id, v.ID, taker})
		} else {
			c.send(Agree{id, v.ID, v.IntentOf(taker).Epoch})
		}
	}
}

// forgetDeparted drops what the core has of the volumes in which the site no longer has a part.
func (c *Core) forgetDeparted() {
	departed := func(id volume.ID) bool { return c.recorded[id] != nil && !c.recorded[id].Touches(c.site) }
	for id, marks := range c.unverified {
		for i := 0; departed(id) && i < len(marks); i++ {
			c.unmark(id, marks[i])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.salvages)) {
		if !departed(id) {
			continue
		}
		for _, s := range c.salvages[id] {
			if s.call != nil {
				c.cancel(s.call)
			}
		}
		delete(c.salvages, id)
	}
	for _, j := range c.queue {
		if departed(j.id) && j.state.underWay() && j.state != Swapping {
			c.stop(j, ShareGone, "")
		}
	}
}

// Incoming counts the shares that this site has yet to take over, and the bytes that it lacks of them.
func (c *Core) Incoming() (shares int, bytes int64) {
	for _, offer := range c.offers {
		shares, bytes = shares+1, bytes+offer.Share
	}
	for _, j := range c.queue {
		if t := j.order.Takeover(); t != nil && t.Recorded.TakenBy(c.site) {
			shares, bytes = shares+1, bytes+j.order.Bytes
		}
	}
	return shares, bytes
}

// Stranded counts the shares that must leave their sites, and that no site can take. All sites know that, and only one says so.
func (c *Core) Stranded() int { return c.stranded }

// fromDonor turns a batch of a takeover into a copy, unless the targets that have its stripes can make the rest.
func (c *Core) fromDonor(t *schedule.Takeover, b *batch) bool {
	if !t.Copies() {
		return false
	}
	if here := b.volume.Positions(c.site); here.Minus(b.unusable).Len() >= b.volume.Code().Share() {
		return false
	}
	share := t.Recorded.Positions(t.Donor)
	b.volume = t.Recorded
	b.unusable = b.unusable.Minus(share).Union(t.Unusable.Intersect(share))
	b.absent = b.absent.Union(t.Absent.Intersect(share))
	return true
}
