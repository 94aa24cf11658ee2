// Package change reviews a new topology before it is applied: what differs, what that will move and cost, and why it
// must be refused. It is pure.
//
// No refusal can be overridden. What is not known counts against a change: a site that does not report, or a cluster map
// that cannot be read, may hold anything.
//
// To remove a gateway or a healer revokes its certificate, and whoever has stolen one can forge the status and the map.
// So a change of nothing but those processes is judged without either.
package change

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/outlook"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/ops/forecast"
	"github.com/regrow-archive/regrow/internal/release"
)

// Proposal is a change, and the cluster that it is to be made to.
type Proposal struct {
	// Migrating lets ledgers take the place of etcd, for a caller that moves the catalog.
	Migrating bool

	Was, Is *topology.Cluster
	Abandon []string // nodes that may be removed although they have slots, and gateways or healers although no other runs
	Issued  []string // the names in Is that have a certificate already
	Running []string // the gateways and healers that have just answered the operator itself, at their addresses in Was
	NewKeys bool     // the file spells out a setting that the last one did not, so an earlier release may be unable to read it

	Volumes  map[volume.ID]*volume.Volume // nil if the map cannot be read
	Draining map[topology.NodeID]bool
	Away     []topology.Part // of Was, in maintenance
	Status   report.Status   // with detail; empty if no gateway answers

	Budget func(from, to topology.SiteID) int64 // of a link, in bytes a second; nil if the map cannot be read
}

// Review is the verdict. Bytes and dollars are estimates, which take each of a site's slots to be as large as the next.
type Review struct {
	Differences []topology.Difference `json:"differences"`
	Refusals    []string              `json:"refusals"` // whole sentences, with what to do
	Notes       []string              `json:"notes"`

	MovedBytes     float64 `json:"moved_bytes"`      // inside their sites, to even out the nodes
	RebuiltBytes   float64 `json:"rebuilt_bytes"`    // of abandoned nodes
	ShiftedBytes   float64 `json:"shifted_bytes"`    // into new sites, or out of draining ones
	CrossSiteBytes float64 `json:"cross_site_bytes"` // to rebuild and to shift those
	Seconds        float64 `json:"least_seconds"`    // that the links' budgets need for what is shifted; zero if they have no cap
	Dollars        float64 `json:"dollars"`          // for all that traffic

	// As `regrow plan` forecasts it, or zero if it cannot.
	YearlyCostWas float64 `json:"yearly_cost_was"`
	YearlyCostIs  float64 `json:"yearly_cost_is"`
}

type reviewer struct {
	Proposal
	Review
	now   *outlook.Outlook
	slots map[topology.NodeID]int // held, or on their way
}

// OnlyServers says that the change adds or removes gateways or healers, and does nothing else.
func (p Proposal) OnlyServers() bool {
	isOther := func(name string) bool {
		role := cmp.Or(p.Was.Process(name), p.Is.Process(name)).Role
		return role != topology.Gateway && role != topology.Healer
	}
	all := topology.Compare(p.Was, p.Is)
	return len(all) > 0 && !p.NewKeys && !slices.ContainsFunc(all, func(d topology.Difference) bool {
		return d.Setting != "process" || slices.ContainsFunc(d.Of, isOther)
	})
}

// Review judges a proposal.
func (p Proposal) Review() Review {
	if p.OnlyServers() {
		p.Volumes, p.Draining, p.Away, p.Status = nil, nil, nil, report.Status{}
	}
	r := &reviewer{Proposal: p, slots: map[topology.NodeID]int{}}
	r.Differences, r.Refusals, r.Notes = append([]topology.Difference{}, topology.Compare(p.Was, p.Is)...), []string{}, []string{}
	if r.checkFixed(); len(r.Refusals) > 0 {
		return r.Review
	}
	if r.checkSites(); len(r.Refusals) > 0 {
		return r.Review
	}
	r.takeStock()
	r.checkReleases()
	r.checkNames()
	r.checkTiming()
	r.checkProxies()
	r.checkQuota()
	r.checkRemovals()
	r.checkLastFragments()
	r.checkMargins()
	r.checkRacks()
	r.checkPlaces()
	r.checkWindows()
	r.checkGroups()
	for _, site := range p.staying() {
		r.checkServers(p.Was.Sites[site.ID], site)
		r.checkRoom(p.Was.Sites[site.ID], site)
		r.priceMoves(p.Was.Sites[site.ID], site)
	}
	r.checkWrites()
	r.priceSites()
	r.priceRebuilding()
	r.compareCodes()
	return r.Review
}

