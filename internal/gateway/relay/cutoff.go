package relay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A gateway may answer everybody and yet not reach the nodes that its healer does, as behind a wrong firewall or with no file
// descriptor left. It is then no way into its site, and stops answering probes. The others do without it, and if need be without the site.

const (
	leastUnreached = 3                // fewer are the nodes' own trouble
	reachLimit     = 10 * time.Second // a node that answers within this is only slow
)

const cutOffText = "calls to its site's nodes, which the healer reaches. Look at its firewall and its limit of open files"

var errCutOff = errors.New("this gateway fails most " + cutOffText)

// checkReach asks the nodes that the healer calls well, for as long as several of them fail this gateway's calls. The table's
// probes would not do: they are less patient than the healer's polls, and a node that is merely slow fails them.
func (r *Relay) checkReach(ctx context.Context) {
	r.mu.Lock()
	began, well, doubted := time.Now(), r.well(), !r.doubtedSince.IsZero()
	failing := slices.DeleteFunc(slices.Clone(well), func(n *topology.Process) bool {
		return began.Sub(r.refusals[n.ID]) > viewLife && !r.table.Gone(began, n.Name, time.Time{}, 0)
	})
	r.mu.Unlock()
	var silent map[topology.NodeID]bool
	if doubted || len(failing) >= leastUnreached {
		for _, n := range failing {
			r.probeNode(ctx, n.ID) // so that the table learns when they are well again
		}
		silent = r.silentAmong(ctx, well)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	var gone []topology.NodeID
	well = r.well()
	for _, n := range well {
		if silent[n.ID] && time.Since(r.wrote[n.ID]) > reachLimit {
			gone = append(gone, n.ID)
		}
	}
	switch {
	case len(gone) < leastUnreached || 2*len(gone) <= len(well):
		r.doubtedSince, r.unreached = time.Time{}, nil
	case !doubted:
		r.doubtedSince = time.Now()
	case time.Since(r.doubtedSince) >= health.Grace: // by when the healer would know, if the fault were the nodes'
		if r.unreached == nil {
			r.Log.Error(errCutOff.Error(), "nodes", len(gone))
		}
		r.unreached = gone
	}
}

// well gives the nodes of which a healer has nothing bad to say. It needs the mutex.
func (r *Relay) well() []*topology.Process {
	told := r.told.View
	return slices.DeleteFunc(slices.Clone(r.Cluster().Sites[r.Site].Nodes), func(n *topology.Process) bool {
		state := told.Nodes[n.ID]
		ailing := state.Absent || state.Slow || !state.TakesObjects()
		return !r.led() || ailing
	})
}

// silentAmong gives the nodes that give no answer at all.
func (r *Relay) silentAmong(ctx context.Context, nodes []*topology.Process) map[topology.NodeID]bool {
	ctx, cancel := pace.WithRunningLimit(ctx, reachLimit)
	defer cancel()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { _, errs[i] = protocol.ProbeNode.CallNode(ctx, r.Client, wire.Control, n.ID, new(wire.Empty)) })
	}
	wg.Wait()
	silent := make(map[topology.NodeID]bool)
	for i, n := range nodes {
		silent[n.ID] = errs[i] != nil && !wire.Refused(errs[i])
	}
	return silent
}

// noteWritten takes in that a node has answered a write.
func (r *Relay) noteWritten(node topology.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wrote[node] = time.Now()
}

func (r *Relay) serveProbe(context.Context, *wire.Empty) (*placement.View, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unreached != nil {
		return nil, errCutOff
	}
	view := r.views[r.Site]
	view.Stop = r.Stops.Longest(time.Now())
	return &view, nil
}
