package object

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// This file reads blocks that have no usable MACs, when the other sites cannot confirm them. It reads all that the catalog's MD5
// covers, and makes MACs of it on the way. If the MD5 is right, those MACs then serve like stored ones.

// needsWhole says whether a read has failed only because its blocks could not be shown to be right.
func (a *Archive) needsWhole(e stripe.Extent, err error) bool {
	return !a.carriesMACs(e) && (errors.Is(err, errUnconfirmed) || errors.Is(err, stripe.ErrChecksum))
}

// byWhole is readFramed by way of the MD5.
func (a *Archive) byWhole(ctx context.Context, v *volume.Volume, b blocks, w stripe.Whole) (data, memory []byte, err error) {
	made, err := a.makeMACs(ctx, w)
	if err != nil {
		return nil, nil, unreadable(b.Stripe, err)
	}
	got, err := a.readBy(ctx, v, b, a.byMadeMACs(made[b.Extent]))
	if err != nil {
		return nil, nil, unreadable(b.Stripe, err)
	}
	return got.data, got.memory, nil
}

// makeMACs also keeps them for later reads.
func (a *Archive) makeMACs(ctx context.Context, w stripe.Whole) (madeMACs, error) {
	shared := bill.To(admission.Shared(ctx), bill.Of(ctx))
	return a.wholes.await(ctx, w, func() (madeMACs, error) { return a.verify(shared, w) })
}

// verify gives the MACs of a Whole's true bytes.
func (a *Archive) verify(ctx context.Context, w stripe.Whole) (madeMACs, error) {
	first, err := a.hash(ctx, w, nil)
	if !errors.Is(err, errWrongMD5) {
		return first, err
	}
	// An MD5 does not say where the wrong bytes are. So only those helpers are worth another pass whose absence changes some bytes.
	for _, b := range stretches(w) {
		v, err := a.volumeOf(ctx, b.Extent)
		if err != nil {
			return nil, err
		}
		var made madeMACs
		var changed bool
		err = a.findFaulty(v, b.Stripe, func(d gather.Distrust) (h heard, err error) {
			var same bool
			h, err = a.stretch(ctx, v, b, d, func(framed []byte) { same = a.own.Vouches(b.Extent, b.first, framed, first[b.Extent]) })
			if err == nil && same {
				err = errWrongMD5
			} else if err == nil {
				changed = true
				made, err = a.hash(ctx, w, nodesAt(v, d.Without))
			}
			return h, err
		})
		if changed || !errors.Is(err, errWrongMD5) {
			return made, err
		}
	}
	return nil, errWrongMD5
}

// hash reads a Whole without some nodes. With errWrongMD5 it gives the MACs of what it has read.
func (a *Archive) hash(ctx context.Context, w stripe.Whole, without []topology.NodeID) (madeMACs, error) {
	made, hash := make(madeMACs), w.NewVerifier()
	for _, b := range stretches(w) {
		v, err := a.volumeOf(ctx, b.Extent)
		if err != nil {
			return nil, err
		}
		d := gather.Distrust{Without: v.Where(func(id topology.NodeID) bool { return slices.Contains(without, id) })}
		var unfed error
		_, err = a.stretch(ctx, v, b, d, func(framed []byte) {
			unfed = a.feed(ctx, hash, b, framed)
			made[b.Extent] = append(made[b.Extent], a.own.MACs(b.Extent, b.first, framed)...)
		})
		if err = cmp.Or(err, unfed); err != nil {
			return nil, err
		}
	}
	return made, verdict(hash)
}

func verdict(hash stripe.Verifier) error {
	if hash.Check() != nil {
		return errWrongMD5
	}
	return nil
}

// stretches cuts a Whole into what is read at a time.
func stretches(w stripe.Whole) (all []blocks) {
	const most = ShortRun / stripe.BlockSize
	for _, e := range w.Extents {
		for b := allOf(e); b.first <= b.last; b.first += most {
			all = append(all, blocks{e, b.first, min(b.last, b.first+most-1)})
		}
	}
	return all
}

// stretch lends out blocks that match their checksums. The reads that wait for it hold the clients' memory, so it takes other.
func (a *Archive) stretch(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust, use func(framed []byte)) (heard, error) {
	ctx, cancel := context.WithTimeout(ctx, a.stripeLimit())
	defer cancel()
	_, length := b.framed()
	release, err := a.largePeerReads.Take(ctx, 2*length)
	if err != nil {
		return heard{}, err
	}
	defer release()
	got, err := a.readBy(ctx, v, b, func(ctx context.Context, v *volume.Volume, b blocks, more gather.Distrust) (decoded, error) {
		return a.checked(ctx, v, b, gather.Distrust{
			Examine: d.Examine || more.Examine, Without: d.Without.Union(more.Without), IfDown: d.IfDown.Union(more.IfDown),
		})
	})
	if err == nil {
		use(got.data)
		buffer.Put(got.memory)
	}
	return got.heard, err
}
