package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// While only two sites can take the ledgers' log, no change is acknowledged. But some were under way when the third site went out,
// and their keys can be read only once their segment is durable. So that goes to a volume of two sites, with as many whole copies
// as any other segment has. It survives as many lost nodes, or a site and two more. No object is ever stored so.

const twoSites = 2

// TwoSiteShape is the shape of those volumes.
func TwoSiteShape(c *topology.Cluster) code.Shape { return c.Shape(twoSites).Copies() }

// InTwoSites gives the health for a segment that three sites cannot take. It is nil if they can, or if two cannot either.
//
// It is nil too if the archive as a whole is too full for the log, since the last room is needed to tidy that.
func (h *Health) InTwoSites() *Health {
	shape := TwoSiteShape(h.cluster)
	if h.ForLog().Refusal() == nil {
		return nil
	} else if h.ForTidying(LogKind(h.cluster)).Refusal() == nil && len(h.Roomy()) < twoSites {
		return nil
	}
	two := h.ignoringFull(Copies, spent)
	two.least, two.most, two.width = twoSites, twoSites, shape.Width()
	two.in = nil
	for _, site := range h.cluster.Sites {
		if h.Reaches(site.ID) && site.State == topology.Active && len(two.nodes(site.ID, gone|full)) >= two.width {
			two.in = append(two.in, site.ID)
		}
	}
	if len(two.in) < twoSites {
		return nil
	}
	return two
}

// OpenInTwoSites makes volumes for InTwoSites, numbered from next, unless one with room takes writes. They stay open for the next outage.
func (h *Health) OpenInTwoSites(volumes map[volume.ID]*volume.Volume, next volume.ID, rng *rand.Rand) []*volume.Volume {
	if two := h.InTwoSites(); two != nil && !two.hasRoom(volumes) {
		return two.Open(volumes, next, detoursAtOnce, rng)
	}
	return nil
}

// hasRoom says that some volume takes writes, and has not had its share of them.
func (h *Health) hasRoom(volumes map[volume.ID]*volume.Volume) bool {
	open, _ := h.Writable(volumes)
	return slices.ContainsFunc(open, func(v *volume.Volume) bool { return !v.Full })
}
