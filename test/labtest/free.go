package labtest

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Free erases one fragment, through a client that has the certificate of a healer of the node's site.
func Free(ctx context.Context, healer *wire.Client, node topology.NodeID, slot volume.Slot, id stripe.ID) error {
	state, err := protocol.PollNode.CallNode(ctx, healer, wire.Bulk, node, new(protocol.NodePoll))
	if err != nil {
		return err
	}
	freed, err := protocol.Free.CallNode(ctx, healer, wire.Bulk, node, &protocol.FreeRequest{Slot: slot, Stripes: []stripe.ID{id}, Permit: state.Permit})
	if err == nil && freed.Outdated {
		return errors.New("the node has changed its permit")
	}
	return err
}