func (r *reviewer) refuse(format string, args ...any) {
	r.Refusals = append(r.Refusals, fmt.Sprintf(format, args...))
}

func (r *reviewer) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

func (r *reviewer) checkFixed() {
	for i, d := range r.Differences {
		switch {
		case !d.Fixed:
		case d.Setting == topology.OnLedgersSetting && r.Is.OnLedgers():
			if !r.Migrating {
				r.refuse("Ledgers need the catalog that is now in etcd. Run `regrow migrate`, which also applies the cluster file.")
			}
		case d.Setting == topology.SitesSetting:
			r.refuse("Stored data knows the sites by their places in the list, which has %s. So %s.", d.Was, r.Was.Stamp().SitesRemedy(r.Is.Stamp().Sites))
		case len(d.Of) == 0:
			r.refuse("The cluster's %s cannot change, since stored data depends on it. Put back: %s.", d.Setting, d.Was)
		case d.Setting == "number of members":
			r.Differences[i].Fixed = r.checkResized(d.Of)
		default:
			r.refuse("The %s of %s cannot change. Remove the process, and add one with a new name.", d.Setting, report.Some(d.Of))
		}
	}
}

// checkResized lets only a spare group change its size, by losing all its members. Until the ledgers have opened, those
// may have the only copy of their part of the catalog.
func (r *reviewer) checkResized(groups []string) (fixed bool) {
	needed := slices.DeleteFunc(slices.Clone(groups), func(name string) bool {
		return slices.ContainsFunc(r.Is.SpareGroups(), func(g *topology.Group) bool { return g.Name == name && len(g.Members) == 0 })
	})
	migrated := slices.ContainsFunc(r.Status.Metadata, func(g report.Group) bool { return g.Name == topology.LedgersGroup && g.Writable() })
	if len(needed) > 0 {
		r.refuse("The number of members of %s cannot change. Replace a member by one with a new name.", report.Some(needed))
	} else if !migrated {
		r.refuse("The members of %s are needed until `regrow migrate` has ended. Remove them once the ledgers take writes.", report.Some(groups))
	}
	return len(needed) > 0
}

func (r *reviewer) takeStock() {
	r.now = outlook.New(outlook.Facts{Cluster: r.Was, Status: &r.Status, Volumes: r.Volumes, Draining: r.Draining, Away: r.Away})
	r.distrustAbandoned()
	reused := map[string]bool{}
	for _, v := range r.Volumes {
		holders := slices.Clone(v.Nodes)
		for _, in := range v.Intents {
			for _, m := range in.Moves {
				holders = append(holders, m.To)
			}
		}
		for _, id := range holders {
			r.slots[id]++
		}
		for p, id := range v.Nodes {
			if n := r.Is.Node(id); n != nil && n.Site != v.SiteOf(code.Position(p)) {
				reused[n.Name] = true
			}
		}
	}
	if len(reused) > 0 {
		r.refuse("The cluster map still has slots of another site under the name %s. Choose a new name.", some(reused))
	}
}

// distrustAbandoned keeps a stolen node from making its site seem too full to do without it.
func (r *reviewer) distrustAbandoned() {
	for _, name := range r.Abandon {
		id := topology.NodeIDOf(name)
		claimed, reports := r.now.Nodes[id]
		if !reports || !r.removed(id) {
			continue
		}
		var fullest int64
		for _, peer := range r.Is.Sites[r.Was.Node(id).Site].Nodes {
			fullest = max(fullest, r.now.Nodes[peer.ID].Used)
		}
		claimed.Used = min(claimed.Used, fullest)
		r.now.Nodes[id] = claimed
	}
}

func some(names map[string]bool) string { return report.Some(slices.Sorted(maps.Keys(names))) }

func (r *reviewer) removed(id topology.NodeID) bool {
	return r.Was.Node(id) != nil && r.Is.Node(id) == nil
}

