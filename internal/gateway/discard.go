package gateway

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const discardLimit = 3 * time.Second

// discard tells the healers of a volume's sites of an attempt that failed. If they miss that, its release frees it later.
func (g *Gateway) discard(v *volume.Volume, id stripe.ID) {
	for _, site := range v.Sites {
		for _, healer := range g.Cluster().Sites[site].Healers {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), discardLimit)
				defer cancel()
				protocol.Discard.Call(ctx, g.client, wire.Control, healer, &stripe.Ref{ID: id, Volume: v.ID})
			}()
		}
	}
}
