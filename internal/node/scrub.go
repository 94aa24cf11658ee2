package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
)

const (
	// The pause also comes before the first pass, so it must be short for a node that keeps restarting.
	scrubPause = time.Second
	// Known losses come before the search for unknown ones.
	scrubYield    = 2 * time.Second
	scrubSlowdown = 20
	scrubPage     = 256
	seekBytes     = 16 << 10 // what reaching a fragment counts as, so that small ones are paced too
)

// scrub reads every fragment, again and again. Each pass takes the slots in a new order, so a node
// that restarts often still gets to all of them.
func (n *node) scrub(ctx context.Context) {
	for pace.Sleep(ctx, scrubPause) == nil {
		rate := n.Cluster().ScrubRate
		if rate == 0 {
			continue
		}
		gate, slots := pace.NewGate(rate), n.store.Slots()
		for _, i := range rand.Perm(len(slots)) {
			if err := n.scrubSlot(ctx, gate, slots[i].Slot); err != nil && ctx.Err() == nil {
				n.Log.Warn("cannot scrub a slot", "volume", slots[i].Slot.Volume, "error", err)
			}
		}
	}
}

func (n *node) scrubSlot(ctx context.Context, gate *pace.Gate, slot volume.Slot) error {
	for after := (stripe.ID{}); ctx.Err() == nil; {
		entries, err := n.store.List(slot, after, scrubPage)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, e := range entries {
			size, slower := int(e.Length), 1
			if time.Since(time.Unix(0, n.repairedAt.Load())) < scrubYield {
				slower = scrubSlowdown
			}
			paced := gate.Wait(ctx, pace.Foreground, slower*(size+seekBytes))
			if err := errors.Join(paced, n.disk.Wait(ctx, pace.Repair, size)); err != nil {
				return err
			}
			// What it finds, it reports itself; and a stripe may be freed at any time.
			_ = n.examine(slot, e.ID, size)
			after = e.ID
		}
	}
	return ctx.Err()
}

// examine tests a whole fragment against its write-time digest. One that fails is thrown away, and
// so repaired like any other loss.
func (n *node) examine(slot volume.Slot, id stripe.ID, length int) error {
	data := buffer.Get(length)
	defer buffer.Put(data)
	if err := n.store.Read(data, slot, id, length, []store.Span{{Length: length}}); err != nil {
		return err
	}
	manifest, err := n.store.Manifest(slot, id)
	if err != nil {
		return err
	}
	if _, err = verified(slot, manifest, data); errors.Is(err, errWrongFragment) {
		n.Log.Error("discarding a fragment", "volume", slot.Volume, "error", err)
		defer n.damaged(slot.Volume)
		return errors.Join(err, n.store.Delete(slot, id))
	}
	return err
}