// moved says that a node which may be answering gets another address. A wrong one is as bad as its removal.
func (r *reviewer) moved(id topology.NodeID) bool {
	was, is := r.Was.Node(id), r.Is.Node(id)
	_, reports := r.now.Nodes[id]
	return was != nil && is != nil && was.Addr != is.Addr && (r.now.Holds(id) || !reports)
}

func (r *reviewer) dead(id topology.NodeID) bool { return r.now.Nodes[id].Gone() }

// lost gives the positions that cannot be counted on after the change.
func (r *reviewer) lost(v *volume.Volume) code.Set { return r.now.Lost(v).Union(v.Where(r.removed)) }

// checkReleases keeps a setting from processes that may not know it. Those that it removes have no say: one may be stolen.
func (r *reviewer) checkReleases() {
	older := map[string]bool{}
	for _, site := range r.Status.Sites {
		for _, group := range site.Running {
			stays := len(group.Names) == 0 || slices.ContainsFunc(group.Names, func(name string) bool { return r.Is.Process(name) != nil })
			if stays && group.Version != "" && release.Follows(group.Version) {
				older[group.Version] = true
			}
		}
	}
	if len(older) > 0 {
		r.refuse("Some processes run regrow %s, and might not understand what %s accepts. Finish the upgrade, or apply this with their release.",
			some(older), release.Version)
	}
}

// checkNames keeps a certificate revoked that was revoked by taking its name out.
func (r *reviewer) checkNames() {
	if again := slices.DeleteFunc(slices.Clone(r.Issued), func(name string) bool { return r.Was.Process(name) != nil }); len(again) > 0 {
		r.refuse("The name %s was in use before, and its old certificate would work again. Choose a new name.", report.Some(again))
	}
}

// checkTiming guards against a wrong unit. A new grace period also holds for what is already waiting to be erased.
func (r *reviewer) checkTiming() {
	was, is := r.Was.Timing, r.Is.Timing
	for _, t := range []struct {
		shorter bool
		effect  string
	}{
		{is.DeadAfter < was.DeadAfter, "dead_after has silent nodes rebuilt sooner"},
		{is.ReclaimAfter < was.ReclaimAfter, "reclaim_after erases deleted objects sooner, also under downloads that are still running"},
		{is.AbandonAfter < was.AbandonAfter, "abandon_after gives slow writes up sooner"},
		{is.Grace < was.Grace, "grace_period erases unreferenced data sooner, also what is waiting now and what was write-once"},
	} {
		if t.shorter {
			r.note("A shorter %s.", t.effect)
		}
	}
	mayKeep := func(s report.Site) bool { return !s.Reachable || s.Unreferenced != report.Unreferenced{} }
	if is.Grace < was.Grace/2 && (len(r.Status.Sites) == 0 || slices.ContainsFunc(r.Status.Sites, mayKeep)) {
		r.refuse("Data may be waiting out its grace_period of %s, and %s could erase it at once. Shorten it by at most half at a time.", was.Grace, is.Grace)
	}
}

// checkProxies lets a wrong proxy cut off no more than one site.
func (r *reviewer) checkProxies() {
	var sites, out []string
	var serves bool // or else there is nothing to lose, and this may be what it needs
	for _, site := range r.staying() {
		if site.Proxy != r.Was.Sites[site.ID].Proxy {
			sites, serves = append(sites, site.Name), r.now.Serves(site.ID)
		} else if !r.now.Serves(site.ID) {
			out = append(out, site.Name)
		}
	}
	switch {
	case len(sites) > 1:
		r.refuse("A wrong proxy cuts its site off, and this changes those of %s. Change one at a time.", report.Some(sites))
	case serves && len(out) > 0:
		r.refuse("A wrong proxy would cut site %s off, and site %s is out, in maintenance, or yet to restart after a change. Apply this once it is back.",
			sites[0], report.Some(out))
	case len(sites) == 1:
		r.note("Site %s uses its new proxy at once for new connections. Only those to etcd wait for the restart.", sites[0])
	}
}

