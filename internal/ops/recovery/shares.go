package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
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

// recountRivals has a slot that two sites hold count just the stripes that most of the volume's other sites have too. Its
// newest stripe would not tell: the old site keeps what has been deleted since. A site's middling slot speaks for it, since
// the fullest may have missed those deletes.
func recountRivals(holdings []census.Holding, list func(census.Holding, func(stripe.Entry))) {
	var rivals []int
	witnesses := make(map[topology.SiteID][]census.Holding)
	for i, h := range holdings {
		if slices.ContainsFunc(holdings, func(o census.Holding) bool { return o.Slot == h.Slot && o.Node.Site != h.Node.Site }) {
			rivals = append(rivals, i)
		} else {
			witnesses[h.Node.Site] = append(witnesses[h.Node.Site], h)
		}
	}
	for _, i := range rivals {
		delete(witnesses, holdings[i].Node.Site)
	}
	if len(rivals) == 0 || len(witnesses) == 0 {
		return
	}
	kept := make(map[stripe.ID]int)
	for _, slots := range witnesses {
		slices.SortFunc(slots, func(a, b census.Holding) int { return cmp.Compare(a.Stripes, b.Stripes) })
		list(slots[len(slots)/2], func(e stripe.Entry) { kept[e.ID]++ })
	}
	for _, i := range rivals {
		holdings[i].Stripes = 0
		list(holdings[i], func(e stripe.Entry) {
			if 2*kept[e.ID] > len(witnesses) {
				holdings[i].Stripes++
			}
		})
	}
}
