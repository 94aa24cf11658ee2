package node

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// files lists the ledgers' stripes in every slot, from the index alone.
func (n *node) files(context.Context, *wire.Empty) (*protocol.FilesOfNode, error) {
	if n.store.Recovering() {
		return nil, store.ErrRecovering
	}
	var all []protocol.FilesOfSlot
	room := protocol.MostFiles
	for _, s := range n.inventory().Slots() {
		entries, _, err := n.inventory().ListArrivals(s.Slot, stripe.ID{stripe.FirstLedgerByte}, room)
		if err != nil {
			return nil, err
		} else if len(entries) > 0 {
			all = append(all, protocol.FilesOfSlot{Slot: s.Slot, Files: entries})
		}
		if room -= len(entries); room == 0 {
			break
		}
	}
	return &protocol.FilesOfNode{Slots: all, Disk: n.boot.Disk(), More: room == 0}, nil
}