// checkQuota guards against a wrong unit. A group that starts above its quota takes no change, and the map none that would undo this.
func (r *reviewer) checkQuota() {
	now, _ := r.now.Group(&topology.Group{Name: topology.LedgersGroup})
	if is := r.Is.Ledgers.Capacity; is < r.Was.Ledgers.Capacity && now.Used >= topology.SoftLimit(is) {
		r.refuse("The ledgers hold %s, and with a capacity of %s they would refuse new objects. Choose a larger one.", units.Bytes(now.Used), units.Bytes(is))
	}
	for _, g := range r.Is.GroupsInUse() {
		switch now, _ := r.now.Group(g); {
		case r.Is.Quota >= r.Was.Quota || len(g.Members) == 0:
		case now.Used == 0:
			r.refuse("Nobody reports how much group %s holds. Lower the quota once its members and a gateway run.", g.Name)
			return
		case now.Used >= topology.SoftLimit(r.Is.Quota):
			r.refuse("Group %s holds %s, and with a quota of %s it would refuse writes. Choose a larger one.", g.Name, units.Bytes(now.Used), units.Bytes(r.Is.Quota))
			return
		}
	}
}

func (r *reviewer) checkRemovals() {
	for _, name := range r.Abandon {
		if was := r.Was.Process(name); was == nil || was.Role == topology.Meta || was.Role == topology.Ledger || r.Is.Process(name) != nil {
			r.refuse("--abandon names %s, which is not a node that this file removes, nor such a gateway or healer.", name)
		}
	}
	unseen, holding := map[string]bool{}, map[string]bool{}
	for _, n := range r.Was.Processes() {
		next := r.Is.Node(n.ID)
		switch {
		case n.Role != topology.Node:
		case r.Volumes == nil && (next == nil || next.Rack != n.Rack || next.Addr != n.Addr):
			unseen[n.Name] = true
		case next == nil && r.slots[n.ID] > 0 && !slices.Contains(r.Abandon, n.Name):
			holding[n.Name] = true
		}
	}
	if len(unseen) > 0 {
		r.refuse("Without the cluster map, nobody knows what is on %s. Remove them, or change their racks or addresses, once the map is back.", some(unseen))
	}
	if len(holding) > 0 {
		r.refuse("There are still slots on %s. Run `regrow drain` on them, or let repair finish if they are dead, and apply this then. "+
			"A node that is stolen or lost for good can be named with --abandon.", some(holding))
	}
}

// checkMargins takes removed nodes and moved ones as lost.
func (r *reviewer) checkMargins() {
	endangered, unreadable := 0, 0
	for _, v := range r.Volumes {
		removed, moved := v.Where(r.removed), v.Where(r.moved)
		if removed.Empty() && moved.Empty() {
			continue
		}
		switch margin := v.Code().MarginByCount(r.lost(v).Union(moved)); {
		case margin < volume.SafeMargin && !removed.Union(moved).Minus(v.Where(r.dead)).Empty():
			endangered++
		case margin < 0:
			unreadable++
		}
	}
	if endangered > 0 {
		r.refuse("Without the nodes that are removed or get a new address, %d of %d volumes would be unreadable, or sure to survive "+
			"fewer than %d more losses. Drain nodes before you remove them, and move a rack at a time.", endangered, len(r.Volumes), volume.SafeMargin)
	} else if unreadable > 0 {
		r.refuse("%d volumes cannot be read without the dead nodes that this removes, or only just. Start them: on an empty disk, if theirs is lost for good.", unreadable)
	}
}

// checkRacks refuses to have one rack's loss cost a volume more than it does now, unless its site can still rebuild that alone.
func (r *reviewer) checkRacks() {
	most := func(c *topology.Cluster, v *volume.Volume, site topology.SiteID) (n int) {
		inRack := map[string]int{}
		for p := range v.Positions(site).All() {
			if node := c.Node(v.Nodes[p]); node != nil && r.Was.Node(node.ID) != nil {
				inRack[node.Rack]++
				n = max(n, inRack[node.Rack])
			}
		}
		return n
	}
	for _, site := range r.Is.Sites {
		crowded, worst := 0, 0
		for _, v := range r.Volumes {
			bearable := max(most(r.Was, v, site.ID), 1)
			if !v.Shape.Whole() {
				bearable = max(bearable, v.Width()-v.Shape.PerSite)
			}
			if n := most(r.Is, v, site.ID); n > bearable {
				crowded, worst = crowded+1, max(worst, n)
			}
		}
		if crowded > 0 {
			r.refuse("The new racks of site %s would put more fragments of %d volumes in one rack than now: up to %d. "+
				"Drain the nodes that move, apply this, and then cancel the drain.", site.Name, crowded, worst)
		}
	}
}

