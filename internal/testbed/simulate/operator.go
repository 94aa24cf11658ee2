package simulate

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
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
		if q.Margin >= volume.SafeMargin {
			r.fail("%s rebuilds volume %d, with margin %d, although repair is paused", s.Name, q.Volume.ID, q.Margin)
		}
	}
	defer func() { r.onRebuild = nil }()
	n := r.holder(r.sites[0])
	r.strike(crash, n)
	r.pass(3 * deadAfter)
	r.endanger(n)
	r.storm(40, anyFault)
}

// maintained stops a node in maintenance. No slot may leave it, under any leader, until another site is cut off.
// Then a storm rages while half of its site is in maintenance.
func (r *run) maintained() {
	r.calm()
	s := r.sites[0]
	n := r.holder(s)
	none := func(m *clusterMap) { m.maintenance = nil }
	r.instruct(func(m *clusterMap) { m.maintenance = map[topology.NodeID]bool{n.ID: true} }, none)
	r.demand(r.unhealed)
	before := r.latest.volumes
	r.strike(crash, n)
	for range 3 {
		r.pass(2 * deadAfter)
		r.elect(s)
	}
	for v := range r.volumes {
		if slices.Contains(before[v.ID].Nodes, n.ID) != slices.Contains(v.Destined(s.ID), n.ID) {
			r.fail("a slot of volume %d moves to or from %s, which is in maintenance", v.ID, n.Name)
		}
	}
	r.endanger(n)
	r.instruct(func(m *clusterMap) {
		for _, n := range s.nodes[:len(s.nodes)/2] {
			m.maintenance = with(m.maintenance, n.ID, true)
		}
	}, none)
	r.storm(40, anyFault)
}

// endanger cuts the second site off, until a stopped node of the first is replaced wherever that leaves too little margin.
func (r *run) endanger(n *node) {
	end := r.strike(cut, r.holder(r.sites[1]))
	r.demand(func(v *volume.Volume) string {
		lost := v.Where(func(id topology.NodeID) bool { return id == n.ID })
		if !lost.Empty() && v.Code().Margin(lost.Union(v.Positions(r.sites[1].ID))) < volume.SafeMargin {
			return fmt.Sprintf("volume %d is in danger, and still on %s", v.ID, n.Name)
		}
		return ""
	})
	end()
}
