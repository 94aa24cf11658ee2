// Package outlook judges what a cluster can count on, and what a change would leave of that: nodes, room, margins and
// majorities. `regrow apply`, `maintenance` and `drain` all go by it. It is pure.
//
// It goes by the facts in the status, and not by a node's one word. Earlier changes that are still under way count as
// done: a node in maintenance as stopped, one that drains as gone, and a new address or proxy as wrong until its process has restarted.
package outlook

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Facts are the cluster as it is now.
type Facts struct {
	Cluster  *topology.Cluster
	Status   *report.Status // with its detail; empty if no gateway answers
	Volumes  map[volume.ID]*volume.Volume
	Draining map[topology.NodeID]bool
	Away     []topology.Part // in maintenance
}

// Outlook answers questions about some facts.
type Outlook struct {
	Facts
	Nodes map[topology.NodeID]report.Node // of the sites that report

	readdressed map[string]bool
	behind      map[string]bool // it runs an earlier topology
	away        map[string]bool
	serves      [topology.MaxSiteIDs]bool
}

// New sorts the facts.
func New(f Facts) *Outlook {
	o := &Outlook{Facts: f, Nodes: map[topology.NodeID]report.Node{}, readdressed: map[string]bool{}, behind: map[string]bool{}, away: map[string]bool{}}
	named := map[string]report.Runs{}
	for _, site := range f.Status.Sites {
		for _, n := range site.Nodes {
			o.Nodes[topology.NodeIDOf(n.Name)] = n
		}
		for _, group := range site.Running {
			for _, name := range group.Names {
				named[name] = group.Runs
			}
		}
	}
	for _, p := range f.Cluster.Processes() {
		runs, unusual := named[p.Name]
		if !unusual {
			runs = f.Status.Site(f.Cluster.Sites[p.Site].Name).Usual()
		}
		pending := strings.Split(runs.Restart, ", ")
		o.behind[p.Name] = runs.Topology != 0 && topology.Version(runs.Topology) < f.Cluster.Edition.Version
		// One that has yet to hear of a change cannot say whether that moves it.
		o.readdressed[p.Name] = o.behind[p.Name] || slices.Contains(pending, "addr") || slices.Contains(pending, "proxy")
		o.away[p.Name] = slices.ContainsFunc(f.Away, func(part topology.Part) bool { return part.Takes(p) })
	}
	for _, site := range f.Cluster.Sites {
		o.serves[site.ID] = o.keepsServers(site)
	}
	return o
}

// Stays says that no earlier change is taking a process out of reach. One with a new address or proxy may answer
// only on connections that were made before.
func (o *Outlook) Stays(name string) bool { return !o.away[name] && !o.readdressed[name] }

// Holds says that a node has all its fragments, and can be reached at the address that the topology has for it.
func (o *Outlook) Holds(id topology.NodeID) bool {
	return o.Nodes[id].Answers() && o.Nodes[id].Whole() && !o.readdressed[o.Nodes[id].Name]
}

// Lost gives the positions that cannot be counted on, even before a change.
func (o *Outlook) Lost(v *volume.Volume) code.Set {
	return v.Where(func(id topology.NodeID) bool {
		n := o.Cluster.Node(id)
		return n == nil || !o.Holds(id) || !o.Stays(n.Name) || !o.serves[n.Site]
	})
}

// Runs says that a gateway or a healer is known to run, and stays.
func (o *Outlook) Runs(p *topology.Process) bool {
	now := o.Status.Site(o.Cluster.Sites[p.Site].Name)
	return o.Stays(p.Name) && (now.Healer == p.Name || now.Hears(p.Name))
}

// Serves says that a site can be counted on to have a gateway and a healer.
func (o *Outlook) Serves(site topology.SiteID) bool { return o.serves[site] }

// keepsServers says that a site keeps a gateway and a healer. Its nodes are of no use without them.
func (o *Outlook) keepsServers(site *topology.Site) bool {
	now := o.Status.Site(site.Name)
	gateways := now.Gateways // the status does not say which answer, so any that goes and still runs may be among them
	for _, g := range site.Gateways {
		if !o.Stays(g.Name) && now.Hears(g.Name) {
			gateways--
		}
	}
	stays := func(p *topology.Process) bool { return o.Stays(p.Name) }
	return gateways > 0 && slices.ContainsFunc(site.Gateways, stays) && slices.ContainsFunc(site.Healers, o.Runs)
}

// Writes says where new objects could go under a topology, and without some nodes. A node that it adds cannot have started.
func (o *Outlook) Writes(c *topology.Cluster, without ...string) *placement.Health {
	views := make(map[topology.SiteID]placement.View)
	for _, site := range c.Sites {
		var view placement.View
		for _, n := range site.Nodes {
			switch now := o.Nodes[n.ID]; {
			case !o.serves[site.ID] || !now.Answers() || now.ReadOnly || !o.Stays(n.Name) || slices.Contains(without, n.Name):
				view.Set(n.ID, health.Node{Absent: true})
			case now.Full:
				view.Set(n.ID, health.Node{Disk: health.Disk{Full: true}})
			}
		}
		views[site.ID] = view
	}
	return placement.NewHealth(c, views)
}