// checkPlaces gives those of `regrow plan`'s warnings about machines and racks that the change brings.
func (r *reviewer) checkPlaces() {
	known := placement.Warnings(r.Was)
	for _, warning := range placement.Warnings(r.Is) {
		if !slices.Contains(known, warning) {
			r.note("%s", warning)
		}
	}
}

// checkWindows keeps each window of maintenance on the nodes that it was checked for. It knows them only by a name.
func (r *reviewer) checkWindows() {
	for _, was := range r.Away {
		is, _ := r.Is.Part(was.Name) // which has no nodes if the name is gone
		changes := func(n *topology.Process) bool {
			next := r.Is.Node(n.ID)
			return next != nil && slices.Contains(was.Nodes, n) != slices.Contains(is.Nodes, next)
		}
		if slices.ContainsFunc(was.Site.Nodes, changes) {
			r.refuse("%s is in maintenance, and this changes which nodes it has. Apply this once that has ended.", was.Name)
		}
	}
}

// checkGroups keeps a majority of each etcd group running. Without the map, this may be the way to get one back.
func (r *reviewer) checkGroups() {
	behind := slices.DeleteFunc(r.now.LedgersBehind(), func(name string) bool { return r.Is.Process(name) == nil })
	for _, g := range r.Was.Quorums() {
		seen, reports := r.now.Group(g)
		stay, leave, ledgers := 0, 0, g.Name == topology.LedgersGroup
		for _, m := range g.Members {
			next := r.Is.Process(m.Name)
			switch goes := next == nil; {
			case goes && (ledgers || !slices.Contains(seen.Down, m.Name)): // only most of the old ledgers can give a new one its vote
				leave++
			case goes:
			case next.Addr != m.Addr && (!reports || r.now.Votes(g, m)): // a wrong address is as bad as its removal
				leave++
			case r.now.Votes(g, m):
				stay++
			}
		}
		switch {
		case leave == 0 || !reports && r.Volumes == nil && !ledgers:
		case !reports:
			r.refuse("Nobody reports which members of group %s are running. Start a gateway, and apply this then.", g.Name)
		case ledgers && len(behind) > 0:
			r.refuse("%s may still give the votes to earlier ledgers. Apply this once `regrow status` shows the latest topology there.", report.Some(behind))
		case 2*stay <= r.now.Seats(g):
			r.refuse("Only %d of the %d members of group %s would stay and are known to run. Replace or move fewer at a time. "+
				"Before the next, start the new ones. One whose disk is lost can start on an empty folder, under its own name.", stay, r.now.Seats(g), g.Name)
		}
	}
}

// checkServers keeps one of a site's gateways and one of its healers running where they are. Its processes hear of the change from that healer.
// One that is abandoned is not waited for to be replaced, since a thief can spoil the map so that no other starts.
func (r *reviewer) checkServers(was, is *topology.Site) {
	goes := func(p *topology.Process) bool {
		return r.Is.Process(p.Name) == nil || r.Is.Process(p.Name).Addr != p.Addr
	}
	serves := func(p *topology.Process) bool {
		return !goes(p) && slices.Contains(r.Running, p.Name) && r.now.Stays(p.Name)
	}
	for _, servers := range [][]*topology.Process{was.Gateways, was.Healers} {
		switch {
		case !slices.ContainsFunc(servers, goes) || slices.ContainsFunc(servers, serves):
		case slices.ContainsFunc(servers, func(p *topology.Process) bool { return goes(p) && !slices.Contains(r.Abandon, p.Name) }):
			r.refuse("No %s of site %s is known to run and stays where it is. Add and start the new ones first, and remove the old in a second step. "+
				"One that is stolen can be named with --abandon.", servers[0].Role, is.Name)
		case servers[0].Role == topology.Healer:
			r.note("No healer is left to tell site %s of this. Copy pki/trust to all its machines, and restart their processes, the etcd members first.", is.Name)
		default:
			r.note("Site %s serves nothing until its new gateway runs.", is.Name)
		}
	}
}

