package object

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Prefetch has this gateway's disk cache hold what the site lacks of an extent. That counts as no read, and as no hit or miss.
// It calls lookUp only if the extent cannot be judged without its object's MD5.
func (a *Archive) Prefetch(ctx context.Context, q *protocol.PrefetchRequest, lookUp func() ([]stripe.Whole, error)) (*protocol.Prefetched, error) {
	if a.Disk == nil {
		return nil, errors.New("this gateway has no disk cache; set disk_cache in the cluster file, and restart it")
	}
	ctx = bill.To(ctx, bill.Account{Cause: bill.Reads, Bucket: q.Bucket})
	result, failure := a.prefetch(ctx, q)
	if !a.needsWhole(q.Extent, failure) {
		return result, failure
	}
	wholes, err := lookUp()
	w, known := stripe.WholeOf(stripe.Within(ctx, wholes), q.Extent)
	if !known {
		return nil, errors.Join(failure, err)
	}
	if _, err := a.makeMACs(ctx, w); err != nil { // between the tries, since it takes the same memory
		return nil, unreadable(q.Extent.Stripe, err)
	}
	return a.prefetch(ctx, q)
}

func (a *Archive) prefetch(ctx context.Context, q *protocol.PrefetchRequest) (*protocol.Prefetched, error) {
	b, result := allOf(q.Extent), new(protocol.Prefetched)
	room, err := a.forPeer(ctx, b, func(ctx context.Context, v *volume.Volume, framed []byte) error {
		far := a.far(v, b)
		found := a.Disk.Get(ctx, b.onDisk(far, framed))
		lacking := butNot(far, found)
		if slices.Contains(far, true) && !slices.Contains(found, true) {
			lacking = slices.Repeat([]bool{true}, b.count()) // a stripe sends least when it is read whole
		}
		if err := fetchRuns(ctx, b, lacking, framed, a.fromNodes(v)); err != nil {
			return err
		}
		held := a.Disk.Hold(ctx, b.onDisk(far, framed), q.Hold)
		result.HeldBytes, result.LeftOutBytes = b.bytesOf(held), b.bytesOf(butNot(far, held))
		return nil
	})
	if err != nil {
		return nil, err
	}
	room.Release()
	return result, nil
}
