package simulate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// The model makes spares in no time, and only when it is told to. So they lack whatever has been written since.
// A batch counts them as helpers, whose positions follow the stripe's own.

func (b *batch) positionsOf(spares code.SpareSet) (s code.Set) {
	for spare := range spares.All() {
		s = s.With(code.Position(len(b.Volume.Nodes) + spare))
	}
	return s
}

func (b *batch) sparesAmong(s code.Set) (spares code.SpareSet) {
	for spare := range volume.MostSpares {
		if s.Has(code.Position(len(b.Volume.Nodes) + spare)) {
			spares = spares.With(spare)
		}
	}
	return spares
}

func (b *batch) holder(p code.Position) (*node, volume.Slot) {
	if spare := int(p) - len(b.Volume.Nodes); spare >= 0 {
		return b.w.nodes[b.SpareNodes[spare]], b.Volume.SpareSlot(b.worker.Site, spare)
	}
	return b.w.nodes[b.Volume.Nodes[p]], b.Volume.Slot(p)
}

// cheapest is the plan that does without some helpers and spares.
func (b *batch) cheapest(unusable code.Set) *schedule.Plan {
	spares := b.SpareNodes.Set() &^ b.sparesAmong(unusable)
	unusable = unusable.Minus(b.positionsOf(b.sparesAmong(unusable)))
	if first := spares & b.SparesRead; first != 0 && first != spares {
		if plan := b.planner.With(first).Plan(b.wanted, unusable); plan != nil && plan.CrossSite == 0 {
			return plan
		}
	}
	return b.planner.With(spares).Plan(b.wanted, unusable)
}

// makeSpares replaces a site's spares. Each goes to a node outside its volume, in the rack that has least of that.
func (w *world) makeSpares(s *site) {
	for _, n := range s.nodes {
		clear(n.spares)
	}
	for v := range w.volumes {
		if min(w.cluster.Spares, v.Code().Spares()) == 0 {
			continue
		}
		inRack, others := make(map[string]int), slices.Clone(s.nodes)
		take := func(n *node) {
			inRack[n.Rack]++
			others = slices.DeleteFunc(others, func(m *node) bool { return m == n })
		}
		var whole *slot
		for p := range v.Positions(s.ID).All() {
			take(w.nodes[v.Nodes[p]])
			whole = cmp.Or(whole, w.nodes[v.Nodes[p]].slots[v.Slot(p)])
		}
		for spare := 0; spare < w.cluster.Spares && whole != nil && len(others) > 0; spare++ {
			n := slices.MinFunc(others, func(a, b *node) int { return cmp.Or(inRack[a.Rack]-inRack[b.Rack], len(a.spares)-len(b.spares)) })
			n.spares[v.SpareSlot(s.ID, spare)] = whole.copy()
			take(n)
		}
	}
}

// withSpares gives a quiet cluster all its spares, and says whether its code has any.
func (r *run) withSpares() bool {
	if r.latest.volumes[0].Code().Spares() == 0 {
		return false
	}
	r.cluster.Spares, r.clients = volume.MostSpares, false
	r.calm()
	r.pass(4 * longestStall)
	for _, s := range r.sites {
		r.elect(s) // a new leader does not rebalance for a while
	}
	r.demand(r.unhealed)
	for _, s := range r.sites {
		r.makeSpares(s)
	}
	r.pass(2 * r.pollEvery)
	return true
}

// beyondParities picks one more of a volume's holders in a site than its own parities make up for.
func (r *run) beyondParities(s *site) (victims []*node) {
	v := r.latest.volumes[0]
	for p := range v.Positions(s.ID).All() {
		victims = append(victims, r.nodes[v.Nodes[p]])
	}
	r.rng.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	return victims[:v.Width()-v.Code().Share()+1]
}

func (r *run) burstWithSpares() {
	if !r.withSpares() {
		return
	}
	r.onBatch = func(_ *site, q core.Rebuild, plan *schedule.Plan, lacks code.Set) {
		if plan.CrossSite > 0 && q.Volume.Code().Spares() > 0 {
			r.fail("volume %d is rebuilt over the links without %v and lacking %v, although it has spares on %v", q.Volume.ID, q.Unusable, lacks, q.SpareNodes)
		}
	}
	victims := r.beyondParities(pick(r.world, r.sites))
	for _, n := range victims {
		r.strike(crash, n)
	}
	for _, n := range victims {
		r.replaced(n)
	}
}

// stormWithSpares makes the usual demands, which no spare may weaken.
func (r *run) stormWithSpares() {
	if !r.withSpares() {
		return
	}
	over := false
	r.every(deadAfter/2, func() bool {
		s := pick(r.world, r.sites)
		if n := pick(r.world, s.nodes); r.chance(0.3) {
			r.makeSpares(s)
		} else {
			for _, name := range slices.SortedFunc(maps.Keys(n.spares), volume.Slot.Compare) {
				if r.chance(0.5) {
					delete(n.spares, name)
				}
			}
		}
		return !over
	})
	r.clients = true
	r.storm(200, anyFault)
	over = true
	r.pass(deadAfter)
}

var erasure = fault{"erasure beyond the tolerance", func(_ *world, n *node) func() {
	n.kill()
	n.contents = n.blank()
	return n.start
}}

// badWeek goes beyond what is promised. The erased nodes start again at once, or only when the damaged site has repaired itself.
// No stripe may be recorded as lost, even for a while.
func (r *run) badWeek() {
	if !r.withSpares() {
		return
	}
	order := r.rng.Perm(len(r.sites))
	burnt, damaged := r.sites[order[0]], r.sites[order[1]]
	victims := r.beyondParities(damaged)
	for v := range r.volumes { // whole copies have no spares, and on three sites may have no more to lose
		left := v.Where(func(id topology.NodeID) bool {
			return r.nodes[id].Site != burnt.ID && !slices.Contains(victims, r.nodes[id])
		})
		if v.Shape.Whole() && left.Len() < 2 {
			return
		}
	}
	r.onSwap = func(_ *site, v *volume.Volume) {
		if len(v.Gaps) > 0 {
			r.fail("stripes of volume %d are recorded as lost, although they have spares: %+v", v.ID, v.Gaps)
		}
	}
	for _, nodes := range [][]*node{burnt.nodes, victims} {
		atOnce := r.chance(0.5)
		for _, n := range nodes {
			if end := r.strike(erasure, n); atOnce {
				r.after(deadAfter/3+r.between(0, time.Second), end)
			}
		}
	}
	r.demand(func(v *volume.Volume) string {
		for p := range v.Positions(damaged.ID).All() {
			if len(r.lacking(v, p)) > 0 {
				return r.nodes[v.Nodes[p]].Name + " is not rebuilt"
			}
		}
		return ""
	})
	r.endFaults()
	r.demand(r.unhealed)
}
