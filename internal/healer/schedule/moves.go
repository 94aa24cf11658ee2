package schedule

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	// imbalance is how much emptier than its holder a node must stay for a slot to move to it.
	imbalance = 0.7
	// rebalancing is the share of the site's nodes that may be receiving a slot for no urgent reason.
	rebalancing = 4
)

// load is a node with what it holds and is about to.
type load struct {
	Node
	bytes int64
	work  float64 // the bytes that its disk must move for the queue
}

func (l *load) fill(more int64) float64 { return float64(l.bytes+more) / float64(max(l.Capacity, 1)) }

func newDecision(s *Site) *decision {
	d := &decision{Site: s, nodes: make(map[topology.NodeID]*load, len(s.Nodes))}
	racks := make(map[string]bool)
	for _, n := range s.Nodes {
		d.loads = append(d.loads, &load{Node: n})
		d.nodes[n.ID] = d.loads[len(d.loads)-1]
		if n.State.Present() && !n.Leaving {
			racks[n.Rack] = true
		}
	}
	d.racks = max(len(racks), 1)
	for _, v := range s.Volumes {
		destined := v.Destined(s.ID)
		for p := range v.Positions(s.ID).All() {
			n := d.node(destined[p])
			if n.bytes += v.Bytes; destined[p] != v.Nodes[p] {
				n.work += float64(max(0, v.Bytes-v.Done[p]))
				n.Room -= max(0, v.Bytes-v.Done[p])
			}
		}
	}
	return d
}

// node takes one that has left the cluster file for dead.
func (d *decision) node(id topology.NodeID) *load {
	if n := d.nodes[id]; n != nil {
		return n
	}
	return &load{Node: Node{ID: id, State: health.Dead}}
}

// assign settles where a job's slots go, and asks for a seal if that is not what the hold says.
func (d *decision) assign(job *Job) {
	v, hold := job.from, job.from.HoldOf(d.ID)
	var moves []volume.Move
	if hold != nil {
		moves = slices.DeleteFunc(slices.Clone(hold.Moves), func(m volume.Move) bool { return !d.stands(job, m) })
		job.Needless = slices.ContainsFunc(hold.Moves, func(m volume.Move) bool {
			return d.node(v.Nodes[m.Position]).State.Present() && !slices.Contains(moves, m)
		})
	}
	stranded := false
	for p := range job.wanted.All() {
		holder := d.node(v.Nodes[p])
		mustMove := holder.State == health.Dead || d.leaves(v, p)
		// Under a hold, an emptied slot that has no move is already being rebuilt in place.
		// So is one that has anything left: it may lack only its peers' garbage, which a move would never find out.
		mayMove := v.Emptied.Has(p) && v.Done[p] == 0 && (hold == nil || holder.Room < v.Bytes)
		if !mustMove && !mayMove || slices.ContainsFunc(moves, func(m volume.Move) bool { return m.Position == p }) {
			continue
		}
		switch target := d.target(v, moves, p); {
		case target == nil:
			stranded = true
		case target != holder:
			moves = append(moves, volume.Move{Position: p, To: target.ID})
			fallthrough
		default:
			target.take(v.Bytes)
		}
	}
	absent := func(m volume.Move) bool { return !d.node(m.To).State.Present() }
	switch {
	case stranded && len(moves) == 0 && hold == nil && !d.verifies(v) && !v.Salvage:
		job.Waits = NoRoom
	case v.Sealing:
		job.Waits = Sealing
	case hold == nil || !slices.Equal(moves, hold.Moves):
		d.Seals = append(d.Seals, Seal{v.ID, moves})
		if job.Waits = Sealing; hold != nil && slices.ContainsFunc(hold.Moves, absent) {
			job.Waits = NoTarget
		}
	case slices.ContainsFunc(moves, absent) && !v.Salvage:
		job.Waits = NoTarget
	case v.Running != 0 && v.Running != hold.Epoch:
		job.Waits = Sealing
	}
}

// leaves says that a position is to go to another node, although its holder may answer.
func (d *decision) leaves(v *Volume, p code.Position) bool {
	return d.node(v.Nodes[p]).Leaving || v.Unmendable.Has(p)
}

// verifies says whether a node that answers has a slot of v to compare.
func (d *decision) verifies(v *Volume) bool {
	for p := range v.Unverified.All() {
		if d.node(v.Nodes[p]).State.Present() && !d.leaves(v, p) && !v.Emptied.Has(p) {
			return true
		}
	}
	return false
}

func (l *load) take(bytes int64) {
	l.bytes, l.Room, l.work = l.bytes+bytes, l.Room-bytes, l.work+float64(max(bytes, 1))
}

// stands says whether a move is still a good idea. It is not once the holder is back with its data.
func (d *decision) stands(job *Job, m volume.Move) bool {
	v, holder, target := job.from, d.node(job.from.Nodes[m.Position]), d.node(m.To)
	needed := !holder.State.Present() || d.leaves(v, m.Position) || v.Emptied.Has(m.Position)
	overbooked := target.Room < 0 && v.Failing
	// An absent target is waited for. Or else, when many nodes restart, the first to return would get every slot.
	lost := target.State == health.Dead || target.State == health.Absent && job.Urgent
	return (needed || m.Rebalance) && !lost && !target.Leaving && !overbooked
}

