package node

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// files lists the ledgers' stripes in every slot, from the index alone.
func (n *node) files(_ context.Context, after *protocol.FilesAfter) (*protocol.FilesOfNode, error) {
	if n.store.Recovering() {
		return nil, store.ErrRecovering
	}
	if after.For == stripe.ForSurvey {
		n.logToken.draw()
	}
	page, err := pageOfFiles(n.inventory(), *after, protocol.MostFiles)
	if err != nil {
		return nil, err
	}
	page.Disk, page.Damage = n.boot.Disk(), n.store.Damage() // after the list, since a flag comes before its loss
	for slot, id := range n.store.LostSegments() {
		page.Rotten = append(page.Rotten, protocol.FilesOfSlot{Slot: slot, Files: []stripe.Entry{{ID: id}}})
	}
	return &page, nil
}

func pageOfFiles(held Inventory, after protocol.FilesAfter, room int) (page protocol.FilesOfNode, err error) {
	if page.Cut, err = cutOfFiles(held, after.Range, min(after.CutAt, room)); err != nil || page.Cut != (stripe.ID{}) {
		return page, err
	}
	for _, s := range held.Slots() {
		rest := after.Range
		if s.Slot.Compare(after.Slot) < 0 {
			continue
		} else if s.Slot == after.Slot && after.File.Compare(rest.After) > 0 {
			rest.After = after.File
		}
		entries, err := filesIn(held, s.Slot, rest, room)
		if err != nil {
			return page, err
		} else if len(entries) > 0 {
			page.Slots = append(page.Slots, protocol.FilesOfSlot{Slot: s.Slot, Files: entries})
		}
		if room -= len(entries); room == 0 {
			page.More = true
			break
		}
	}
	return page, nil
}

// cutOfFiles gives the id up to which a range has so many files, or zero if it has no more than that.
func cutOfFiles(held Inventory, r protocol.FileRange, most int) (cut stripe.ID, _ error) {
	if most <= 0 {
		return cut, nil
	}
	var first []stripe.Entry
	for _, s := range held.Slots() {
		entries, err := filesIn(held, s.Slot, r, most+1)
		if err != nil {
			return cut, err
		}
		if first = append(first, entries...); len(first) > most {
			slices.SortFunc(first, func(a, b stripe.Entry) int { return a.ID.Compare(b.ID) })
			first, cut = first[:most], first[most-1].ID
			r.Through = cut
		}
	}
	return cut, nil
}

func filesIn(held Inventory, slot volume.Slot, r protocol.FileRange, most int) ([]stripe.Entry, error) {
	from := stripe.ID{stripe.FirstLedgerByte}
	if r.After.Compare(from) > 0 {
		from = r.After
	}
	entries, _, err := held.ListArrivals(slot, from, most)
	return slices.DeleteFunc(entries, func(e stripe.Entry) bool { return !r.Has(e.ID) }), err
}
