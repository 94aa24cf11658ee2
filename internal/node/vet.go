package node

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// vet holds fragments that a move's target already has to the tests that rebuilt ones must pass, since any gateway may have written them.
// It discards those that fail, and says whether there were any. Write-once ones stay: their old holder is compared before it drops them.
func (n *node) vet(ctx context.Context, q *protocol.RebuildRequest) (*protocol.Vetted, error) {
	r, err := n.prepare(q)
	if err != nil {
		return nil, err
	} else if len(r.Wanted) != 1 || r.Volume.Nodes[r.Wanted[0].Position] == n.Self.ID {
		return nil, errors.New("only the target of one move is vetted")
	}
	slot := r.Volume.Slot(r.Wanted[0].Position)
	known := n.markOf(slot)
	if r.Stripes = slices.DeleteFunc(r.Stripes, known.covers); len(r.Stripes) == 0 {
		return &protocol.Vetted{Through: known.through()}, nil
	}
	release, err := n.working.Take(ctx, 2*bytesOf(r.Stripes))
	if err != nil {
		return nil, err
	}
	defer release()
	junk, err := r.findJunk(ctx)
	if err != nil {
		return nil, err
	}
	junk = slices.DeleteFunc(junk, func(id stripe.ID) bool { return n.expendable(slot, id) != nil })
	for _, id := range junk {
		n.Log.Error("discarding a forged fragment that was here before its slot", "volume", slot.Volume, "stripe", id)
		if err := n.store.Delete(slot, id); err != nil {
			return nil, err
		}
	}
	if err := n.advance(known, slot, r.Stripes); err != nil {
		return nil, err
	}
	return &protocol.Vetted{Discarded: len(junk) > 0, Through: known.through()}, nil
}

func (r *rebuilding) findJunk(ctx context.Context) (junk []stripe.ID, _ error) {
	slot, task := r.Volume.Slot(r.Wanted[0].Position), r.newTask()
	var held gather.Result
	take := func(w store.Want) {
		cut := r.cutOf(stripe.Entry{ID: w.Stripe, Length: uint32(w.Length)})
		if _, err := verified(slot, w.Manifest, w.Dst, forForgery); err != nil || r.fits(w.Manifest, cut) != nil {
			junk = append(junk, w.Stripe)
			return
		}
		task.Batch.Cuts, task.Out = append(task.Batch.Cuts, cut), append(task.Out, bytes.Clone(w.Dst))
		held.Manifests, held.Errs = append(held.Manifests, bytes.Clone(w.Manifest)), append(held.Errs, nil)
	}
	turn, err := r.disk.Take(ctx, priority(pace.Repair, r.Margin))
	if err != nil {
		return nil, err
	}
	err = r.examine(turn, slot, nil, take, r.Stripes...)
	turn.End()
	if err != nil {
		return nil, err
	}
	wrong := slices.Concat(r.gatherer.Denied(ctx, task, held.Manifests, true), contradicted(ctx, r.gatherer, task, r.wanted, &held))
	for _, cut := range slices.Compact(slices.Sorted(slices.Values(wrong))) {
		junk = append(junk, task.Batch.Cuts[cut].Stripe)
	}
	return junk, ctx.Err()
}