// Group is an etcd group's report, if there is one.
func (o *Outlook) Group(g *topology.Group) (_ report.Group, reports bool) {
	i := slices.IndexFunc(o.Status.Metadata, func(now report.Group) bool { return now.Name == g.Name })
	if i < 0 {
		return report.Group{}, false
	}
	return o.Status.Metadata[i], true
}

// Votes says that a member of a group is known to be up, and stays.
func (o *Outlook) Votes(g *topology.Group, member *topology.Process) bool {
	now, reports := o.Group(g)
	return reports && now.Has(member.Name) && o.Stays(member.Name)
}

// Seats counts a group's voters. Those of the ledgers follow the topology only as new ledgers catch up.
func (o *Outlook) Seats(g *topology.Group) int {
	now, _ := o.Group(g)
	return cmp.Or(len(now.Voters), len(g.Members))
}

// LedgersBehind names the ledgers that are known to run an earlier topology.
func (o *Outlook) LedgersBehind() (names []string) {
	for _, p := range o.Cluster.Ledgers.Members {
		if o.behind[p.Name] {
			names = append(names, p.Name)
		}
	}
	return names
}

// Stock is the nodes that a site can put slots on.
type Stock struct {
	Nodes       int
	LargestRack int   // in nodes
	Capacity    int64 // theirs
	Used        int64 // on them now
}

// Stock counts a site's nodes, as some topology has them, that are not known to be dead.
func (o *Outlook) Stock(site *topology.Site) (s Stock) {
	racks := make(map[string]int)
	for _, n := range site.Nodes {
		if o.Nodes[n.ID].Gone() {
			continue
		}
		racks[n.Rack]++
		s.Nodes, s.LargestRack = s.Nodes+1, max(s.LargestRack, racks[n.Rack])
		s.Capacity, s.Used = s.Capacity+n.Capacity, s.Used+o.Nodes[n.ID].Used
	}
	return s
}

func (o *Outlook) gone(id topology.NodeID) bool { return o.Nodes[id].Gone() }

// without gives a copy of a site that lacks some nodes.
func without(site *topology.Site, gone func(topology.NodeID) bool) *topology.Site {
	rest := *site
	rest.Nodes = slices.DeleteFunc(slices.Clone(site.Nodes), func(n *topology.Process) bool { return gone(n.ID) })
	return &rest
}

// Takers counts the nodes of a site that could be given slots.
func (o *Outlook) Takers(site *topology.Site) int {
	return o.Stock(without(site, func(id topology.NodeID) bool { return o.Draining[id] || o.Nodes[id].ReadOnly })).Nodes
}

// width is how many nodes a site needs under a topology. What is stored keeps its code.
func (o *Outlook) width(c *topology.Cluster, site topology.SiteID) int {
	width := c.Shape(placement.FullWidth(c)).Width()
	for _, v := range o.Volumes {
		width = max(width, v.Positions(site).Len())
	}
	return width
}

// Shortage says why a site cannot become what the next topology has, or else what it would lack. Each is a whole sentence,
// or empty. A change is blamed only for what it makes worse: now, or once the drains that are under way have ended.
func (o *Outlook) Shortage(next *topology.Cluster, is *topology.Site) (refusal, note string) {
	was := o.Cluster.Sites[is.ID]
	used, widthWas, width := o.Stock(was).Used, o.width(o.Cluster, is.ID), o.width(next, is.ID)
	for _, when := range []struct {
		gone func(topology.NodeID) bool
		are  string
	}{
		{func(topology.NodeID) bool { return false }, "not dead"},
		{func(id topology.NodeID) bool { return o.Draining[id] || o.Nodes[id].ReadOnly }, "neither dead nor draining"},
	} {
		before, after := o.Stock(without(was, when.gone)), o.Stock(without(is, when.gone))
		limitWas := placement.CodedLimit(without(was, when.gone), widthWas, o.gone)
		limit := placement.CodedLimit(without(is, when.gone), widthWas, o.gone)
		fewer := after.Nodes < before.Nodes || width > widthWas
		switch {
		case limit < limitWas && limit < used:
			return fmt.Sprintf("Site %s holds %s, and could then take only %s and still rebuild a rack. Add nodes first.",
				is.Name, units.Bytes(used), units.Bytes(limit)), ""
		case fewer && after.Nodes < width:
			return fmt.Sprintf("Site %s would have %d nodes that are %s, and a stripe needs %d. Add nodes first.", is.Name, after.Nodes, when.are, width), ""
		case (fewer || after.LargestRack > before.LargestRack) && after.Nodes-after.LargestRack < width:
			note = fmt.Sprintf("Site %s will have %d nodes that are %s, and a stripe needs %d. So a lost rack of %d could not be rebuilt until nodes are added.",
				is.Name, after.Nodes, when.are, width, after.LargestRack)
		}
	}
	return "", note
}

// Drain judges moving every slot off some nodes, as if they were to be removed.
func (o *Outlook) Drain(nodes []topology.NodeID) (refusals, notes []string) {
	for _, site := range o.Cluster.Sites {
		rest := without(site, func(id topology.NodeID) bool { return slices.Contains(nodes, id) && !o.Draining[id] })
		if refusal, note := o.Shortage(o.Cluster, rest); refusal != "" {
			refusals = append(refusals, refusal)
		} else if note != "" {
			notes = append(notes, note)
		}
	}
	return refusals, notes
}
