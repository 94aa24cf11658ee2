package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// A share is what one site holds of a volume: the positions of one of the code's sites.
type share struct {
	index int
	site  topology.SiteID
}

// backing is the evidence that a site has a share.
type backing struct {
	stripes int64 // that most of the share's nodes have, so that no one node's word decides
	nodes   int
}

// shares are those that a volume's slots show. One that has moved may linger in its old site, or be only half there in its new one.
// Besides, a disk of an earlier cluster may have any slot, and a node may lie.
type shares struct {
	width    int
	backings map[share]backing
}

func sharesOf(holdings []census.Holding, width int) shares {
	all, stripes := shares{width, make(map[share]backing)}, make(map[share]map[topology.NodeID]int64)
	for _, h := range holdings {
		s := all.of(h)
		if stripes[s] == nil {
			stripes[s] = make(map[topology.NodeID]int64)
		}
		stripes[s][h.Node.ID] = max(stripes[s][h.Node.ID], h.Stripes)
	}
	for s, byNode := range stripes {
		b, counts := backing{nodes: len(byNode)}, slices.Sorted(maps.Values(byNode))
		if most := width/2 + 1; b.nodes >= most {
			b.stripes = counts[b.nodes-most]
		}
		all.backings[s] = b
	}
	return all
}

func (all shares) of(h census.Holding) share {
	return share{int(h.Slot.Position) / all.width, h.Node.Site}
}

func (all shares) bestFirst(a, b census.Holding) int {
	x, y := all.backings[all.of(a)], all.backings[all.of(b)]
	return cmp.Or(cmp.Compare(y.stripes, x.stripes), y.nodes-x.nodes)
}

// current leaves out the slots of a share that these sites have more of.
func (all shares) current(holdings []census.Holding, sites []topology.SiteID) []census.Holding {
	return slices.DeleteFunc(slices.Clone(holdings), func(h census.Holding) bool {
		own := all.of(h)
		return own.index < len(sites) && all.backings[own].stripes < all.backings[share{own.index, sites[own.index]}].stripes
	})
}
