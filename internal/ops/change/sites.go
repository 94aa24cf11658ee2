package change

import (
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// staying gives the sites that have processes both before and after the change, as they are after it.
func (p Proposal) staying() []*topology.Site {
	return slices.DeleteFunc(p.Is.LiveSites(), p.added)
}

func (p Proposal) added(site *topology.Site) bool { return int(site.ID) >= len(p.Was.Sites) }

// checkSites lets a site go only from active to draining and back, and from draining to retired once it holds nothing.
func (r *reviewer) checkSites() {
	for _, is := range r.Is.Sites {
		if r.added(is) {
			if is.State != topology.Active {
				r.refuse("Site %s is new, and cannot begin as %v. Leave its state out.", is.Name, is.State)
			}
			continue
		}
		switch was, held := r.Was.Sites[is.ID], volume.CountIn(r.Volumes, is.ID); {
		case was.State == is.State:
		case was.State == topology.Retired:
			r.refuse("Site %s is retired for good. Put back `state: retired`. To use its machines again, add them under new names, on empty disks.", is.Name)
		case is.State == topology.Active:
			r.note("This ends the drain of site %s. To let that go on, give it `state: draining`.", is.Name)
		case r.Volumes == nil:
			r.refuse("Without the cluster map, nobody knows what site %s holds. Apply this once the map is back.", is.Name)
		case is.State == topology.Retired && (held > 0 || was.State == topology.Active):
			r.refuse("Site %s has not been drained: it has a share of %s. Run `regrow drain %[1]s`.", is.Name, units.Plural(held, "volume"))
		case is.State == topology.Draining && r.Is.Width() < r.widest():
			r.refuse("Stripes lie in %d sites, and without %s only %d would be active. Add a site first.", r.widest(), is.Name, r.Is.Width())
		}
	}
}

func (r *reviewer) widest() (sites int) {
	for _, v := range r.Volumes {
		sites = max(sites, len(v.Sites))
	}
	return sites
}

// traffic is bytes, by sending and receiving site.
type traffic map[[2]topology.SiteID]float64

// priceSites counts what moves out of the sites that begin to drain, or else into those that are new.
func (r *reviewer) priceSites() {
	begins := func(s *topology.Site) bool { return s.State > r.Was.Sites[s.ID].State }
	sent := traffic{}
	if slices.ContainsFunc(r.staying(), begins) {
		r.planDrains(sent)
	} else {
		r.planFilling(sent)
	}
	for ends, bytes := range sent {
		link := r.Is.Links[ends[0]][ends[1]]
		r.CrossSiteBytes, r.Dollars = r.CrossSiteBytes+bytes, r.Dollars+bytes/1e9*link.PricePerGB
		rate := float64(link.Rate) * r.Is.RepairShare
		if r.Budget != nil {
			rate = float64(r.Budget(ends[0], ends[1]))
		}
		if rate > 0 {
			r.Seconds = max(r.Seconds, bytes/rate)
		}
	}
}

// shareBytes is the size of a site's share of a volume, on average. For a site that does not report, it is the others'.
func (r *reviewer) shareBytes(site *topology.Site) float64 {
	var used, shares float64
	for _, s := range r.Was.Sites {
		if r.now.Serves(s.ID) && (s.ID == site.ID || !r.now.Serves(site.ID)) {
			used, shares = used+float64(r.now.Stock(s).Used), shares+float64(volume.CountIn(r.Volumes, s.ID))
		}
	}
	return used / max(shares, 1)
}

// planDrains finds each share of a draining site a place. That must be a site which the volume does not yet have.
func (r *reviewer) planDrains(sent traffic) {
	room, nodes := make(map[topology.SiteID]float64), make(map[topology.SiteID]int)
	for _, site := range r.Is.ActiveSites() {
		if r.now.Serves(site.ID) {
			room[site.ID], nodes[site.ID] = float64(r.Status.Site(site.Name).Room), r.now.Takers(site)
		}
	}
	targets, taken := slices.Sorted(maps.Keys(room)), make(map[volume.ID][]topology.SiteID)
	for _, site := range r.staying() {
		size, homeless, width := r.shareBytes(site), 0, 0
		for _, id := range slices.Sorted(maps.Keys(r.Volumes)) {
			v := r.Volumes[id]
			if site.State != topology.Draining || v.Index(site.ID) < 0 {
				continue
			}
			open := slices.DeleteFunc(slices.Clone(targets), func(to topology.SiteID) bool {
				return room[to] < size || nodes[to] < v.Width() || v.Index(to) >= 0 || slices.Contains(taken[id], to)
			})
			if len(open) == 0 {
				homeless, width = homeless+1, max(width, v.Width())
				continue
			}
			to := slices.MaxFunc(open, func(a, b topology.SiteID) int { return int(room[a] - room[b]) })
			room[to], taken[id] = room[to]-size, append(taken[id], to)
			r.moveShare(sent, v, site.ID, to, size)
		}
		if homeless > 0 {
			r.refuse("No site that runs has room for the share of %s (%s) that site %s holds, and a site can have only one share of each, "+
				"on as many as %d nodes. First add a site or nodes, and start them.", units.Plural(homeless, "volume"), units.Bytes(size*float64(homeless)), site.Name, width)
		}
	}
}

// moveShare counts a copy without the local parities, or a rebuild by the volume's other sites if the share cannot be read.
func (r *reviewer) moveShare(sent traffic, v *volume.Volume, from, to topology.SiteID, size float64) {
	r.ShiftedBytes += size
	slot, all := size/float64(v.Width()), v.Positions(from)
	if r.now.Serves(from) {
		sent[[2]topology.SiteID{from, to}] += slot * float64(v.Code().Share())
	} else if plan, err := v.Code().PlanRepair(all, code.Situation{Site: v.Index(from), Unusable: all, Prices: v.Prices(r.Is)}); err == nil {
		for _, helper := range v.Sites {
			if helper != from {
				sent[[2]topology.SiteID{helper, to}] += slot * plan.Cost.CrossSite / float64(len(v.Sites)-1)
			}
		}
	}
}

// planFilling gives each new site its part of what is stored, by its size. A fourth site has everything recoded instead.
func (r *reviewer) planFilling(sent traffic) {
	was, failed := code.New(r.Was.Shape(r.Was.Width()))
	is, err := code.New(r.Is.Shape(r.Is.Width()))
	if failed != nil || err != nil || len(r.Is.Sites) == len(r.Was.Sites) {
		return
	}
	crossing := float64(is.Share()) / float64(is.Width())
	var capacity float64
	for _, site := range r.Is.ActiveSites() {
		capacity += float64(r.now.Stock(site).Capacity)
	}
	old, width := r.Was.ActiveSites(), float64(r.Is.Width())
	for _, from := range old {
		used := float64(r.now.Stock(from).Used)
		for _, to := range r.Is.ActiveSites() {
			var moved, read float64
			switch data := used / was.Overhead(); {
			case from.ID == to.ID:
			case r.Is.Width() > r.Was.Width():
				if moved = data * is.Overhead() / width; !r.added(to) {
					read = data / float64(len(old))
				}
			case r.added(to):
				moved = used * min(float64(r.now.Stock(to).Capacity)/capacity, 1/width)
			}
			r.ShiftedBytes += moved
			sent[[2]topology.SiteID{from.ID, to.ID}] += moved*crossing + read
		}
	}
}
