package simulate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// lacking gives the acknowledged stripes that a position's holder does not have on its disk.
func (w *world) lacking(v *volume.Volume, p code.Position) []int {
	return w.catalog[v.ID].alive.minus(w.nodes[v.Nodes[p]].stripes(v.Slot(p)))
}

// checkVolume is the property of model/protocol.pml, on the real core. Each holder has every acknowledged stripe, or
// the map records that it does not, or its site's leader counts it as missing or will at its next poll.
// So no swap loses a fragment, and a status that says "healthy" is true.
func (w *world) checkVolume(v *volume.Volume) {
	if err := v.Check(); err != nil {
		w.fail("%v", err)
	}
	for p := range v.Everywhere().All() {
		n, h := w.nodes[v.Nodes[p]], w.sites[v.SiteOf(p)].leader
		if slices.Index(v.Nodes, n.ID) != int(p) || n.Site != v.SiteOf(p) {
			w.fail("volume %d has %s twice, or in the wrong site", v.ID, n.Name)
		}
		lacks := slices.DeleteFunc(w.lacking(v, p), func(stripe int) bool { return w.catalog[v.ID].hidden[stripe].Has(p) })
		if gap := v.GapOf(n.Site); len(lacks) == 0 || gap != nil && gap.Positions.Has(p) || h == nil {
			continue
		}
		last := h.polled[n.ID]
		if last.Boot == n.boot && last.Damage[v.ID] == n.damage[v.ID] && !h.core.Missing(v).Has(p) {
			w.fail("nobody knows that %s lacks the acknowledged stripes %v of volume %d", n.Name, lacks, v.ID)
		}
	}
}

// unhealed says what is still wrong with a volume, or nothing.
func (w *world) unhealed(v *volume.Volume) string {
	for p := range v.Everywhere().All() {
		n, h := w.nodes[v.Nodes[p]], w.sites[v.SiteOf(p)].leader
		switch lacks := w.lacking(v, p); {
		case !n.works():
			return fmt.Sprintf("volume %d is still on %s", v.ID, n.Name)
		case len(lacks) > 0:
			return fmt.Sprintf("%s lacks stripes %v of volume %d", n.Name, lacks, v.ID)
		case h != nil && h.core.Missing(v).Has(p):
			return fmt.Sprintf("%s still counts as missing from volume %d", n.Name, v.ID)
		}
	}
	if !v.Open() || len(v.Gaps) > 0 {
		return fmt.Sprintf("volume %d has %d intents and %d gaps", v.ID, len(v.Intents), len(v.Gaps))
	}
	return ""
}

// damaged gives the positions that cannot be counted on to have every stripe of a volume: now, after a swap under
// way, or once a write under way commits.
func (w *world) damaged(v *volume.Volume) (s code.Set) {
	for p := range v.Everywhere().All() {
		n := w.nodes[v.Nodes[p]]
		if len(w.lacking(v, p)) > 0 || w.now < n.tainted || v.Destined(n.Site)[p] != n.ID {
			s = s.With(p)
		}
	}
	return s
}

// mayLose says whether the code is sure to survive the loss of all that is on a node's disk.
func (w *world) mayLose(n *node) bool {
	for v := range w.volumes {
		p := slices.Index(v.Destined(n.Site), n.ID)
		p = max(p, slices.Index(v.Nodes, n.ID))
		if p >= 0 && v.Code().Margin(w.damaged(v).With(code.Position(p))) < 0 {
			return false
		}
	}
	return w.now-n.wellSince >= deadAfter || !w.indispensable(n)
}

// indispensable says that faults have left some stripe no fragment to spare, and that n has one of the rest, as a former
// holder may. A salvage gets dead_after to copy that. Fragments that the system itself dropped count for nothing here.
func (w *world) indispensable(n *node) bool {
	for name := range n.slots {
		l, v := w.catalog[name.Volume], w.latest.volumes[name.Volume]
		for stripe, gone := range l.destroyed {
			for p := range v.Positions(n.Site).All() {
				if n.stripes(v.Slot(p)).has(stripe) && !n.copiedElsewhere(v.Slot(p), stripe) {
					gone = gone.With(p)
				}
			}
			if !v.Code().Decodable(gone) {
				return true
			}
		}
	}
	return false
}

func (n *node) copiedElsewhere(name volume.Slot, stripe int) bool {
	return slices.ContainsFunc(n.site().nodes, func(m *node) bool { return m != n && m.stripes(name).has(stripe) })
}

// destroyed notes that a fault has erased a node's fragment. No loss is excused: its volume never heals, which fails the round.
func (w *world) destroyed(n *node, name volume.Slot, stripe int) {
	if l := w.catalog[name.Volume]; l.alive.has(stripe) && !n.copiedElsewhere(name, stripe) {
		l.destroyed[stripe] = l.destroyed[stripe].With(code.Position(name.Position))
	}
}

func (w *world) describe(v *volume.Volume, moves []volume.Move) string {
	var parts []string
	for _, m := range moves {
		parts = append(parts, fmt.Sprintf("%d from %s to %s", m.Position, w.nodes[v.Nodes[m.Position]].Name, w.nodes[m.To].Name))
	}
	return "[" + strings.Join(parts, ", ") + "]"
}

// queues says what the head of each leader's queue waits for.
func (w *world) queues() (text string) {
	for _, s := range w.sites {
		if s.leader != nil && len(s.leader.core.Queue()) > 0 {
			j := s.leader.core.Queue()[0]
			text += fmt.Sprintf("%s has volume %d %v (%s) ", s.Name, j.Volume, j.State, j.Job.State)
		}
	}
	return text
}
