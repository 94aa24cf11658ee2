package placement

import (
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Racks judges how volumes lie on one site's racks. It is for one goroutine.
type Racks struct {
	site   *topology.Site
	rackOf map[topology.NodeID]string
	sizes  map[string]int64
	shares map[code.Shape]int // the largest of any rack
}

// RacksOf describes a site.
func RacksOf(site *topology.Site) *Racks {
	r := &Racks{site: site, rackOf: make(map[topology.NodeID]string), sizes: rackSizes(site), shares: make(map[code.Shape]int)}
	for _, n := range site.Nodes {
		r.rackOf[n.ID] = n.Rack
	}
	return r
}

// Exposed says that one rack has more of a volume than the site could rebuild by itself, although the site has enough
// racks to avoid that. Repair leaves volumes so while a rack is gone.
func (r *Racks) Exposed(v *volume.Volume) bool {
	if v.Index(r.site.ID) < 0 {
		return false
	}
	spare, most, inRack := v.Width()-v.Code().Share(), 0, make(map[string]int, 8)
	for p := range v.Positions(r.site.ID).All() {
		if rack, known := r.rackOf[v.Nodes[p]]; known {
			inRack[rack]++
			most = max(most, inRack[rack])
		}
	}
	return most > spare && r.largestShare(v.Shape) <= spare
}

func (r *Racks) largestShare(shape code.Shape) int {
	if r.shares[shape] == 0 {
		r.shares[shape] = slices.Max(slices.Collect(maps.Values(RackShares(r.sizes, shape))))
	}
	return r.shares[shape]
}
