package simulate

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
)

// takeTurns has the writes go to a few of each site's disks at a time, from now on. A batch waits for the slowest of its
// helpers, so that holds a heal up more than an even flow of the same work would. Only the first call counts.
func (w *world) takeTurns(bursts []disktime.Burst) {
	if w.takingTurns || len(bursts) == 0 {
		return
	}
	w.takingTurns = true
	w.every(disktime.Turn, func() bool {
		for _, s := range w.sites {
			for _, n := range s.nodes {
				n.burst = disktime.Work{}
			}
			writable := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.works() || n.drag != 1 })
			for _, b := range bursts {
				w.land(b, b.Disks*float64(len(s.nodes)), writable)
			}
		}
		return true
	})
}

// land takes a burst's even share from all the nodes, and gives it to so many of them.
func (w *world) land(b disktime.Burst, disks float64, nodes []*node) {
	few := min(max(1, int(disks+0.5)), len(nodes))
	for i, at := range w.rng.Perm(len(nodes)) {
		n := nodes[at]
		n.burst = n.burst.Plus(-disks/float64(len(nodes)), b.Each)
		if i < few {
			n.burst = n.burst.Plus(disks/float64(few), b.Each)
		}
	}
}
