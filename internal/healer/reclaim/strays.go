package reclaim

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Strays are the slots that a node is to drop, for its next poll.
func (r *Reclaimer) Strays(node topology.NodeID) []protocol.Stray {
	r.mu.Lock()
	defer r.mu.Unlock()
	drops := r.drops[node]
	delete(r.drops, node)
	return drops
}

// sighting is a stray, with its volume as it was when the node had no part in it.
type sighting struct {
	stray
	volume    *volume.Volume
	explained bool
}

// findStrays goes through what the nodes have. It puts the strays that no swap explains into quarantine, and
// counts the site's stripes.
func (k *keeper) findStrays() (all []sighting, unmapped []stray) {
	c, volumes := k.Cluster(), k.Map.Snapshot().Volumes
	var unexplained []stray
	var stripes, verdicts float64
	heard := make(map[topology.NodeID]bool)
	for _, n := range c.Sites[k.Self.Site].Nodes {
		heard[n.ID] = k.Site.Answers(n.ID)
		for _, s := range k.Site.Verdicts(n.ID) {
			if v := volumes[s.Slot.Volume]; v != nil {
				verdicts += float64(s.Stripes) / float64(v.Width())
			}
		}
		for _, s := range k.Site.Slots(n.ID) {
			v, p := volumes[s.Slot.Volume], code.Position(s.Slot.Position)
			switch {
			case v == nil && heard[n.ID] && s.Stripes > 0 && k.leftOut(s.Slot.Volume):
				unmapped = append(unmapped, stray{n.ID, s})
			case v == nil:
			case int(p) < len(v.Nodes) && (v.Nodes[p] == n.ID || v.Destined(k.Self.Site)[p] == n.ID):
				stripes += float64(s.Stripes) / float64(v.Width())
			case heard[n.ID]:
				seen := sighting{stray{n.ID, s}, v, v.Explains(p, n.ID) || s.Stripes == 0}
				all = append(all, seen)
				if !seen.explained {
					unexplained = append(unexplained, seen.stray)
				}
			}
		}
	}
	known := func(n topology.NodeID) bool { return heard[n] || c.Node(n) == nil }
	for _, s := range k.setSlots(slices.Concat(unexplained, unmapped), known, k.saved().Served) {
		k.Log.Warn("quarantining a slot that nothing refers to", "node", c.Node(s.node).Name, "volume", s.Slot.Volume,
			"position", s.Slot.Position, "stripes", s.Stripes, "grace", c.Timing.Grace)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stripes = int64(math.Ceil(stripes))
	k.verdicts = int64(verdicts)
	return all, unmapped
}

// droppable gives the strays that are explained, or have been in quarantine since due or earlier.
func (k *keeper) droppable(strays []sighting, due time.Duration) []sighting {
	return slices.DeleteFunc(strays, func(s sighting) bool { return !s.explained && !k.hasSince(s.stray, due) })
}

// mayBeNeeded is true until the volume is whole without the stray, which may be the best copy left.
func (r *Reclaimer) mayBeNeeded(s sighting) bool {
	v := r.Map.Snapshot().Volumes[s.Slot.Volume]
	return v != s.volume || !v.DropsStrays(r.Self.Site) || !r.Site.Whole(v)
}

func (r *Reclaimer) dropNext(ctx context.Context) error {
	select {
	case strays := <-r.needless:
		return r.drop(ctx, strays, r.Begin())
	case <-ctx.Done():
		return nil
	}
}

// drop orders the strays dropped that nothing needs, neither before they are compared with their holders nor after.
func (r *Reclaimer) drop(ctx context.Context, strays []sighting, confirm func(context.Context) error) (err error) {
	strays, unchecked := r.spareLastCopies(ctx, strays)
	drops := make(map[topology.NodeID][]protocol.Stray)
	for _, s := range slices.DeleteFunc(strays, r.mayBeNeeded) {
		drops[s.node] = append(drops[s.node], protocol.Stray{Slot: s.Slot, Epoch: s.volume.Epoch, Digest: s.Digest})
	}
	if len(drops) > 0 {
		err = confirm(ctx)
	}
	if err != nil {
		drops = nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drops = drops
	return errors.Join(unchecked, err)
}
