package simulate

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

// write is a client's, through a gateway whose map may be old, and which may pause before its commit.
// It counts only if every node takes its fragment, and the stripe has not been buried meanwhile.
func (w *world) write() {
	from := pick(w, w.sites)
	v := w.anyVolume()
	if !v.Open() {
		return
	}
	w.after(w.stall(), func() {
		l := w.catalog[v.ID]
		stripe, left := len(l.lengths), len(v.Nodes)
		l.lengths = append(l.lengths, w.fragmentLength())
		for p, id := range v.Nodes {
			n := w.nodes[id]
			n.call(from, func(reply func(bool)) {
				if n.seals[v.ID] <= v.Epoch {
					n.store(v.Slot(code.Position(p)), stripe)
				}
				reply(n.seals[v.ID] <= v.Epoch)
			}, func(ok bool) {
				if !ok {
					return
				}
				left--
				if left == 0 {
					w.after(w.stall(), func() { w.acknowledge(v.ID, stripe) })
				}
			})
		}
	})
}

// stall is mostly nothing, and now and then as long as a repair.
func (w *world) stall() time.Duration {
	if w.chance(0.2) {
		return w.between(0, longestStall)
	}
	return 0
}

const longestStall = 15 * time.Second

func (w *world) fragmentLength() uint32 { return 1 << (16 + w.rng.IntN(9)) }

func (w *world) acknowledge(id volume.ID, stripe int) {
	if l := w.catalog[id]; !l.dead.has(stripe) {
		w.totals.writes++
		l.alive.add(stripe)
		w.checkVolume(w.latest.volumes[id])
	}
}

// delete kills one stripe of a volume that has more than it began with. The audit frees it.
func (w *world) delete() {
	l := pick(w, w.catalog)
	if alive := l.alive.minus(nil); len(alive) > stripesPerVolume {
		l.bury(pick(w, alive))
	}
}

func (l *ledger) bury(stripe int) {
	l.alive.remove(stripe)
	l.dead.add(stripe)
	delete(l.hidden, stripe)
	delete(l.destroyed, stripe)
}

// audit is package reclaim's, of one volume in one site. It buries old writes that were never committed, frees dead
// stripes, and tells the core of holders that lack a fragment without knowing it.
func (w *world) audit(s *site, v *volume.Volume) {
	l := w.catalog[v.ID]
	for p := range v.Positions(s.ID).All() {
		n := w.nodes[v.Nodes[p]]
		if s.leader == nil || !n.works() {
			continue
		}
		for _, stripe := range n.stripes(v.Slot(p)).minus(l.alive) {
			if l.dead.has(stripe) || stripe < len(l.lengths)-stripesPerVolume {
				l.bury(stripe)
				n.erase(v.Slot(p), stripe)
			}
		}
		// It could find the others too, and would then cover for a core that had missed them.
		if slices.ContainsFunc(w.lacking(v, p), func(stripe int) bool { return l.hidden[stripe].Has(p) }) {
			s.leader.step(core.FoundLacking{Volume: v.ID, Node: n.ID})
		}
	}
}
