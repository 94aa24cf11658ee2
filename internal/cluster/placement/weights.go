package placement

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// weights give each site a part in the volumes of one kind that follows its size. So a new site is in every new volume
// until it has caught up, which costs the links nothing.
type weights struct{ shares, limits map[topology.SiteID]float64 }

func (h *Health) weigh(volumes map[volume.ID]*volume.Volume) weights {
	w := weights{make(map[topology.SiteID]float64), make(map[topology.SiteID]float64)}
	for _, site := range h.in {
		w.limits[site] = float64(max(Limit(h.cluster.Sites[site], 0), 1))
	}
	for _, v := range volumes {
		for i := 0; i < len(v.Sites) && v.Shape.Whole() == h.whole; i++ {
			w.shares[v.Sites[i]]++
		}
	}
	return w
}

// choose gives the n sites that are furthest behind, in the order in which they came, and counts a volume for them.
func (w weights) choose(sites []topology.SiteID, n int) []topology.SiteID {
	behind := slices.SortedStableFunc(slices.Values(sites), func(a, b topology.SiteID) int {
		return cmp.Compare((w.shares[a]+1)/w.limits[a], (w.shares[b]+1)/w.limits[b])
	})[:n]
	for _, site := range behind {
		w.shares[site]++
	}
	return slices.DeleteFunc(slices.Clone(sites), func(s topology.SiteID) bool { return !slices.Contains(behind, s) })
}
