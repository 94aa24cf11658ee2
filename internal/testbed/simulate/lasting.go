package simulate

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A storm's faults end, and only then must the cluster heal. So it hides a repair that stands still for as long as some
// other fault lasts. The faults in this file last until all has been rebuilt that can be.

var (
	deafen = fault{"node that answers only polls", func(_ *world, n *node) func() {
		n.deaf = true
		return func() { n.deaf = false }
	}}
	fillDisk = fault{"full disk", func(_ *world, n *node) func() {
		n.full = true
		return func() { n.full = false }
	}}
	freezeLoop = fault{"node that keeps freezing", func(w *world, n *node) func() {
		over := false
		var loop func()
		loop = func() {
			n.paused = !over && !n.paused
			if n.paused {
				w.after(10*time.Second, loop)
			} else if n.wake(); !over {
				w.after(1500*time.Millisecond, loop)
			}
		}
		loop()
		return func() { over, n.paused = true, false; n.wake() }
	}}
	noHealer = fault{"site without a healer", func(w *world, n *node) func() {
		s := n.site()
		w.depose(s)
		s.unled = true
		return func() { s.unled = false; w.campaign(s) }
	}}
)

// serves says that another node can read from this one.
func (n *node) serves() bool { return n.works() && !n.deaf && !n.site().cut }

// shortOf gives the positions that cannot give all of a volume's stripes now.
func (w *world) shortOf(v *volume.Volume) (s code.Set) {
	for p := range v.Everywhere().All() {
		if !w.nodes[v.Nodes[p]].serves() || len(w.lacking(v, p)) > 0 {
			s = s.With(p)
		}
	}
	return s
}

// rebuildable names a slot of a volume that lacks something although it could be rebuilt now, or nothing.
func (w *world) rebuildable(v *volume.Volume) string {
	if v.Code().Margin(w.shortOf(v)) < 0 {
		return ""
	}
	for p := range v.Everywhere().All() {
		n := w.nodes[v.Nodes[p]]
		if n.site().leader == nil || !n.down && len(w.lacking(v, p)) == 0 {
			continue
		}
		takes := func(m *node) bool {
			return m.serves() && !m.full && (m == n || !w.latest.draining[m.ID] && !slices.Contains(v.Nodes, m.ID))
		}
		if i := slices.IndexFunc(n.site().nodes, takes); i >= 0 {
			return fmt.Sprintf("the slot of volume %d on %s could be rebuilt on %s", v.ID, n.Name, n.site().nodes[i].Name)
		}
	}
	return ""
}

// strikeSome strikes up to so many of a site's nodes, and gives what ends those faults.
func (r *run) strikeSome(f fault, s *site, most int) (ends []func()) {
	for range most {
		if end := r.strike(f, pick(r.world, s.nodes)); end != nil {
			ends = append(ends, end)
		}
	}
	return ends
}

// replaceSome gives some of a site's nodes empty disks.
func (r *run) replaceSome(s *site, most int) {
	for _, start := range r.strikeSome(destroy, s, most) {
		start()
	}
}

// obstructed has nodes of a site die and get new disks, while others there are drained, full or deaf, and another site is
// out in whole or in part.
func (r *run) obstructed() {
	r.clients = false
	for i := 0; i < 6 && r.err == nil; i++ {
		r.demand(r.unhealed)
		r.pass(4 * longestStall)
		order := r.rng.Perm(len(r.sites))
		s, other := r.sites[order[0]], r.sites[order[1]]
		r.commit(func(m *clusterMap) { m.paused = true }) // so that the drains are still under way
		r.strikeSome(drain, s, r.rng.IntN(5))
		r.strikeSome(fillDisk, s, r.rng.IntN(3))
		r.strikeSome(deafen, s, r.rng.IntN(2))
		switch r.rng.IntN(3) {
		case 0:
			r.strikeSome(cut, other, 1)
		case 1:
			r.strikeSome(noHealer, other, 1)
			r.strikeSome(crash, other, 2)
		}
		r.pass(r.between(0, 2*deadAfter))
		r.strikeSome(crash, s, 1+r.rng.IntN(2))
		r.pass(r.between(0, 2*deadAfter))
		r.replaceSome(s, r.rng.IntN(2))
		r.commit(func(m *clusterMap) { m.paused = false })
		r.demand(r.rebuildable)
		r.endFaults()
	}
}

// blinks has a site's nodes lose power for longer than dead_after, and twice more as it returns. One stays dead.
func (r *run) blinks() {
	r.clients = false
	r.calm()
	s := pick(r.world, r.sites)
	r.strike(crash, r.holder(s))
	for _, outage := range []time.Duration{2 * deadAfter, 3 * time.Second, 3 * time.Second} {
		var ends []func()
		for _, n := range s.nodes {
			ends = append(ends, r.strike(crash, n))
		}
		r.pass(outage)
		for _, end := range ends {
			if end != nil {
				end()
			}
		}
		r.pass(time.Second)
	}
	began := r.now
	if r.demand(r.rebuildable); r.now-began > 20*deadAfter { // it would end by itself after 24
		r.fail("the site repaired nothing for as long as its nodes counted as flapping")
	}
}

// emptiedInTwoSites pauses repair, and gives one site empty disks and another a few. The true margin must come back to 2.
func (r *run) emptiedInTwoSites() {
	r.clients = false
	r.calm()
	r.pass(4 * longestStall)
	r.instruct(func(m *clusterMap) { m.paused = true }, func(m *clusterMap) { m.paused = false })
	r.replaceSome(r.sites[0], 4*len(r.sites[0].nodes))
	r.replaceSome(r.sites[1], 3)
	r.demand(func(v *volume.Volume) string {
		if margin := v.Code().Margin(r.shortOf(v)); margin < volume.SafeMargin {
			return fmt.Sprintf("volume %d has a margin of %d, and the pause holds", v.ID, margin)
		}
		return ""
	})
	// A whole site comes over the links, which on slow ones takes longer than other rounds get. So it has time while it advances.
	r.endFaults()
	for before, end := -1.0, r.now+2*healLimit; r.totals.rebuilt > before && r.now < end && r.err == nil; r.pass(deadAfter) {
		before = r.totals.rebuilt
	}
}
