// Package simulate drives the healer's real core, with the real placement and plans, in a model of a cluster.
// [Run] breaks a small cluster again and again, and checks what the core does. [Project] times one heal at any size.
//
// The model is one goroutine that takes events off a timetable, with one seeded source of chance, so a run
// replays exactly. No bytes exist: a slot is the set of stripes that it has.
//
//	world.go    time, the network, the cluster map and the catalog
//	node.go     a node's process, slots and seals; queue.go has its disk's queue, and the links'
//	leader.go   what package healer does around the core: polls, ticks, and calls with time limits
//	list.go     the answer to a core.List, as package listing gives it
//	rebuild.go  the answer to a core.Rebuild, as packages node and gather give it
//	clients.go  writes, deletes and the audit
//	faults.go   what goes wrong, and rounds.go in which order and with what demands
//	operator.go the rounds in which an operator holds repair back
//	lasting.go  the faults that last until all is rebuilt that can be
//	spares.go   the spare parities, and the rounds that need them
//	check.go    what must be true at all times, and in the end
//	project.go  the projection, and load.go what clients take of the disks in it
//
// Only the core is under test here. Everything around it is a model, written from the other packages' contracts.
package simulate

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const gatewaysPerSite = 2

// Uniform describes sites that are all alike. Each rack but the last has rackSize nodes.
func Uniform(profile string, sites, nodesPerSite, rackSize int, capacity, linkRate int64) *topology.Cluster {
	c := &topology.Cluster{Profile: profile, PerSite: 10, RepairShare: 0.5}
	c.Timing.DeadAfter = 15 * time.Minute
	for s := range topology.SiteID(sites) {
		site := &topology.Site{ID: s, Name: string(rune('a' + s))}
		for i := range nodesPerSite {
			name := fmt.Sprintf("%s-node%03d", site.Name, i+1)
			site.Nodes = append(site.Nodes, &topology.Process{
				Name: name, Role: topology.Node, Site: s, ID: topology.NodeIDOf(name),
				Rack: fmt.Sprintf("%s-rack%d", site.Name, i/rackSize+1), Capacity: capacity,
			})
		}
		for i := range gatewaysPerSite {
			site.Gateways = append(site.Gateways, &topology.Process{Name: fmt.Sprint(site.Name, "-gateway", i+1), Role: topology.Gateway, Site: s})
		}
		links := slices.Repeat([]topology.Link{{Rate: linkRate, PricePerGB: 0.02}}, sites)
		links[s] = topology.Link{}
		c.Sites, c.Links = append(c.Sites, site), append(c.Links, links)
	}
	return c.Index()
}
