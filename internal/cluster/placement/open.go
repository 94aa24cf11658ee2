package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	slotsPerNode     = 256 // on a full node, so that its repair spreads over the whole site
	mostSlotsPerNode = 8 * slotsPerNode
	leastSlotBytes   = 1 << 20
	leastOpen        = 16
	mostOpenedAtOnce = 100
	mostUsable       = 8 // times as many as are wanted
)

// SlotBytes is the size at which a slot has had its share.
func SlotBytes(c *topology.Cluster) int64 {
	var capacity, nodes int64
	for _, s := range c.Sites {
		for _, n := range s.Nodes {
			capacity, nodes = capacity+n.Capacity, nodes+1
		}
	}
	return max(capacity/max(nodes, 1)/slotsPerNode, leastSlotBytes)
}

// Shortfall is how many volumes to open. Enough are kept open that every node takes writes, and
// they are topped up in batches. While nodes are in trouble a few will do, since the volumes that
// those nodes are in come back.
func (h *Health) Shortfall(volumes map[volume.ID]*volume.Volume) int {
	if h.Refusal() != nil {
		return 0
	}
	// A site without enough untroubled nodes cannot do better than the volumes that it has.
	good, want, shape := prime, leastOpen, h.shape(h.Sites())
	for _, s := range h.in {
		want = max(want, 2*len(h.cluster.Sites[s].Nodes)/shape.Width())
		if len(h.nodes(s, down|full|slow|leaving)) < shape.Width() {
			good = sluggish
		}
	}
	if len(h.trouble) > 0 || len(h.in) < len(h.cluster.Sites) {
		want /= 2
	}
	have, usable := 0, 0
	for _, v := range volumes {
		if grade := h.grade(v, shape); grade <= sluggish && !v.Full {
			if usable++; grade <= good {
				have++
			}
		}
	}
	// Nodes may turn slow one after another, and each would have more volumes opened without it.
	if 2*have >= want || usable >= mostUsable*want {
		return 0
	}
	return min(want-have, mostOpenedAtOnce)
}

// Open makes up to n volumes, numbered from next, on the nodes with the fewest slots for their size.
// Each kind is spread by itself: slots of copies hold little, but get a fifth of the reads.
func (h *Health) Open(volumes map[volume.ID]*volume.Volume, next volume.ID, n int, rng *rand.Rand) []*volume.Volume {
	slots := make(map[topology.NodeID]int)
	for _, v := range volumes {
		if v.Shape.Whole() != h.whole {
			continue
		}
		for _, node := range v.Nodes {
			slots[node]++
		}
	}
	var opened []*volume.Volume
	for sites := h.roomy(); len(opened) < n && h.Refusal() == nil; next++ {
		v := &volume.Volume{ID: next, Epoch: 1, Shape: h.shape(h.Sites())}
		// Plans break ties by the order of a volume's sites, so that order varies: by rotation, which
		// shares out the data fragments exactly, and by a shuffle after each full turn.
		if len(opened)%len(sites) == 0 {
			rng.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
		}
		for i := range h.Sites() {
			site := sites[(int(next)+i)%len(sites)]
			nodes := h.spread(site, v.Shape.Width(), slots, rng)
			if nodes == nil {
				return opened
			}
			v.Sites, v.Nodes = append(v.Sites, site), append(v.Nodes, nodes...)
		}
		opened = append(opened, v)
	}
	return opened
}

// spread picks one volume's nodes in a site, and counts their new slots.
func (h *Health) spread(site topology.SiteID, width int, slots map[topology.NodeID]int, rng *rand.Rand) []topology.NodeID {
	var candidates []*topology.Process
	for _, without := range []trouble{down | full | leaving | slow, down | full | leaving, down | full} {
		candidates = slices.DeleteFunc(h.nodes(site, without), func(n *topology.Process) bool {
			return slots[n.ID] >= mostSlotsPerNode
		})
		if len(candidates) >= width {
			break
		}
	}
	if len(candidates) < width {
		return nil
	}
	rng.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	type candidate struct {
		id     topology.NodeID
		load   float64
		inRack *int
	}
	racks, left := make(map[string]*int), make([]candidate, len(candidates))
	for i, n := range candidates {
		if racks[n.Rack] == nil {
			racks[n.Rack] = new(int)
		}
		left[i] = candidate{n.ID, float64(slots[n.ID]+1) / float64(n.Capacity), racks[n.Rack]}
	}
	chosen := make([]topology.NodeID, width)
	for _, position := range rng.Perm(width) {
		best := slices.MinFunc(left, func(a, b candidate) int { return cmp.Or(*a.inRack-*b.inRack, cmp.Compare(a.load, b.load)) })
		left = slices.DeleteFunc(left, func(n candidate) bool { return n.id == best.id })
		chosen[position] = best.id
		*best.inRack++
		slots[best.id]++
	}
	return chosen
}
