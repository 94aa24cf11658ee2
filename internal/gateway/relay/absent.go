package relay

import (
	"context"
	"sync"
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

// timeAbsent sends the patient probes that are due.
func (r *Relay) timeAbsent(ctx context.Context, wg *sync.WaitGroup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range r.views[r.Site].Down() {
		if _, timing := r.absentDelays[node]; !timing {
			r.absentDelays[node] = 0
			wg.Go(func() { r.timeWhileAbsent(ctx, node) })
		}
	}
}

func (r *Relay) timeWhileAbsent(ctx context.Context, node topology.NodeID) {
	for absent := true; absent && ctx.Err() == nil; {
		limited, cancel := context.WithTimeout(ctx, patientProbe)
		began := time.Now()
		stalled, err := protocol.ProbeNode.CallNode(limited, r.Client, wire.Control, node, new(wire.Empty))
		cancel()
		took := time.Since(began)
		r.mu.Lock()
		r.absentDelays[node] = 0
		if err == nil && *stalled < took { // a node whose disk hangs is of no use, however soon it says so
			r.absentDelays[node] = took
		}
		r.mu.Unlock()
		pace.Sleep(ctx, patientProbe-took)
		absent = r.view().Nodes[node].Absent
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.absentDelays, node)
}

// lastResortWait is what a call to an absent node may need beyond the usual: one round trip to connect, and one for the answer.
func (r *Relay) lastResortWait(node topology.NodeID) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.views[r.Site].Nodes[node].Absent {
		return 0
	}
	return 2 * r.absentDelays[node]
}
