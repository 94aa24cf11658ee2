package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A gateway may answer everybody and yet not reach the nodes that its healer does, as behind a wrong firewall or with no file
// descriptor left. It is then no way into its site, and stops answering probes. The others do without it, and if need be without the site.

const leastUnreached = 3 // fewer are the nodes' own trouble

const cutOffText = "calls to its site's nodes, which the healer reaches. Look at its firewall and its limit of open files"

var errCutOff = errors.New("this gateway fails most " + cutOffText)

// checkReach probes the nodes that the healer calls well, for as long as several of them fail this gateway's calls.
func (r *Relay) checkReach(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, told := time.Now(), r.told.View
	well := slices.DeleteFunc(slices.Clone(r.Cluster().Sites[r.Site].Nodes), func(n *topology.Process) bool {
		return !r.led() || slices.Contains(told.Down, n.ID) || slices.Contains(told.Slow, n.ID) || slices.Contains(told.Full, n.ID)
	})
	failing := slices.DeleteFunc(slices.Clone(well), func(n *topology.Process) bool {
		return now.Sub(r.refusals[n.ID]) > viewLife && !r.table.Gone(now, n.Name, time.Time{}, 0)
	})
	was := r.unreached != nil
	r.unreached = nil
	if len(failing) < leastUnreached {
		r.doubtedSince = time.Time{}
		return
	} else if r.doubtedSince.IsZero() {
		r.doubtedSince = now
	}
	var gone []topology.NodeID
	for _, n := range well {
		r.probeNode(ctx, n.ID)
		if r.table.Gone(now, n.Name, r.doubtedSince, health.Grace) { // by when the healer would know, if the fault were the node's
			gone = append(gone, n.ID)
		}
	}
	if len(gone) >= leastUnreached && 2*len(gone) > len(well) {
		r.unreached = gone
	}
	if r.unreached != nil && !was {
		r.Log.Error(errCutOff.Error(), "nodes", len(gone))
	}
}

func (r *Relay) serveProbe(context.Context, *wire.Empty) (*placement.View, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unreached != nil {
		return nil, errCutOff
	}
	return new(r.views[r.Site]), nil
}
