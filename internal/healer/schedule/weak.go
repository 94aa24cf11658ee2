package schedule

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	// nodesPerDrained bounds the weak disks that are drained, and so the room that the others give up for them.
	nodesPerDrained = 50
	// mostDeparting is how many slots leave one at a time. More would be no quicker, and a false alarm would cost more.
	mostDeparting = 4
	// drainedFill is how full one counts as, so that its slots move before any others.
	drainedFill = 10
)

// chooseDrained picks the weak disks that rebalancing empties. A stripe that has lost all that its site can spare needs every
// survivor there, so a weak disk would set the pace of the next rack's repair. Those that hold least are picked, so one
// that has been emptied keeps its place until it is replaced. See journal/weak-disk.md.
func (d *decision) chooseDrained() (ids []topology.NodeID) {
	weak := slices.DeleteFunc(slices.Clone(d.loads), func(n *load) bool { return n.State != health.Weak || n.LatelyWell || n.Leaving })
	slices.SortStableFunc(weak, func(a, b *load) int { return cmp.Compare(a.held[placement.Coded], b.held[placement.Coded]) })
	for _, n := range weak[:min(len(weak), max(1, len(d.loads)/nodesPerDrained))] {
		n.drained, ids = true, append(ids, n.ID)
	}
	return ids
}

// sheds says that a slot of v should leave a weak disk now. The disk keeps its last, or the scrub
// would have nothing to read, and could never find it well again.
func (l *load) sheds(v *Volume) bool {
	return l.drained && l.departing < mostDeparting && v.kind() == placement.Coded && l.held[placement.Coded] >= 2*v.Bytes
}
