package relay

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A gateway takes long to be sure that it is cut off from its nodes, since a whole site may then count as out. A write needs less
// certainty to turn to other sites, and asks for what the gateway has seen so far.

// Unanswering says whether a gateway through which this one's writes enter a site gets no answer from any of some nodes there.
func (r *Relay) Unanswering(ctx context.Context, site topology.SiteID, nodes []topology.NodeID) bool {
	if site == r.Site {
		return r.unanswering(nodes)
	}
	ctx, cancel := context.WithTimeout(ctx, r.table.ProbeLimit(time.Now()))
	defer cancel()
	return slices.ContainsFunc(r.Cluster().Sites[site].Gateways, func(g *topology.Process) bool {
		if !r.Answers(g.Name) {
			return false
		}
		yes, err := protocol.Unanswering.Call(ctx, r.Client, wire.Control, g, &nodes)
		return err == nil && *yes
	})
}

func (r *Relay) serveUnanswering(_ context.Context, nodes *[]topology.NodeID) (*bool, error) {
	return new(r.unanswering(*nodes)), nil
}

// unanswering goes by the probes that waiting writes send. A node that is only slow fails those too, but answers something else.
func (r *Relay) unanswering(nodes []topology.NodeID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	return !slices.ContainsFunc(nodes, func(n topology.NodeID) bool {
		waiting := r.table.Waiting(now, r.Cluster().NodeName(n))
		return waiting < r.table.ProbeLimit(now) || now.Sub(r.answered[n]) < min(waiting, reachLimit)
	})
}
