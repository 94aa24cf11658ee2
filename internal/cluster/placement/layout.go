package placement

import (
	"math"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Layout is how the volumes of one shape should lie on one site's racks. New volumes, repair and rebalancing all follow it.
type Layout struct {
	shares map[string]int
	pairs  bool
}

// NewLayout takes the capacities of the site's racks. Shapes that cannot lie in pairs are spread, whatever the cluster file says.
func NewLayout(c *topology.Cluster, sizes map[string]int64, shape code.Shape) Layout {
	return Layout{RackShares(sizes, shape), c.Placement == topology.Pairs && topology.CanPair(shape, len(sizes)) == nil}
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
	var all int64
	for _, size := range sizes {
		all += size
	}
	width, shares, sum := shape.Width(), make(map[string]int), 0
	equal := (width + len(sizes) - 1) / max(len(sizes), 1)
	for rack, size := range sizes {
		shares[rack] = min(int(math.Ceil(float64(width)*float64(size)/float64(max(all, 1))-1e-9)), max(equal, width-shape.PerSite))
		sum += shares[rack]
	}
	if sum < width {
		for rack := range shares {
			shares[rack] = equal
		}
	}
	return shares
}
