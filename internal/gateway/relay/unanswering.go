package relay

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A gateway takes long to be sure that it is cut off from its nodes, since a whole site may then count as out. A write needs less
// certainty to turn to other sites, and asks for what the gateway has seen so far.

// Unanswering says whether a gateway through which this one's writes enter a site gets nothing done at any of some nodes there.
// Each either gives no answer, or answers that its disk stands still.
func (r *Relay) Unanswering(ctx context.Context, site topology.SiteID, nodes []topology.NodeID) bool {
	if site == r.Site {
		return r.unanswering(ctx, nodes)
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

func (r *Relay) serveUnanswering(ctx context.Context, nodes *[]topology.NodeID) (*bool, error) {
	return new(r.unanswering(ctx, *nodes)), nil
}

// unanswering is more patient than the healer, so that nodes which are all slow, and which it calls well, are still waited for.
func (r *Relay) unanswering(ctx context.Context, nodes []topology.NodeID) bool {
	all, shortest := r.Cluster().Sites[r.Site].Nodes, reachLimit
	for _, n := range all {
		if slices.Contains(nodes, n.ID) {
			shortest = min(shortest, r.hail(ctx, n.ID))
		}
	}
	if shortest >= lateAfter { // the next write will ask about other nodes, and should not have to wait as long again
		for _, n := range all {
			r.hail(ctx, n.ID)
		}
	}
	return shortest >= 2*r.table.ProbeLimit(time.Now())
}

// stall is for how long a node's disk had finished nothing, and when the node said so.
type stall struct {
	lasted time.Duration
	at     time.Time
}

// hail says for how long a patient probe of a node has been waiting, or the node for its disk. If there is no probe, it sends one.
func (r *Relay) hail(ctx context.Context, node topology.NodeID) time.Duration {
	began, underWay := r.hailed.LoadOrStore(node, time.Now())
	if !underWay {
		go func() {
			defer r.hailed.Delete(node)
			ctx, cancel := pace.WithRunningLimit(context.WithoutCancel(ctx), reachLimit)
			defer cancel()
			if lasted, err := protocol.ProbeNode.CallNode(ctx, r.Client, wire.Control, node, new(wire.Empty)); err == nil {
				r.stalls.Store(node, stall{*lasted, time.Now()})
			}
		}()
	}
	waited := time.Since(began.(time.Time))
	if last, found := r.stalls.Load(node); found && time.Since(last.(stall).at) < probeEvery {
		return max(waited, last.(stall).lasted)
	}
	return waited
}
