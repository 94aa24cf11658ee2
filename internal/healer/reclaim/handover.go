package reclaim

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// handOver has a slot's holder copy those of the stray's stripes that no record keeps, if the site's other nodes show that they count:
//
//   - A verdict that another node has too. Any other was never acknowledged, has been freed, or is the stray's own invention.
//   - A dead stripe that all the other positions have. It is neither torn nor freed, so it is for the audit to judge.
//     So is one that nearly all have, if the other sites have it too: repair does not replace its lost fragments.
func (r *Reclaimer) handOver(ctx context.Context, s sighting, unlisted []stripe.Entry) error {
	copies, err := r.copies(ctx, s.volume, unlisted, &place{s.node, s.Slot})
	if err != nil {
		return err
	}
	others := s.volume.Positions(r.Self.Site).Without(code.Position(s.Slot.Position))
	sure := func(e stripe.Entry) bool { return e.ID.Verdict() || others.Minus(copies[e]).Empty() }
	wanted := slices.DeleteFunc(slices.Clone(unlisted), func(e stripe.Entry) bool {
		return copies[e].Empty() || r.freedInMove.Contains(e.ID) || !sure(e) && !nearlyAll(s.volume, copies[e].Len()+1)
	})
	lost, _ := r.hearOthers(ctx, s.volume, slices.DeleteFunc(slices.Clone(wanted), sure))
	wanted = slices.DeleteFunc(wanted, func(e stripe.Entry) bool { return !sure(e) && !lost[e.ID] })
	if len(wanted) > 0 && !s.ours(r.Self.Site) {
		return errors.New("a slot is kept, though its volume's record has no place for it in this site; the record may be forged")
	}
	for len(wanted) > 0 {
		n, size := 1, int(wanted[0].Length)
		for ; n < min(len(wanted), ownersAtOnce) && size+int(wanted[n].Length) <= handedAtOnce; n++ {
			size += int(wanted[n].Length)
		}
		if err := r.Site.Copy(ctx, s.volume, code.Position(s.Slot.Position), s.node, wanted[:n]); err != nil {
			return err
		}
		wanted = wanted[n:]
	}
	return nil
}

// handedAtOnce is in bytes. These copies are not in the schedule of repair, so they are kept small.
const handedAtOnce = 1 << 20

// copies gives the positions in which the site's nodes have some ascending stripes, whether the map gives them those or not.
// It leaves out the node and the slot of except, unless that is nil.
func (r *Reclaimer) copies(ctx context.Context, v *volume.Volume, stripes []stripe.Entry, except *place) (map[stripe.Entry]code.Set, error) {
	if len(stripes) == 0 {
		return nil, nil
	}
	places := make(map[place]bool)
	for _, h := range r.answering(v, v.Nodes) { // whose last polls may be from before a copy
		places[place{h.Node, v.Slot(h.Position)}] = true
	}
	for _, at := range r.places(v) {
		places[at] = true
	}
	copies := make(map[stripe.Entry]code.Set, len(stripes))
	for _, e := range stripes {
		copies[e] = code.Set{}
	}
	for at := range places {
		if except != nil && (at.node == except.node || at.slot == except.slot) {
			continue
		}
		for rest := stripes; len(rest) > 0; {
			page := r.list.OfSlot(at.slot).Take(ctx, listing.Query{
				After: before(rest[0].ID), Limit: firstPage + len(rest), Holders: []protocol.Holder{{Node: at.node}}, Needed: code.SetOf(0),
			})
			if page.Reached.Empty() {
				return nil, errors.New("one of a volume's slots cannot be listed")
			}
			for _, found := range page.Stripes {
				if has, asked := copies[found.Entry]; asked {
					copies[found.Entry] = has.With(code.Position(at.slot.Position))
				}
			}
			for len(rest) > 0 && rest[0].ID.Compare(page.Through) <= 0 {
				rest = rest[1:]
			}
		}
	}
	return copies, nil
}
