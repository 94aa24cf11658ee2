package node

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// files lists the ledgers' stripes in every slot, from the index alone.
func (n *node) files(_ context.Context, after *protocol.FilesAfter) (*protocol.FilesOfNode, error) {
	if n.store.Recovering() {
		return nil, store.ErrRecovering
	}
	page, err := pageOfFiles(n.inventory(), *after, protocol.MostFiles)
	if err != nil {
		return nil, err
	}
	page.Disk = n.boot.Disk()
	return &page, nil
}

func pageOfFiles(held Inventory, after protocol.FilesAfter, room int) (page protocol.FilesOfNode, _ error) {
	for _, s := range held.Slots() {
		from := stripe.ID{stripe.FirstLedgerByte}
		if s.Slot.Compare(after.Slot) < 0 {
			continue
		} else if s.Slot == after.Slot && after.File.Compare(from) > 0 {
			from = after.File
		}
		entries, _, err := held.ListArrivals(s.Slot, from, room)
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
