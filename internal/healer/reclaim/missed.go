package reclaim

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A node that is away while its site frees a stripe keeps its fragment, and it may return long after the log has forgotten
// the delete. If that is so for most of a volume's positions in several sites, the stripe looks like an object that the catalog
// has lost. So a leader records which slots have missed a freeing, where no other site's healer can write. It does not tell
// the other sites that it has kept what is in those.

const missedRecord = "missed/"

// missedSlots is guarded by the Reclaimer's lock. It is no larger than the site's holders and former holders.
type missedSlots struct {
	byVolume map[volume.ID][]missedSlot // each list is shared, and so is replaced and never changed
	unsaved  map[volume.ID]bool
}

type missedSlot struct {
	Node     topology.NodeID `cbor:"1,keyasint"`
	Position code.Position   `cbor:"2,keyasint"`
}

func (m *missedSlots) set(id volume.ID, slots []missedSlot) {
	if slices.Equal(m.byVolume[id], slots) {
		return
	}
	m.byVolume[id], m.unsaved[id] = slots, true
	if len(slots) == 0 {
		delete(m.byVolume, id)
	}
}

// noteMissed comes before some of a volume's stripes are freed.
func (r *Reclaimer) noteMissed(v *volume.Volume) {
	var away []missedSlot
	ours, keeping := v.Positions(r.Self.Site), r.leftBehind(v)
	note := func(node topology.NodeID, p code.Position) {
		if ours.Has(p) && r.Cluster().Node(node) != nil && !r.Site.Answers(node) {
			away, keeping = append(away, missedSlot{node, p}), keeping.With(p)
		}
	}
	for p := range ours.All() {
		note(v.Nodes[p], p)
	}
	for _, former := range v.Former {
		note(former.Node, former.Position)
	}
	if 2*keeping.Len() <= v.Width() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.missedSlots.byVolume[v.ID]
	r.missedSlots.set(v.ID, slices.Concat(known, slices.DeleteFunc(away, func(s missedSlot) bool { return slices.Contains(known, s) })))
}

// forgetMissed lets go of the slots that their volumes have forgotten, and of those whose nodes are back as the holders.
func (r *Reclaimer) forgetMissed() {
	r.mu.Lock()
	all := maps.Clone(r.missedSlots.byVolume)
	r.mu.Unlock()
	for id, slots := range all {
		v := r.Map.Snapshot().Volumes[id]
		gone := slices.DeleteFunc(slices.Clone(slots), func(s missedSlot) bool { return v != nil && r.mayStray(v, s) })
		r.mu.Lock()
		r.missedSlots.set(id, slices.DeleteFunc(slices.Clone(r.missedSlots.byVolume[id]), func(s missedSlot) bool { return slices.Contains(gone, s) }))
		r.mu.Unlock()
	}
}

// mayStray says that a node is a slot's former holder, or is away and may become one.
func (r *Reclaimer) mayStray(v *volume.Volume, s missedSlot) bool {
	if at := (place{s.Node, v.Slot(s.Position)}); at.heldIn(v) {
		return !r.Site.Answers(s.Node)
	}
	return v.Explains(s.Position, s.Node)
}

// withoutMissed leaves out the copies that may be there only because their nodes were away.
func (r *Reclaimer) withoutMissed(v *volume.Volume, copies []place) []place {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(copies), func(at place) bool {
		return !at.heldIn(v) && slices.Contains(r.missedSlots.byVolume[v.ID], missedSlot{at.node, code.Position(at.slot.Position)})
	})
}

// saveMissed must succeed before the cursor in the log is saved. Until then a new leader would free the same stripes again.
func (r *Reclaimer) saveMissed(ctx context.Context) error {
	records := make(map[string]any)
	r.mu.Lock()
	unsaved := r.missedSlots.unsaved
	for id := range unsaved {
		records[fmt.Sprint(missedRecord, id)] = nil
		if slots := r.missedSlots.byVolume[id]; slots != nil {
			records[fmt.Sprint(missedRecord, id)] = slots
		}
	}
	r.missedSlots.unsaved = make(map[volume.ID]bool)
	r.mu.Unlock()
	err := r.Term.Records().Set(ctx, records)
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		maps.Copy(r.missedSlots.unsaved, unsaved)
	}
	return err
}
