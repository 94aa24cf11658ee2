package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// pick chooses one volume's nodes in a site, and counts their new slots.
func (h *Health) pick(site topology.SiteID, id volume.ID, width int, spread *Spread, layout Layout, rng *rand.Rand) []topology.NodeID {
	var candidates []*topology.Process
	for _, without := range []trouble{anyTrouble, gone | full | leaving | weak, gone | full} {
		candidates = slices.DeleteFunc(h.nodes(site, without), func(n *topology.Process) bool {
			return spread.nodes[n.ID].slots >= mostSlotsPerNode
		})
		if len(candidates) >= width {
			break
		}
	}
	if len(candidates) < width {
		return nil
	}
	rng.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	type rack struct{ has, cost int }
	type candidate struct {
		*topology.Process
		rack           *rack
		crowding, turn int
	}
	racks, left := make(map[string]*rack), make([]candidate, len(candidates))
	turns := spread.turns(candidates, id, width, h.wanted())
	for i, n := range candidates {
		if racks[n.Rack] == nil {
			racks[n.Rack] = &rack{cost: layout.Cost(n.Rack, 0)}
		}
		left[i] = candidate{Process: n, rack: racks[n.Rack], turn: turns[i]}
	}
	chosen, company, onMachine := make([]topology.NodeID, width), spread.Company(), make(map[Place]int)
	for _, position := range rng.Perm(width) {
		best, least := 0, company.Score(left[0].ID)
		for i, n := range left {
			if order := cmp.Or(n.rack.cost-left[best].rack.cost, n.crowding-left[best].crowding, n.turn-left[best].turn); order <= 0 {
				if score := company.Score(n.ID); order < 0 || score.Compare(least) < 0 {
					best, least = i, score
				}
			}
		}
		n, place := left[best], PlaceOf(left[best].Process)
		left = slices.Delete(left, best, best+1)
		chosen[position], spread.nodes[n.ID].newest = n.ID, id
		company.Add(n.ID)
		n.rack.has, n.rack.cost = n.rack.has+1, layout.Cost(n.Rack, n.rack.has+1)
		onMachine[place]++
		if crowding := layout.Crowding(place, onMachine[place]); crowding > 0 {
			for i, other := range left {
				if other.rack == n.rack && other.Machine() == place.Machine {
					left[i].crowding = crowding
				}
			}
		}
	}
	return chosen
}
