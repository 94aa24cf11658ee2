package lineage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Roll is what the cluster map knew of the disks. Healers leave it with their nodes, for a restore that has no map: a disk
// cannot tell by itself whether it is the one that held a node's slots, or has been given all that the one before had.
type Roll struct {
	// Era and Revision are those of the map that it was drawn from.
	Era      Era   `cbor:"1,keyasint,omitzero"`
	Revision int64 `cbor:"2,keyasint,omitzero"`
	// Disks has each node that may hold a slot, with the disk on which it was last verified, or zero if on none.
	Disks map[topology.NodeID]uint32 `cbor:"3,keyasint,omitempty"`
	// Gaps has the sites that lack live stripes of a volume, although their disks are verified.
	Gaps map[volume.ID][]topology.SiteID `cbor:"4,keyasint,omitempty"`
	// Loss says that this map was rebuilt without some disks, and that the catalog has yet to record that. Disks no longer shows it.
	Loss bool `cbor:"5,keyasint,omitzero"`
	// LossOfLog says that those disks may hold the end of the ledgers' log.
	LossOfLog bool `cbor:"6,keyasint,omitzero"`
}

// Agrees says that two rolls tell the same, whatever their revisions.
func (r *Roll) Agrees(other *Roll) bool {
	return r.Era == other.Era && r.Loss == other.Loss && r.LossOfLog == other.LossOfLog &&
		maps.Equal(r.Disks, other.Disks) && maps.EqualFunc(r.Gaps, other.Gaps, slices.Equal)
}

// LatestRoll gives the latest of some nodes' rolls that Quorum of them have, or nil.
func LatestRoll(rolls []*Roll) *Roll {
	rolls = slices.SortedFunc(slices.Values(rolls), func(a, b *Roll) int {
		return cmp.Or(cmp.Compare(b.Era, a.Era), cmp.Compare(b.Revision, a.Revision))
	})
	for i, r := range rolls {
		same := 0
		for _, later := range rolls[:i+1] { // a node that repeats an old roll under a late revision must not bring that forward
			if !later.Agrees(r) {
				continue
			}
			if same++; same == Quorum {
				return r
			}
		}
	}
	return nil
}
