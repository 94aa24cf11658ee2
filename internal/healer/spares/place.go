package spares

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// round is the making of one Plan.
type round struct {
	*Site
	memories map[volume.ID]*memory
	nodes    map[topology.NodeID]*Node
	copies   map[volume.Slot][]held
	// A first spare may take the room of second ones, so room has that too, until they are given their homes again. What the spares
	// with homes on a node still lack is taken off.
	room, seconds map[topology.NodeID]int64
	freed         map[topology.NodeID]int64 // by the plan's drops
	roomiest      map[string]int64          // by rack, as the round began
}

func newRound(s *Site, memories map[volume.ID]*memory) *round {
	r := &round{
		Site: s, memories: memories, copies: s.copies(),
		nodes: make(map[topology.NodeID]*Node), room: make(map[topology.NodeID]int64), seconds: make(map[topology.NodeID]int64),
		freed: make(map[topology.NodeID]int64), roomiest: make(map[string]int64),
	}
	for i := range s.Nodes {
		n := &s.Nodes[i]
		for _, u := range n.Spares {
			if _, spare := u.Slot.Spare(); spare > 0 {
				r.seconds[n.ID] += u.Bytes
			}
		}
		r.nodes[n.ID], r.room[n.ID] = n, n.Room+r.seconds[n.ID]
		if n.takes() {
			r.roomiest[n.Place.Rack] = max(r.roomiest[n.Place.Rack], n.Room)
		}
	}
	return r
}

func (n *Node) takes() bool { return !n.Absent && !n.Leaving && !n.Shunned }

func (r *round) usage(id topology.NodeID, slot volume.Slot) Usage {
	if i := slices.IndexFunc(r.copies[slot], func(h held) bool { return h.node.ID == id }); i >= 0 {
		return r.copies[slot][i].Usage
	}
	return Usage{}
}

// lack is the room that a node needs for the rest of a spare.
func (r *round) lack(v *Volume, spare int, id topology.NodeID) int64 {
	has := r.usage(id, v.SpareSlot(r.ID, spare))
	return max(0, Footprint(v.Holders.Stripes-has.Stripes, v.Holders.Bytes-has.Bytes))
}

// charge is what a spare takes of its home's room.
func (r *round) charge(v *Volume, spare int, id topology.NodeID) int64 {
	if spare == 0 {
		return r.lack(v, spare, id)
	}
	return r.lack(v, spare, id) + r.usage(id, v.SpareSlot(r.ID, spare)).Bytes
}

// settle gives each spare a home, if there is room. Every volume's first comes before any second.
func (r *round) settle() {
	for spare := range volume.MostSpares {
		var homeless []*Volume
		for i := range r.Volumes { // the homes that stay have the first call on the room
			v := &r.Volumes[i]
			home := r.keep(v, spare)
			if r.memories[v.ID].homes[spare] = home; home != 0 {
				r.room[home] -= r.charge(v, spare, home)
			}
			if spare < r.wanted(v) && v.whole(r.ID) && v.Holders.Bytes > 0 && (home == 0 || r.mayDoBetter(v, spare, home)) {
				homeless = append(homeless, v)
			}
		}
		for _, v := range homeless {
			r.rehouse(v, spare)
		}
		clear(r.seconds)
	}
}

// keep gives the home that a spare has: where it was last sent, or else where its fullest copy is.
func (r *round) keep(v *Volume, spare int) topology.NodeID {
	if spare >= r.wanted(v) {
		return 0
	}
	slot := v.SpareSlot(r.ID, spare)
	fits := func(n *Node) bool { return r.room[n.ID] >= r.charge(v, spare, n.ID) }
	stays := func(n *Node) bool { return spare == 0 || n.Absent || fits(n) }
	if n := r.nodes[r.memories[v.ID].homes[spare]]; n != nil && r.suits(v, spare, n) {
		if r.usage(n.ID, slot).Bytes > 0 && stays(n) || len(r.copies[slot]) == 0 && n.takes() && fits(n) {
			return n.ID
		}
	}
	for _, h := range r.copies[slot] {
		if r.suits(v, spare, h.node) && stays(h.node) && (Copy{h.node.ID, slot}) != r.memories[v.ID].junk {
			return h.node.ID
		}
	}
	return 0
}

