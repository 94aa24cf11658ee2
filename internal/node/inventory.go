package node

import (
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Inventory is the part of a store that says what it holds.
type Inventory interface {
	Usage() store.Usage
	Slots() []store.SlotUsage
	Slot(volume.Slot) store.SlotUsage
	ListArrivals(slot volume.Slot, after stripe.ID, limit int) ([]stripe.Entry, []uint64, error)
}

// inventory is what the node tells others that it holds.
func (n *node) inventory() Inventory {
	if n.Inventory == nil {
		return n.store
	}
	return n.Inventory(n.store)
}

// listOwned gives a page of a slot's list, with only the stripes of the request's Owner if it names one.
func listOwned(from Inventory, q *protocol.ListRequest, limit int) (entries []stripe.Entry, arrivals []uint64, _ error) {
	if q.Owner == nil || limit == 0 {
		return from.ListArrivals(q.Slot, q.After, limit)
	}
	for after := q.After; ; {
		page, order, err := from.ListArrivals(q.Slot, after, protocol.ListPage)
		for i, e := range page {
			after = e.ID
			if e.ID.Blob().Group() == *q.Owner && len(entries) < limit {
				entries, arrivals = append(entries, e), append(arrivals, order[i])
			}
		}
		if err != nil || len(page) < protocol.ListPage || len(entries) == limit {
			return entries, arrivals, err
		}
	}
}
