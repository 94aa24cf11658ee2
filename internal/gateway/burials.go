package gateway

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// serveWanted does not stand up for a stripe that too many nodes have lost since it was stored. One site cannot bring that
// about, and the write had better fail than be acknowledged.
func (g *Gateway) serveWanted(ctx context.Context, ids *[]stripe.ID) (*bool, error) {
	wanted := g.writes.Wanted(*ids, g.Map.Snapshot().Volumes)
	if len(wanted) == 0 || slices.ContainsFunc(wanted, func(r stripe.Ref) bool { return r.Volume == 0 }) {
		return new(len(wanted) > 0), nil
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.WantedLimit/3)
	defer cancel()
	var asked catalog.Stored
	for _, r := range wanted {
		asked.Extents = append(asked.Extents, stripe.Extent{Stripe: r.ID, Volume: r.Volume})
	}
	seen := g.patrol.Look(ctx, []catalog.Stored{asked}, protocol.InIndex, nil)
	return new(slices.ContainsFunc(wanted, func(r stripe.Ref) bool {
		v := seen.Volumes[r.Volume]
		return v == nil || v.Code().Decodable(seen.Lacking[r.ID].Union(g.knownDown(v)))
	})), nil
}
