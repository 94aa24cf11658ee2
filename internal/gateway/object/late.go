package object

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

// roundLateSite says whether a stripe should do without a site that is late, and gives the volumes that do. While the first are
// being opened it gives none, for no longer than the late site would take. A stripe that has met another obstacle is left to writable.
func (r *route) roundLateSite(kind placement.Kind) (_ []*volume.Volume, late bool) {
	health := r.Sites.Health()
	site, by := health.Latest()
	_, avoided := health.Avoided()
	worth := by > 0 && r.segment || avoided && !r.file && !r.newPack
	if !worth || len(r.refused) > 0 || !r.mayDetour(r.file) {
		return nil, false
	}
	open, possible := r.without(kind, health, site)
	if !possible {
		return nil, false
	}
	if r.met.IsZero() {
		r.met = time.Now()
	}
	if len(open) > 0 {
		r.round = &site
	}
	return open, len(open) > 0 || time.Since(r.met) < min(by, detourWait)
}

// without gives the volumes that leave out the late site, and has more opened if they are too few.
func (a *Archive) without(kind placement.Kind, health *placement.Health, site topology.SiteID) (_ []*volume.Volume, possible bool) {
	m := a.Map.Snapshot()
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.lastDetour.prompt[kind]
	if c.snapshot != m || c.health != health {
		*c = promptChoices{snapshot: m, health: health}
		if others := health.For(kind).Without(site); others != nil && m.Refusal() == nil && health.Refusal() == nil {
			_, avoided := health.Avoided()
			c.volumes, _ = others.Writable(m.Volumes)
			c.possible, c.tooFew = true, len(c.volumes) == 0 || c.volumes[0].Full || avoided && others.Shortfall(m.Volumes) > 0
		}
	}
	if c.tooFew {
		a.OpenDetours(kind, []topology.SiteID{site})
	}
	return c.volumes, c.possible
}

// promptChoices is what without has worked out, and from what.
type promptChoices struct {
	snapshot         *clustermap.Snapshot
	health           *placement.Health
	volumes          []*volume.Volume
	possible, tooFew bool
}
