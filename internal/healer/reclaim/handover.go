package reclaim

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// handOver has a slot's holder copy the verdicts that only the stray has, since no record says whether they are needed.
// The site's other nodes do. A verdict that none of them has was never acknowledged, has been freed, or is the stray's own invention.
func (r *Reclaimer) handOver(ctx context.Context, s sighting, unlisted []stripe.Entry) error {
	copies, err := r.otherCopies(ctx, s, unlisted)
	if err != nil {
		return err
	}
	wanted := slices.DeleteFunc(slices.Clone(unlisted), func(e stripe.Entry) bool { return copies[e].Empty() })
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

// otherCopies gives the positions in which the site's other nodes have some ascending stripes, whether they hold those positions or not.
func (r *Reclaimer) otherCopies(ctx context.Context, s sighting, stripes []stripe.Entry) (map[stripe.Entry]code.Set, error) {
	if len(stripes) == 0 {
		return nil, nil
	}
	places := make(map[place]bool)
	for _, h := range r.answering(s.volume, s.volume.Nodes) { // whose last polls may be from before a copy
		places[place{h.Node, s.volume.Slot(h.Position)}] = true
	}
	for _, n := range r.Cluster().Sites[r.Self.Site].Nodes {
		for _, u := range r.Site.Slots(n.ID) {
			if u.Slot.Volume == s.Slot.Volume && int(u.Slot.Position) < len(s.volume.Nodes) && r.Site.Answers(n.ID) {
				places[place{n.ID, u.Slot}] = true
			}
		}
	}
	copies := make(map[stripe.Entry]code.Set, len(stripes))
	for _, e := range stripes {
		copies[e] = code.Set{}
	}
	for at := range places {
		for rest := stripes; len(rest) > 0 && at.node != s.node && at.slot != s.Slot; {
			page := r.list.OfSlot(at.slot).Take(ctx, listing.Query{
				After: before(rest[0].ID), Limit: firstPage + len(rest), Holders: []protocol.Holder{{Node: at.node}}, Needed: code.SetOf(0),
			})
			if page.Reached.Empty() {
				return nil, errors.New("a stray slot cannot be compared with the volume's others")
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
