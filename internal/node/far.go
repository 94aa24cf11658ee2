package node

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// knows gives an error for a volume whose holders the node cannot ask.
func (n *node) knows(v *volume.Volume) error {
	if v == nil {
		return errors.New("no volume is named")
	}
	if slices.ContainsFunc(v.Sites, func(s topology.SiteID) bool { return int(s) >= len(n.Cluster().Sites) }) {
		return errors.New("the volume has a site that is not in the cluster file")
	}
	return v.Check()
}

// farRoute is how a node reaches a volume's holders in other sites.
type farRoute struct {
	*node
	volume   volume.ID
	gateways []string
}

func (n *node) gathererFor(id volume.ID, gateways []string) *gather.Gatherer {
	r := farRoute{n, id, gateways}
	return &gather.Gatherer{Site: n.Self.Site, Cluster: n.Cluster, Near: n.near, Far: r.farSum, FarFolds: r.farFolds}
}

func (r farRoute) farSum(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
	if q.Relay != nil { // whichever it is, its pieces are the same
		return far(ctx, r, protocol.Sum, q.To, q)
	}
	return far(ctx, r, protocol.Sum, q.From, q)
}

func (r farRoute) farFolds(ctx context.Context, q *protocol.FoldRequest) (*protocol.Folds, error) {
	return far(ctx, r, protocol.Fold, q.Of.Sum.From, q)
}

// far asks another site through one of this site's gateways. A stripe always goes by the same one,
// which keeps recent pieces in case this node restarts or is replaced.
func far[Q, A any](ctx context.Context, r farRoute, call wire.Endpoint[Q, A], from topology.SiteID, q *Q) (*A, error) {
	var gateways []*topology.Process
	for _, name := range failover.From(r.gateways, int(r.volume)+int(from)) {
		if gateway := r.Cluster().Process(name); gateway != nil {
			gateways = append(gateways, gateway)
		}
	}
	return failover.InTurn(ctx, slices.Values(gateways), func(ctx context.Context, gateway *topology.Process) (*A, error) {
		return call.Call(ctx, r.client, wire.Bulk, gateway, q)
	})
}