// forecast adds what each disk must read as a helper, and works out the least that the busiest can
// get away with. Repair ends when that disk is done.
func (d *decision) forecast() {
	total, disks := 0.0, 0
	for _, job := range d.Queue {
		v := job.from
		lost := job.wanted.Intersect(job.Unusable)
		if total += float64(job.Bytes); lost.Empty() {
			continue
		}
		plan := d.Plans.For(d.Cluster, d.ID, v.Volume).Plan(lost, lost)
		if plan == nil {
			continue
		}
		for _, read := range plan.Reads {
			bytes := read.Span * float64(job.Bytes) / float64(job.wanted.Len())
			d.node(v.Nodes[read.Position]).work += bytes
			total += bytes
		}
	}
	for _, n := range d.loads {
		if n.State.Present() {
			disks, d.longest = disks+1, max(d.longest, n.work)
		}
	}
	d.longest = max(d.longest, total/float64(max(disks, 1)), 1)
}

// target picks the node that is to hold position p, or nil if none can. No rack gets more than its
// share if that can be helped. Below that share, the emptiest rack wins unless its node would be
// the last to finish; rebalancing evens the racks out later.
func (d *decision) target(v *Volume, moves []volume.Move, p code.Position) *load {
	if d.longest == 0 {
		d.forecast()
	}
	taken, inRack := d.occupied(v, moves, p)
	most := (v.Width() + d.racks - 1) / d.racks
	excess := func(n *load) int { return max(0, inRack[n.Rack]+1-most) }
	overtime := func(n *load) float64 { return max(0, n.work+float64(v.Bytes)-d.longest) }
	var best *load
	for _, n := range d.loads {
		if taken[n.ID] || !n.State.Present() || n.Leaving || n.Room <= v.Bytes {
			continue
		}
		if best == nil || cmp.Or(excess(n)-excess(best), cmp.Compare(n.State, best.State), cmp.Compare(overtime(n), overtime(best)),
			inRack[n.Rack]-inRack[best.Rack], cmp.Compare(n.work, best.work), cmp.Compare(n.fill(0), best.fill(0))) < 0 {
			best = n
		}
	}
	return best
}

// occupied gives the nodes that have a part in v other than position p, and how many of its
// fragments each rack will then hold.
func (d *decision) occupied(v *Volume, moves []volume.Move, p code.Position) (map[topology.NodeID]bool, map[string]int) {
	taken, inRack := make(map[topology.NodeID]bool), make(map[string]int)
	for q := range v.Positions(d.ID).Without(p).All() {
		n := v.Nodes[q]
		taken[n] = true
		if i := slices.IndexFunc(moves, func(m volume.Move) bool { return m.Position == q }); i >= 0 {
			n = moves[i].To
			taken[n] = true
		}
		if node := d.node(n); node.State != health.Dead {
			inRack[node.Rack]++
		}
	}
	return taken, inRack
}

// rebalance moves a few slots to racks and nodes that have too little.
func (d *decision) rebalance() {
	emptiest := make(map[string]*load)
	for _, n := range d.loads {
		if e := emptiest[n.Rack]; n.State == health.Up && !n.Leaving && (e == nil || n.fill(0) < e.fill(0)) {
			emptiest[n.Rack] = n
		}
	}
	places := max(1, len(d.Nodes)/rebalancing) - len(d.Queue)
	for i := 0; i < len(d.Volumes) && places > 0; i++ {
		v := &d.Volumes[i]
		if v.Bytes == 0 || v.Sealing || !v.Open() || !v.DeadElsewhere.Union(v.AbsentElsewhere).Empty() || !d.unbalanced(v, emptiest) {
			continue
		}
		if m, ok := d.improvement(v); ok {
			d.node(v.Nodes[m.Position]).bytes -= v.Bytes
			d.node(m.To).take(v.Bytes)
			d.Seals, places = append(d.Seals, Seal{v.ID, []volume.Move{m}}), places-1
		}
	}
}

// unbalanced is a quick test that spares most volumes the search for an improvement.
func (d *decision) unbalanced(v *Volume, emptiest map[string]*load) bool {
	inRack, fullest, most := make(map[string]int, len(emptiest)), 0.0, 0
	for p := range v.Positions(d.ID).All() {
		n := d.node(v.Nodes[p])
		inRack[n.Rack]++
		fullest, most = max(fullest, n.fill(-v.Bytes)), max(most, inRack[n.Rack])
	}
	for rack, n := range emptiest {
		if inRack[rack] < most-1 || n.fill(v.Bytes) <= imbalance*fullest {
			return true
		}
	}
	return false
}

// improvement finds the move that does most for the spread over racks, or else for that over nodes.
// Each move improves the first, or leaves it and improves the second, so rebalancing comes to an end.
func (d *decision) improvement(v *Volume) (best volume.Move, found bool) {
	var bestRacks int
	var bestFill float64
	for p := range v.Positions(d.ID).All() {
		holder := d.node(v.Nodes[p])
		taken, inRack := d.occupied(v, nil, p)
		for _, n := range d.loads {
			if n == holder || taken[n.ID] || n.State != health.Up || n.Leaving || holder.State != health.Up || n.Room < 2*v.Bytes+n.Capacity/5 {
				continue
			}
			racks, fill := inRack[holder.Rack]-inRack[n.Rack], imbalance*holder.fill(-v.Bytes)-n.fill(v.Bytes)
			if racks < 0 || racks == 0 && fill < 0 {
				continue
			}
			if !found || cmp.Or(racks-bestRacks, cmp.Compare(fill, bestFill)) > 0 {
				best, found = volume.Move{Position: p, To: n.ID, Rebalance: true}, true
				bestRacks, bestFill = racks, fill
			}
		}
	}
	return best, found
}
