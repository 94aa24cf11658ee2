package reclaim

import (
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// A restore of the map leaves out a volume that only one site shows, as when one node has missed its last deletes. No audit lists
// such a slot, and no holder can be compared with it. So it goes into quarantine, and its stripes are then erased one by one, like
// any that nothing refers to. If several nodes have the volume they may be of objects, and wait for an operator.

// leftOut says that the map has lost a volume, and is not merely behind.
func (r *Reclaimer) leftOut(id volume.ID) bool {
	m := r.Map.Snapshot()
	return m.Volumes[id] == nil && id < m.NextVolume
}

// eraseUnmapped goes through those that have been in quarantine since due or earlier, as often as the audit does through the others.
func (k *keeper) eraseUnmapped(ctx context.Context, unmapped []stray, due time.Duration) (err error) {
	if len(unmapped) == 0 || time.Since(k.unmappedAt) < k.Cluster().Timing.AuditEvery {
		return nil
	}
	for _, s := range unmapped {
		if k.hasSince(s, min(due, k.last.Accepted-1)) {
			err = errors.Join(err, k.eraseAllOf(ctx, s, byOperator))
		} else if k.hasSince(s, due) && len(k.places(s.Slot.Volume)) == 1 {
			err = errors.Join(err, k.eraseAllOf(ctx, s, bySilence))
		}
	}
	return err
}

func (k *keeper) eraseAllOf(ctx context.Context, s stray, why evidence) error {
	k.unmappedAt = time.Now()
	q := listing.Query{Limit: perRound, Holders: []protocol.Holder{{Node: s.node}}, Needed: code.SetOf(0)}
	for listed := 0; q.After != listing.End && listed < mostInVolume; listed += perRound { // its list may never end
		page := k.list.OfSlot(s.Slot).Take(ctx, q)
		var refs []stripe.Ref
		for _, found := range page.Stripes {
			refs = append(refs, stripe.Ref{ID: found.ID, Volume: s.Slot.Volume})
		}
		if _, err := k.erase(ctx, refs, k.abandoned(), why); err != nil {
			return err
		}
		q.After = page.Through
	}
	return nil
}

// freeUnmapped is free for such a volume.
func (r *Reclaimer) freeUnmapped(ctx context.Context, id volume.ID, dead []stripe.ID, before permits, why evidence) {
	for _, at := range r.places(id) {
		_ = r.freeAt(ctx, at, dead, before, why) // what stays is listed again
	}
}
