package simulate

import (
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// instruct has an operator change the map until the end of the round, and waits until the leaders know.
func (r *run) instruct(set, unset func(*clusterMap)) {
	r.commit(set)
	r.ends = append(r.ends, func() { r.commit(unset) })
	r.pass(time.Second)
}

// paused stops a node while repair is paused, then cuts another site off, and then lets a storm rage.
// Nothing with margin to spare may be rebuilt, and everything without must be. What is left then heals under a limit.
func (r *run) paused() {
	r.calm()
	r.instruct(func(m *clusterMap) { m.paused = true }, func(m *clusterMap) { m.paused, m.limit = false, 50e6 })
	r.onRebuild = func(s *site, q core.Rebuild) {
		if q.Margin >= schedule.SafeMargin {
			r.fail("%s rebuilds volume %d, with margin %d, although repair is paused", s.Name, q.Volume.ID, q.Margin)
		}
	}
	defer func() { r.onRebuild = nil }()
	n := r.holder(r.sites[0])
	r.strike(crash, n)
	r.pass(3 * deadAfter)
	end := r.strike(cut, r.holder(r.sites[1]))
	r.demand(func(v *volume.Volume) string {
		if lost := v.Where(func(id topology.NodeID) bool { return id == n.ID }); !lost.Empty() &&
			v.Code().Margin(lost.Union(v.Positions(r.sites[1].ID))) < schedule.SafeMargin {
			return fmt.Sprintf("volume %d is in danger, and still on %s", v.ID, n.Name)
		}
		return ""
	})
	end()
	r.storm(40, anyFault)
}
