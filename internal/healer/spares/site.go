// Package spares decides where a site's spare parities lie, which of them to bring up to date, and which a node should drop first.
// It does no I/O. docs/spares.md describes them.
//
// Spares are a cache, and nothing records them: all that is known comes from the nodes' polls. So a new leader begins with a new
// [Planner], and any decision here may be wrong without costing a promised fragment.
//
// It keeps to two rules, since spares are worth most just when the holders can no longer say what there was:
//
//   - Spares are made only from a volume that is whole in this site.
//   - Nothing is taken out of a spare unless its volume is at rest everywhere. Only a node that needs the room does that.
package spares

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Site is what the healer knows at one moment.
type Site struct {
	ID      topology.SiteID
	Want    int      // spares of each volume
	Nodes   []Node   // but for the dead
	Volumes []Volume // in which the site has a share, by id
	// Elsewhere are the other volumes that the map has. Of one that it lacks, as after a restore, nothing can be said.
	Elsewhere map[volume.ID]bool
}

// Node is one of the site's nodes, as of its last poll.
type Node struct {
	ID      topology.NodeID
	Place   placement.Place
	Absent  bool
	Leaving bool  // it is to keep nothing
	Shunned bool  // it is to get no new spare
	Room    int64 // for more spares
	Spares  []Usage
}

// Usage is what a node has in one slot. Slots with the same stripes have the same digest.
type Usage struct {
	Slot           volume.Slot
	Stripes, Bytes int64
	Digest         uint64
}

// Footprint is at least what so many fragments take on a disk, with their manifests and checksums.
func Footprint(stripes, bytes int64) int64 { return bytes + bytes/32 + stripes*(4<<10) }

// Volume is the site's share of one.
type Volume struct {
	*volume.Volume
	Missing int   // positions of this site
	Holders Usage // what the median of the other positions has
	Queued  int   // its place in repair's queue, from 1 on, or zero
}

func (v *Volume) whole(site topology.SiteID) bool { return v.Missing == 0 && v.IntentOf(site) == nil }

func (v *Volume) atRest() bool {
	return v.Missing == 0 && v.Open() && len(v.Gaps) == 0 && v.Guessed.Empty()
}

// wanted is how many spares a volume should have.
func (s *Site) wanted(v *Volume) int { return min(s.Want, v.Code().Spares()) }

// A Copy is one node's slot of a spare. A spare has several while it moves, or when its holder comes back from the dead.
type Copy struct {
	Node topology.NodeID
	Slot volume.Slot
}

// held is a copy with what is in it.
type held struct {
	node *Node
	Usage
}

// copies gives those of each spare, the fullest first.
func (s *Site) copies() map[volume.Slot][]held {
	all := make(map[volume.Slot][]held)
	for i := range s.Nodes {
		for _, u := range s.Nodes[i].Spares {
			all[u.Slot] = append(all[u.Slot], held{&s.Nodes[i], u})
		}
	}
	for _, copies := range all {
		slices.SortStableFunc(copies, func(a, b held) int { return cmp.Compare(b.Bytes, a.Bytes) })
	}
	return all
}
