package object

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// recountLimit is short, since a silent node shows nothing, and must not hold up every large write.
const recountLimit = 500 * time.Millisecond

// stillThere fails if a stripe that a write has stored before its last one is known to be lost. A client may take hours to send the rest.
func (a *Archive) stillThere(ctx context.Context, extents []stripe.Extent) error {
	if len(extents) < 2 {
		return nil
	}
	lost, err := a.Lost(ctx, extents[:len(extents)-1])
	if len(lost) > 0 {
		return errLost(lost[0])
	}
	return err
}

func errLost(id stripe.ID) error {
	return fmt.Errorf("%w: too many nodes have lost stripe %v since it was stored", stripe.ErrNoPlacement, id)
}

// Lost asks the holders of some extents, and gives the stripes that too many of them say they lack. It fails if another can be read
// only if nodes return that are dead or known to be down. A holder that is merely late counts as having its fragment.
func (a *Archive) Lost(ctx context.Context, extents []stripe.Extent) (lost []stripe.ID, unreadable error) {
	if a.Lacking == nil {
		return nil, nil
	}
	for some := range slices.Chunk(extents, protocol.MaxInspected) {
		limited, cancel := context.WithTimeout(ctx, recountLimit)
		lacking := a.Lacking(limited, some)
		cancel()
		c, nodes := a.Cluster(), a.Map.Snapshot().Nodes
		for _, e := range some {
			v, err := a.volumeOf(ctx, e)
			if err != nil {
				return nil, err
			}
			down, _ := a.Sites.Health().Trouble(v)
			down = down.Union(v.Where(func(id topology.NodeID) bool { return nodes[id].Dead || c.Node(id) == nil }))
			switch missing := lacking[e.Stripe]; {
			case v.Code().Decodable(missing.Union(down)):
			case v.Code().Decodable(missing):
				unreadable = errLost(e.Stripe)
			default:
				lost = append(lost, e.Stripe)
			}
		}
	}
	return lost, unreadable
}
