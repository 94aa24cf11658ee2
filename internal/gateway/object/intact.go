package object

import (
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// recountLimit is short, since a silent node shows nothing, and must not hold up every large write.
const recountLimit = 500 * time.Millisecond

// stillThere fails if a stripe that a write has stored before its last one is known to be lost. A client may take hours to send the rest.
func (a *Archive) stillThere(ctx context.Context, extents []stripe.Extent) error {
	if len(extents) < 2 || a.Lacking == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recountLimit)
	defer cancel()
	earlier := extents[:len(extents)-1]
	lacking := a.Lacking(ctx, earlier)
	for _, e := range earlier {
		v, err := a.volumeOf(ctx, e)
		if err != nil {
			return err
		}
		nodes := a.Map.Snapshot().Nodes
		dead := v.Where(func(id topology.NodeID) bool { return nodes[id].Dead })
		if !v.Code().Decodable(lacking[e.Stripe].Union(dead)) {
			return fmt.Errorf("%w: too many nodes have lost stripe %v since it was stored", stripe.ErrNoPlacement, e.Stripe)
		}
	}
	return nil
}
