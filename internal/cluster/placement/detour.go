package placement

import (
	"maps"
	"math/rand/v2"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A site's healer can close or spoil any volume that the site has a share of. So a write that gets nowhere makes a detour: it goes
// where it would if one site were out. Nobody has to find out which site is to blame, since only that one's detour stays open.

// detoursAtOnce is how many volumes are opened for each. Most are opened in vain.
const detoursAtOnce = 2

// Without gives the health if a site were out, or nil if no write could then be placed.
func (h *Health) Without(site topology.SiteID) *Health {
	views := maps.Clone(h.reachable)
	delete(views, site)
	other := NewHealth(h.cluster, views)
	if other.whole = h.whole; other.Refusal() != nil {
		return nil
	}
	return other
}

// OpenDetours makes volumes, numbered from next, for each of the sites that has no detour with room left. Round one that all
// writes avoid, it makes as many as if that were out.
func (h *Health) OpenDetours(sites []topology.SiteID, volumes map[volume.ID]*volume.Volume, next volume.ID, rng *rand.Rand) (opened []*volume.Volume) {
	for _, site := range sites {
		detour := h.Without(site)
		if late, worth := h.Avoided(); detour != nil && worth && late == site {
			opened = append(opened, detour.TopUp(volumes, next+volume.ID(len(opened)), rng)...)
			continue
		}
		if detour == nil || detour.hasRoom(volumes) {
			continue
		}
		others := maps.Clone(volumes) // those that the site has spoilt must not use up the nodes' slots
		maps.DeleteFunc(others, func(_ volume.ID, v *volume.Volume) bool { return v.Index(site) >= 0 })
		for _, v := range detour.Open(others, next+volume.ID(len(opened)), detoursAtOnce, rng) {
			v.Detour, opened = true, append(opened, v)
		}
	}
	return opened
}
