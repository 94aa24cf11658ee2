package object

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// A node can forge a checksum, so blocks need more before they are given out. Tags or MACs of a trusted key of the ring are enough.
// Other blocks must come out the same without each site that had a part in them.
// Failing that, all that they belong to must have the catalog's MD5: see whole.go.

var (
	errWrongMAC    = fmt.Errorf("%w: it does not have its MAC", stripe.ErrChecksum)
	errWrongMD5    = fmt.Errorf("%w: its object does not have the MD5 that the catalog has", stripe.ErrChecksum)
	errDiffers     = fmt.Errorf("%w: other holders give other bytes", stripe.ErrChecksum)
	errUnconfirmed = errors.New("it has no MACs of a trusted key, and too few other holders are left to confirm it")
	errNoMACs      = errors.New("its MACs cannot be read")
)

// A method reads blocks and verifies them.
type method func(context.Context, *volume.Volume, blocks, gather.Distrust) (decoded, error)

// readFramed gives blocks from the nodes, which no one site can have forged, unless the caller has a hash to find that out.
func (a *Archive) readFramed(ctx context.Context, v *volume.Volume, b blocks) (data, memory []byte, err error) {
	if _, err := a.toDecrypt(ctx, b.Extent); err != nil {
		return nil, nil, err
	}
	var got decoded
	switch made := a.wholes.macsOf(b.Extent); {
	case made != nil:
		got, err = a.readBy(ctx, v, b, a.byMadeMACs(made))
	case a.leftToHash(ctx, b.Extent):
		got, err = a.readBy(ctx, v, b, a.checked)
	case !a.authenticates(b.Extent):
		got, err = a.readBy(ctx, v, b, a.confirmed)
	default:
		got, err = a.readBy(ctx, v, b, a.byMACs)
		// The MACs may be of an earlier key with the same band. That must lose no data.
		if b.Framing != stripe.Encrypted && (errors.Is(err, errWrongMAC) || errors.Is(err, errNoMACs)) {
			got, err = a.readBy(ctx, v, b, a.confirmed)
		}
	}
	if err != nil {
		return nil, nil, unreadable(b.Stripe, err)
	}
	return got.data, got.memory, nil
}

func unreadable(id stripe.ID, why error) error {
	return fmt.Errorf("%w: stripe %v: %w", stripe.ErrUnreadable, id, why)
}

func (a *Archive) readBy(ctx context.Context, v *volume.Volume, b blocks, read method) (decoded, error) {
	return a.pastJunk(v, b.Stripe, func(d gather.Distrust) (decoded, error) { return read(ctx, v, b, d) })
}

// pastJunk repeats a read that turns out wrong. After an error it holds no memory.
func (a *Archive) pastJunk(v *volume.Volume, id stripe.ID, read func(gather.Distrust) (decoded, error)) (got decoded, err error) {
	attempt := func(d gather.Distrust) (_ heard, err error) {
		if got, err = read(d); err != nil {
			buffer.Put(got.memory)
		}
		return got.heard, err
	}
	if _, err = attempt(gather.Distrust{}); errors.Is(err, stripe.ErrChecksum) {
		a.Log.Error("a read did not match its checksum", "stripe", id, "volume", v.ID, "error", err)
		err = a.findFaulty(v, id, attempt)
	}
	return got, err
}

// findFaulty repeats an attempt until it finds the helpers that it must do without, and reports those. A helper that is down
// gets its second chance once in the whole search. With no fragment to spare, each of dozens of attempts would otherwise wait for it.
func (a *Archive) findFaulty(v *volume.Volume, id stripe.ID, attempt func(gather.Distrust) (heard, error)) error {
	var givenUp code.Set
	faulty, err := gather.RetryWrong(v, stripe.ErrChecksum, func(d gather.Distrust) (code.Set, error) {
		d.IfDown = givenUp
		h, err := attempt(d)
		givenUp = givenUp.Union(h.givenUp)
		return h.asked, err
	})
	if !faulty.Empty() {
		a.Log.Error("a read is right only without some helpers", "volume", v.ID, "positions", faulty, "nodes", a.names(v, faulty))
		a.Dispute(v, id)
	}
	if faulty.Len() == 1 { // of a whole site, most nodes may be blameless
		a.blame(v, faulty, a.Sites.Peers().Failed)
	}
	return err
}