func (r *reviewer) checkRoom(was, is *topology.Site) {
	var overfull, unseen []string
	for _, n := range was.Nodes {
		seen, reports := r.now.Nodes[n.ID]
		switch next := r.Is.Node(n.ID); {
		case !reports && (next == nil || next.Capacity < n.Capacity):
			unseen = append(unseen, n.Name)
		case next != nil && next.Capacity < n.Capacity && seen.Used > next.Capacity/100*placement.ClientPercent:
			overfull = append(overfull, n.Name)
		}
	}
	switch refusal, note := r.now.Shortage(r.Is, is); {
	case len(unseen) > 0:
		r.refuse("Site %s does not report, so nobody knows if it can spare the room of %s. Apply this once it does.", is.Name, report.Some(unseen))
	case len(overfull) > 0:
		r.refuse("There is more on %s than the new capacity allows. Drain them first.", report.Some(overfull))
	case refusal != "":
		r.Refusals = append(r.Refusals, refusal)
	case note != "":
		r.Notes = append(r.Notes, note)
	}
}

// checkWrites counts the nodes that take writes now, which may be fewer than a site has. It adds no second reason to a refusal,
// and does not keep a stolen node in.
func (r *reviewer) checkWrites() {
	if len(r.Refusals) > 0 || r.now.Writes(r.Was, r.Abandon...).Refusal() != nil {
		return
	}
	if err := r.now.Writes(r.Is).Refusal(); err != nil {
		r.refuse("Writes would be refused: %v. Add and start nodes first, or wait for those that are away.", err)
	}
}

// priceMoves counts what rebalancing brings to the nodes that are new or larger.
func (r *reviewer) priceMoves(was, is *topology.Site) {
	full := float64(r.now.Stock(was).Used) / float64(max(r.now.Stock(is).Capacity, 1))
	for _, n := range is.Nodes {
		if old := r.Was.Node(n.ID); old == nil || old.Capacity < n.Capacity && !r.dead(n.ID) {
			moved := max(0, full*float64(n.Capacity)-float64(r.now.Nodes[n.ID].Used))
			r.MovedBytes += moved
			r.Dollars += moved / 1e9 * r.Is.Links[is.ID][is.ID].PricePerGB
		}
	}
}

// priceRebuilding plans the repair of each volume that loses slots, as the nodes will.
func (r *reviewer) priceRebuilding() {
	for _, site := range r.Was.Sites {
		slots := 0
		for _, n := range site.Nodes {
			if !r.dead(n.ID) {
				slots += r.slots[n.ID]
			}
		}
		slotBytes := float64(r.now.Stock(site).Used) / float64(max(slots, 1))
		for _, v := range r.Volumes {
			want := v.Where(r.removed).Intersect(v.Positions(site.ID))
			if want.Empty() {
				continue
			}
			r.RebuiltBytes += slotBytes * float64(want.Len())
			if plan, err := v.Code().PlanRepair(want, code.Situation{Site: v.Index(site.ID), Unusable: r.lost(v), Prices: v.Prices(r.Is)}); err == nil {
				r.CrossSiteBytes += slotBytes * plan.Cost.CrossSite
				r.Dollars += slotBytes / 1e9 * plan.Cost.Weighted
			}
		}
	}
}

func (r *reviewer) compareCodes() {
	sites := placement.FullWidth(r.Is)
	was, failed := code.New(r.Was.Shape(sites))
	is, err := code.New(r.Is.Shape(sites))
	if failed == nil && err == nil && was.Shape().Straight() != is.Shape().Straight() {
		r.note("New writes will survive any %d lost nodes instead of %d, and take %.3f times their size instead of %.3f. What is stored keeps its code.",
			is.Tolerance(), was.Tolerance(), is.Overhead(), was.Overhead())
	}
	r.YearlyCostWas, _ = forecast.YearlyCost(r.Was)
	r.YearlyCostIs, _ = forecast.YearlyCost(r.Is)
}