// suits says that a node has no other part in the volume.
func (r *round) suits(v *Volume, spare int, n *Node) bool {
	return !n.Leaving && !slices.Contains(r.memories[v.ID].homes[:spare], n.ID) &&
		!slices.Contains(v.Nodes, n.ID) && !slices.Contains(v.Destined(r.ID), n.ID)
}

// neighbours counts the volume's other fragments in each of the site's racks, and on each machine.
type neighbours struct {
	racks    map[string]int
	machines map[placement.Place]int
}

func (r *round) neighboursOf(v *Volume, spare int) neighbours {
	all := neighbours{make(map[string]int), make(map[placement.Place]int)}
	first := v.Index(r.ID) * v.Width()
	for _, id := range slices.Concat(v.Nodes[first:first+v.Width()], r.memories[v.ID].homes[:spare]) {
		if n := r.nodes[id]; n != nil {
			all.racks[n.Place.Rack]++
			all.machines[n.Place]++
		}
	}
	return all
}

// crowding is the same for all racks in which a spare would be the first or second fragment, since a site does without two.
func (all neighbours) crowding(rack string) int { return max(all.racks[rack], 1) }

// mayDoBetter says that a spare has outgrown its home, or that a less crowded rack has room for it.
func (r *round) mayDoBetter(v *Volume, spare int, home topology.NodeID) bool {
	n := r.nodes[home]
	if n.Absent {
		return false
	} else if r.room[home] < 0 && r.lack(v, spare, home) > 0 {
		return true
	}
	all := r.neighboursOf(v, spare)
	for rack, room := range r.roomiest {
		if room >= v.Holders.Bytes && all.crowding(rack) < all.crowding(n.Place.Rack) {
			return true
		}
	}
	return false
}

// rehouse moves a spare's home to the best node that has room, if that is better than the one that it has.
func (r *round) rehouse(v *Volume, spare int) {
	m, all := r.memories[v.ID], r.neighboursOf(v, spare)
	was := r.nodes[m.homes[spare]]
	demerits := func(n *Node) [5]int64 {
		d := [5]int64{
			int64(all.crowding(n.Place.Rack)), 0, int64(all.machines[n.Place]),
			r.lack(v, spare, n.ID), // it may have begun there
			r.seconds[n.ID] - r.room[n.ID],
		}
		if n.ID == m.junk.Node {
			d[1] = 1
		}
		return d
	}
	var best *Node
	var least [5]int64
	for i := range r.Nodes {
		n := &r.Nodes[i]
		if n == was || !n.takes() || r.room[n.ID] < r.charge(v, spare, n.ID) {
			continue
		}
		if d := demerits(n); (best == nil || slices.Compare(d[:], least[:]) < 0) && r.suits(v, spare, n) && !r.hasLater(v, spare, n) {
			best, least = n, d
		}
	}
	if best == nil || was != nil && r.room[was.ID] >= 0 && all.crowding(best.Place.Rack) >= all.crowding(was.Place.Rack) {
		return
	}
	if was != nil {
		r.room[was.ID] += r.lack(v, spare, was.ID)
	}
	m.homes[spare] = best.ID
	r.room[best.ID] -= r.charge(v, spare, best.ID)
}

// hasLater says that a node holds one of the volume's later spares.
func (r *round) hasLater(v *Volume, spare int, n *Node) bool {
	for later := spare + 1; later < r.wanted(v); later++ {
		if r.usage(n.ID, v.SpareSlot(r.ID, later)).Bytes > 0 {
			return true
		}
	}
	return false
}
