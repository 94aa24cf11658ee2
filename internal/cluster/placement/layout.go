package placement

import (
	"cmp"
	"maps"
	"math"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Place is where a node is: what it can fail together with.
type Place struct{ Rack, Machine string }

// PlaceOf is a node's.
func PlaceOf(n *topology.Process) Place { return Place{n.Rack, n.Machine()} }

// Layout is how the volumes of one shape should lie on one site's racks, and within those on their machines.
// New volumes, repair and rebalancing all follow it.
type Layout struct {
	shares   map[string]int
	pairs    bool
	machines map[Place]int // their shares, in the racks that have several
}

// NewLayout takes the capacities of a site's machines. Shapes that cannot lie in pairs are spread, whatever the cluster file says.
func NewLayout(c *topology.Cluster, sizes map[Place]int64, shape code.Shape) Layout {
	racks, machines := make(map[string]int64), make(map[string]map[Place]int64)
	for place, size := range sizes {
		if machines[place.Rack] == nil {
			machines[place.Rack] = make(map[Place]int64)
		}
		racks[place.Rack], machines[place.Rack][place] = racks[place.Rack]+size, size
	}
	pairs := c.Placement.With(c.Spares) == topology.Pairs && topology.CanPair(shape, len(racks)) == nil
	l := Layout{RackShares(racks, shape), pairs, make(map[Place]int)}
	for rack, its := range machines {
		if len(its) > 1 { // where no loss is free, only the sizes count
			maps.Copy(l.machines, shareOut(l.Share(rack), its, cmp.Or(spare(shape), l.Share(rack))))
		}
	}
	return l
}

func layoutOf(c *topology.Cluster, site *topology.Site, shape code.Shape) Layout {
	sizes := make(map[Place]int64)
	for _, n := range site.Nodes {
		sizes[PlaceOf(n)] += n.Capacity
	}
	return NewLayout(c, sizes, shape)
}

// spare is how many fragments a site can lose, and rebuild by itself.
func spare(shape code.Shape) int { return shape.Width() - shape.PerSite }

// Crowding is 1 if a machine that has so many fragments should leave the next to another of its rack, and otherwise 0.
func (l Layout) Crowding(machine Place, has int) int {
	if has > 0 && has >= cmp.Or(l.machines[machine], math.MaxInt) {
		return 1
	}
	return 0
}

// Paired says that each rack should have two fragments or none.
func (l Layout) Paired() bool { return l.pairs }

// Share is the most fragments that a rack should have.
func (l Layout) Share(rack string) int {
	if l.pairs {
		return 2
	}
	return l.shares[rack]
}

// Cost is what speaks against one more fragment in a rack that has so many. The layout is right where their sum is least.
func (l Layout) Cost(rack string, has int) int {
	switch {
	case !l.pairs:
		return has - l.shares[rack]
	case has < 2: // a lone fragment gets its partner before another pair begins
		return 1 - has
	}
	return has + 1
}

// RackShares gives the most fragments of a volume that each rack should have, given their capacities. A fragment goes to a rack that
// is furthest below that. Shares follow the racks' sizes, or the nodes of a small rack would be fuller and busier than
// the rest. But a rack's loss must cost no more between sites than with equal shares, so where sizes differ too much, they are equal.
func RackShares(sizes map[string]int64, shape code.Shape) map[string]int {
	return shareOut(shape.Width(), sizes, spare(shape))
}

// shareOut gives shares of some fragments that follow the sizes, but pass free only where equal shares would.
func shareOut[K comparable](fragments int, sizes map[K]int64, free int) map[K]int {
	var all int64
	for _, size := range sizes {
		all += size
	}
	shares, sum := make(map[K]int), 0
	equal := (fragments + len(sizes) - 1) / max(len(sizes), 1)
	for key, size := range sizes {
		shares[key] = min(int(math.Ceil(float64(fragments)*float64(size)/float64(max(all, 1))-1e-9)), max(equal, free))
		sum += shares[key]
	}
	if sum < fragments {
		for key := range shares {
			shares[key] = equal
		}
	}
	return shares
}