// checked gives blocks that match their checksums, and that can be decrypted, even if their key is not trusted.
func (a *Archive) checked(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (decoded, error) {
	if key, err := a.toDecrypt(ctx, b.Extent); err != nil {
		return decoded{}, err
	} else if b.Framing == stripe.Encrypted {
		return a.byVouching(func(b blocks, framed []byte) bool { return key.Vouches(b.Extent, b.first, framed, nil) })(ctx, v, b, d)
	}
	offset, length := b.framed()
	got, err := a.decode(ctx, v, b.Extent, offset, length, d)
	if err == nil {
		err = b.Framing.Check(b.Stripe, offset, got.data)
	}
	return got, err
}

func (a *Archive) byMACs(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (decoded, error) {
	if b.HasMACTable() {
		return a.byMACTable(ctx, v, b, d)
	}
	return a.byVouching(func(b blocks, framed []byte) bool { return a.vouches(b, framed, nil) })(ctx, v, b, d)
}

// byMadeMACs goes by MACs that this gateway has made.
func (a *Archive) byMadeMACs(made []byte) method {
	return a.byVouching(func(b blocks, framed []byte) bool { return a.own.Vouches(b.Extent, b.first, framed, made) })
}

// byVouching goes by MACs that take no read of their own.
func (a *Archive) byVouching(vouches func(_ blocks, framed []byte) bool) method {
	return func(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (decoded, error) {
		offset, _ := b.framed()
		got, err := a.decodeBlocks(ctx, v, b, d)
		if err == nil && !vouches(b, got.data) {
			err = cmp.Or(b.Framing.Check(b.Stripe, offset, got.data), errWrongMAC) // a MAC covers the checksum, which only tells why it fails
		}
		return got, err
	}
}

// confirmed leaves out whole sites, since a node can have put junk on its neighbours when it helped to repair them.
// Blocks that are a Whole by themselves need no second read.
// The MD5 is there to fall back on, so a read that leaves some helpers out does not wait for others that are down.
func (a *Archive) confirmed(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (decoded, error) {
	if !d.Without.Empty() {
		d.IfDown = v.Everywhere()
	}
	if w, _ := stripe.WholeOf(ctx, b.Extent); len(w.Extents) == 1 && b == allOf(b.Extent) {
		got, err := a.checked(ctx, v, b, d)
		if err != nil {
			return got, err
		}
		hash := w.NewVerifier()
		if err := a.feed(ctx, hash, b, got.data); err != nil {
			return got, err
		}
		return got, verdict(hash)
	}
	others := a.beginConfirming(ctx, v, b, d)
	defer others.end()
	wasDown, _ := a.Sites.Health().Trouble(v)
	got, err := a.checked(others.ctx, v, b, d)
	if err != nil {
		return got, cmp.Or(ctx.Err(), context.Cause(others.ctx), err)
	}
	helpers := got.asked
	ifDown := v.Everywhere().Minus(helpers.Intersect(wasDown)) // those were a last resort that worked, so they may be back
	for _, site := range v.Sites {
		if v.Positions(site).Intersect(helpers).Empty() {
			continue
		}
		again, err := others.without(site, ifDown)
		if errors.Is(err, code.ErrUndecodable) {
			err = errUnconfirmed
		} else if err == nil && !bytes.Equal(again.data, got.data) {
			err = errDiffers
		}
		buffer.Put(again.memory)
		got.asked = got.asked.Union(again.asked)
		if err != nil {
			return got, cmp.Or(ctx.Err(), context.Cause(others.ctx), err)
		}
	}
	return got, nil
}

// authenticates says whether an extent should have the MACs of a trusted key.
func (a *Archive) authenticates(e stripe.Extent) bool {
	_, found := a.Keys().ToVerify(e)
	return found
}

// vouches is stripe.Key.Vouches by the extent's own key. It is false if that is not trusted.
func (a *Archive) vouches(b blocks, framed, table []byte) bool {
	key, found := a.Keys().ToVerify(b.Extent)
	return found && key.Vouches(b.Extent, b.first, framed, table)
}

// carriesMACs says that each of an extent's blocks is followed by a tag or a MAC of a trusted key.
func (a *Archive) carriesMACs(e stripe.Extent) bool {
	return e.Framing != stripe.Checksummed && a.authenticates(e)
}

// leftToHash says whether an extent's blocks are given out on their checksums alone. They must then stay out of the cache.
func (a *Archive) leftToHash(ctx context.Context, e stripe.Extent) bool {
	return stripe.IsHashed(ctx) && !a.authenticates(e)
}
