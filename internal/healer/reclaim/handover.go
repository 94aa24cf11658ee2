package reclaim

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// handOver has a slot's holder copy those of the stray's stripes that no record keeps, if the site's other nodes show that they count:
//
//   - A file of the ledgers that another node has too. Any other was never acknowledged, has been freed, or is the stray's own invention.
//   - A dead stripe that most holders have. It has not been freed, so it is for the audit to judge.
//   - One that most positions have only with their former holders, unless the log names it, if the other sites have it too.
//     If they do not, or do not say, the stray is in doubt. It is then kept until the stripe has been through the quarantine.
//
// A stray is in doubt too while it has misfits.
func (r *Reclaimer) handOver(ctx context.Context, s sighting, unlisted []stripe.Entry) (inDoubt bool, _ error) {
	v, here := s.volume, place{s.node, s.Slot}
	copies, err := r.copies(ctx, v, unlisted, &here)
	if err != nil {
		return false, err
	}
	misfits, err := r.misfits(ctx, v, unlisted, copies)
	if err != nil || len(misfits) > 0 {
		return true, err
	}
	var wanted, moved []stripe.Entry
	for _, e := range unlisted {
		others := slices.DeleteFunc(slices.Clone(copies[e]), func(at place) bool { return at.node == s.node })
		holders := slices.DeleteFunc(slices.Clone(others), func(at place) bool { return !at.heldIn(v) })
		switch {
		case r.released.Contains(e.ID), e.ID.Reserved() && len(others) == 0:
		case e.ID.Reserved() || onMost(v, holders):
			wanted = append(wanted, e)
		case onMost(v, copies[e]):
			moved = append(moved, e)
		}
	}
	lost, _ := r.hearOthers(ctx, v, moved)
	logged, err := r.searchLog(ctx, entryIDs(moved))
	if err != nil {
		return false, err
	}
	for _, e := range moved {
		if !logged[e.ID] && lost[e.ID] {
			wanted = append(wanted, e)
		} else if !logged[e.ID] {
			inDoubt = true
		}
	}
	slices.SortFunc(wanted, func(a, b stripe.Entry) int { return a.ID.Compare(b.ID) })
	if len(wanted) > 0 && !s.ours(r.Self.Site) {
		return false, errors.New("a slot is kept, though its volume's record has no place for it in this site; the record may be forged")
	}
	for len(wanted) > 0 {
		n, size := 1, int(wanted[0].Length)
		for ; n < min(len(wanted), ownersAtOnce) && size+int(wanted[n].Length) <= handedAtOnce; n++ {
			size += int(wanted[n].Length)
		}
		if err := r.Site.Copy(ctx, s.volume, code.Position(s.Slot.Position), s.node, wanted[:n]); err != nil {
			return false, err
		}
		wanted = wanted[n:]
	}
	return inDoubt, nil
}

func entryIDs(entries []stripe.Entry) []stripe.ID {
	ids := make([]stripe.ID, len(entries))
	for i, e := range entries {
		ids[i] = e.ID
	}
	return ids
}

// handedAtOnce is in bytes. These copies are not in the schedule of repair, so they are kept small.
const handedAtOnce = 1 << 20

// copies gives the places in which the site's nodes have some ascending stripes, whether the map gives them those or not.
// If known is not nil it has them all, and no other copy of its slot is listed.
func (r *Reclaimer) copies(ctx context.Context, v *volume.Volume, stripes []stripe.Entry, known *place) (map[stripe.Entry][]place, error) {
	if len(stripes) == 0 {
		return nil, nil
	}
	places := make(map[place]bool)
	for _, h := range r.answering(v, v.Nodes) { // whose last polls may be from before a copy
		places[place{h.Node, v.Slot(h.Position)}] = true
	}
	for _, at := range r.places(v.ID) {
		places[at] = true
	}
	copies := make(map[stripe.Entry][]place, len(stripes))
	for _, e := range stripes {
		copies[e] = nil
		if known != nil {
			copies[e] = []place{*known}
		}
	}
	for at := range places {
		if known != nil && at.slot == known.slot {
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
					copies[found.Entry] = append(has, at)
				}
			}
			for len(rest) > 0 && rest[0].ID.Compare(page.Through) <= 0 {
				rest = rest[1:]
			}
		}
	}
	return copies, nil
}
