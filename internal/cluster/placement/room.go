package placement

import (
	"maps"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// How far clients may fill a site and a node, and repair a node, in percent of their capacity. Nodes are never quite
// even, and a site stops when too many are full, so they may go further than their site. The rest is for the daily deaths.
const (
	SparePercent  = 95 // up to which a node takes spare parities
	EvictPercent  = 96 // beyond which it drops them
	sitePercent   = 96
	ClientPercent = 97
	RepairPercent = 98
)

// mostReserve is the share of a site that is kept for a rack. A larger rack can be rebuilt only while the site is emptier.
const mostReserve = 0.15

// Limit is how many bytes clients may fill in a site, counting those that are lost and yet to be rebuilt. It leaves
// room to rebuild the largest rack. Dead nodes count as that loss, so it does not fall when the rack dies.
func Limit(site *topology.Site, deadCapacity int64) int64 {
	var all, largest int64
	for _, size := range rackSizes(site) {
		all, largest = all+size, max(largest, size)
	}
	reserve := min(largest, int64(mostReserve*float64(all)))
	return (all - max(reserve, deadCapacity)) / 100 * sitePercent
}

// PackLimit is how far packs may fill a site that has a Limit, since they give back more than they take. It is as far as
// clients may fill a node, so the largest rack can still be rebuilt. Only on tiny disks is that less than one stripe more.
func PackLimit(limit int64) int64 {
	return max(limit/sitePercent*ClientPercent, limit+stripe.MaxRun/leastSites)
}

// LastFragment is the most that one write may add to a full disk: half of the 1% that lies between its limits.
// One that fitted only some of its nodes would waste theirs.
func LastFragment(capacity int64) int64 { return min(capacity/200, 4<<20) }

// ForPacks gives the health for a pack, to which no site or node is full that has PackRoom.
func (h *Health) ForPacks() *Health {
	views := maps.Clone(h.reachable)
	for site, v := range views {
		v.AtLimit = v.AtLimit && !v.PackRoom
		v.Nodes = maps.Clone(v.Nodes)
		for id, n := range v.Nodes {
			if n.PackRoom {
				n.Full, n.PackRoom = false, false
				v.Nodes[id] = n
			}
		}
		views[site] = v
	}
	return NewHealth(h.cluster, views)
}

// CodedLimit is Limit, with no more of a disk than coded data can fill. Each volume has width nodes in the site, so
// none can have more than that share of what they all have. Only whole copies can use the rest.
func CodedLimit(site *topology.Site, width int, gone func(topology.NodeID) bool) int64 {
	var sizes []int64
	var rest int64
	for _, n := range site.Nodes {
		if !gone(n.ID) {
			sizes, rest = append(sizes, n.Capacity), rest+n.Capacity
		}
	}
	slices.Sort(sizes)
	most := int64(math.MaxInt64)
	for large := 0; len(sizes) >= width && sizes[len(sizes)-1-large] > rest/int64(width-large); {
		rest, large = rest-sizes[len(sizes)-1-large], large+1
		most = rest / int64(width-large)
	}
	usable, dead := &topology.Site{}, int64(0)
	for _, n := range site.Nodes {
		usable.Nodes = append(usable.Nodes, &topology.Process{Rack: n.Rack, Capacity: min(n.Capacity, most)})
		if gone(n.ID) {
			dead += min(n.Capacity, most)
		}
	}
	return Limit(usable, dead)
}

func rackSizes(site *topology.Site) map[string]int64 {
	sizes := make(map[string]int64)
	for _, n := range site.Nodes {
		sizes[n.Rack] += n.Capacity
	}
	return sizes
}
