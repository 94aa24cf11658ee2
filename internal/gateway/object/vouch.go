package object

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// A node can forge a checksum, so blocks need more before they are given out. Their MACs are enough. Blocks without MACs
// of this gateway's key are confirmed: no helper that had a part in them is believed until they have come out the same without it.

var (
	errWrongMAC    = fmt.Errorf("%w: it does not have its MAC", stripe.ErrChecksum)
	errDiffers     = fmt.Errorf("%w: other holders give other bytes", stripe.ErrChecksum)
	errUnconfirmed = fmt.Errorf("%w: too few other holders are left to confirm it", stripe.ErrChecksum)
	errNoMACs      = errors.New("its MACs cannot be read")
)

// readFramed gives blocks from the nodes, which no one node can have forged, unless the caller has a hash to find that out.
func (a *Archive) readFramed(ctx context.Context, v *volume.Volume, b blocks) (data, memory []byte, err error) {
	var got decoded
	if a.key.Authenticates(b.Extent) {
		got, err = a.pastJunk(v, b.Stripe, func(d gather.Distrust) (decoded, error) { return a.byMACs(ctx, v, b, d) })
	}
	// The MACs may be of an earlier key with the same band. That must lose no data.
	if !a.key.Authenticates(b.Extent) || errors.Is(err, errWrongMAC) || errors.Is(err, errNoMACs) {
		got, err = a.pastJunk(v, b.Stripe, func(d gather.Distrust) (decoded, error) { return a.confirmed(ctx, v, b, d) })
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: stripe %v: %w", stripe.ErrUnreadable, b.Stripe, err)
	}
	return got.data, got.memory, nil
}

// pastJunk repeats a read that turns out wrong, until it finds the helpers that it must do without.
func (a *Archive) pastJunk(v *volume.Volume, id stripe.ID, read func(gather.Distrust) (decoded, error)) (got decoded, err error) {
	attempt := func(d gather.Distrust) (_ code.Set, err error) {
		if got, err = read(d); err != nil {
			buffer.Put(got.memory)
		}
		return got.asked, err
	}
	if _, err = attempt(gather.Distrust{}); !errors.Is(err, stripe.ErrChecksum) {
		return got, err
	}
	a.Log.Error("a read did not match its checksum", "stripe", id, "volume", v.ID, "error", err)
	faulty, err := gather.RetryWrong(v, stripe.ErrChecksum, attempt)
	if !faulty.Empty() {
		a.Log.Error("a read is right only without some helpers", "volume", v.ID, "positions", faulty, "nodes", a.names(v, faulty))
		a.Dispute(v, id)
	}
	if faulty.Len() == 1 { // of a whole site, most nodes may be blameless
		a.blame(v, faulty, a.Sites.Peers().Failed)
	}
	return got, err
}

// checked gives blocks that match their checksums.
func (a *Archive) checked(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (decoded, error) {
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
	offset, length := b.framed()
	got, err := a.decode(ctx, v, b.Extent, offset, length, d)
	if err == nil && !a.key.Vouches(b.Extent, b.first, got.data, nil) {
		err = cmp.Or(b.Framing.Check(b.Stripe, offset, got.data), errWrongMAC) // a MAC covers the checksum, which only tells why it fails
	}
	return got, err
}

func (a *Archive) confirmed(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (decoded, error) {
	got, err := a.checked(ctx, v, b, d)
	if err != nil || a.leftToHash(ctx, b.Extent) {
		return got, err
	}
	offset, length := b.framed()
	down, _ := a.Sites.Health().Trouble(v)
	c := &confirmation{volume: v, gone: down.Minus(got.asked), same: func(without code.Set) (code.Set, error) {
		again, err := a.decode(ctx, v, b.Extent, offset, length, gather.Distrust{Examine: d.Examine, Without: without.Union(d.Without)})
		defer buffer.Put(again.memory)
		if err == nil && !bytes.Equal(again.data, got.data) {
			err = errDiffers
		}
		return again.asked, cmp.Or(ctx.Err(), err)
	}}
	if a.key.Authenticates(b.Extent) {
		c.doubt = ofSites
	} else if d != (gather.Distrust{}) {
		c.doubt = ofNodes
	}
	err = c.clear(got.asked)
	got.asked = got.asked.Union(c.asked)
	return got, err
}

// carriesMACs says that each of an extent's blocks is followed by a MAC of this gateway's key.
func (a *Archive) carriesMACs(e stripe.Extent) bool {
	return e.Framing == stripe.Authenticated && a.key.Authenticates(e)
}

// leftToHash says whether an extent's blocks are given out on their checksums alone. They must then stay out of the cache.
func (a *Archive) leftToHash(ctx context.Context, e stripe.Extent) bool {
	return stripe.IsHashed(ctx) && !a.key.Authenticates(e)
}

// doubt is what a confirmation will not take the word of.
type doubt int

const (
	ofNone  doubt = iota // nothing hints at forgery, and the blocks must stay readable when the last spare fragment is lost
	ofNodes              // they have been wrong
	ofSites              // they should have had MACs
)

// confirmation clears the helpers of one read. It holds against a site while the others can decode, and else against a node.
type confirmation struct {
	volume *volume.Volume
	doubt  doubt
	same   func(without code.Set) (asked code.Set, err error) // reads the blocks again, and compares them
	gone   code.Set                                           // are said to be down, and are asked only once, as a last resort

	asked    code.Set
	insisted bool
}

// clear leaves out whole sites, since a node can have put junk on its neighbours when it helped to repair them.
func (c *confirmation) clear(helpers code.Set) error {
	for _, site := range c.volume.Sites {
		all := c.volume.Positions(site)
		here := slices.Collect(all.Intersect(helpers).All())
		if len(here) == 0 {
			continue
		}
		err := c.without(all)
		if errors.Is(err, code.ErrUndecodable) && c.doubt == ofSites {
			err = c.insist(all)
		} else if errors.Is(err, code.ErrUndecodable) {
			err = c.byNode(here)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// byNode leaves out as many helpers at a time as the code allows.
func (c *confirmation) byNode(helpers []code.Position) error {
	if err := c.without(code.SetOf(helpers...)); !errors.Is(err, code.ErrUndecodable) {
		return err
	}
	half := len(helpers) / 2
	if half == 0 {
		return c.insist(code.SetOf(helpers...))
	}
	if err := c.byNode(helpers[:half]); err != nil {
		return err
	}
	return c.byNode(helpers[half:])
}

// insist is for helpers that the others seem unable to do without. The news of those that are down may be old.
func (c *confirmation) insist(helpers code.Set) error {
	if gone := c.gone; !gone.Empty() && !c.insisted {
		c.gone, c.insisted = code.Set{}, true
		if err := c.without(helpers); !errors.Is(err, code.ErrUndecodable) {
			return err
		}
		c.gone = gone
	}
	if c.doubt != ofNone {
		return errUnconfirmed
	}
	return nil
}

func (c *confirmation) without(helpers code.Set) error {
	asked, err := c.same(helpers.Union(c.gone))
	c.asked = c.asked.Union(asked)
	return err
}
