package node

import (
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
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
