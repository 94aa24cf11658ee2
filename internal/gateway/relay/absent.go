package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A node that answers seconds late fails every poll and probe, and counts as absent. A read with no margin left needs it all the same.
// To wait that long for any absent node would hold the memory of each read that cannot succeed. So one patient probe of each absent
// node finds out which of them answer in the end, and only those are waited for.

// patientProbe is how long such a probe may take, and how often one is sent. No client's call lasts longer: see lostAfter.
const patientProbe = lostAfter * health.LeastProbeLimit

// absence lasts from when a node is found absent until it is back. What was timed in one says nothing of the next, since a node that
// has stood still answers its probe when it goes on.
type absence struct {
	delay atomic.Int64 // of the last patient probe, or zero if that failed
	end   context.CancelFunc
}

// timeAbsent keeps patient probes going to just the nodes that are absent.
func (r *Relay) timeAbsent(ctx context.Context, wg *sync.WaitGroup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	down := r.views[r.Site].Down()
	for node, a := range r.absences {
		if !slices.Contains(down, node) {
			a.end()
			delete(r.absences, node)
		}
	}
	for _, node := range down {
		if r.absences[node] == nil {
			ctx, end := context.WithCancel(ctx)
			a := &absence{end: end}
			r.absences[node] = a
			wg.Go(func() { r.probePatiently(ctx, node, a) })
		}
	}
}

func (r *Relay) probePatiently(ctx context.Context, node topology.NodeID, a *absence) {
	for ctx.Err() == nil {
		limited, cancel := context.WithTimeout(ctx, patientProbe)
		began := time.Now()
		stalled, err := protocol.ProbeNode.CallNode(limited, r.Client, wire.Control, node, new(wire.Empty))
		cancel()
		took := time.Since(began)
		if err == nil && *stalled < took { // a node whose disk hangs is of no use, however soon it says so
			a.delay.Store(int64(took))
		} else {
			a.delay.Store(0)
		}
		pace.Sleep(ctx, patientProbe-took)
	}
}

// lastResortWait is what a call to an absent node may need beyond the usual: one round trip to connect, and one for the answer.
func (r *Relay) lastResortWait(node topology.NodeID) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.absences[node]; a != nil {
		return 2 * time.Duration(a.delay.Load())
	}
	return 0
}
