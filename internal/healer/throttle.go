package healer

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/pace"
	"github.com/regrow-archive/regrow/internal/protocol"
	"github.com/regrow-archive/regrow/internal/schedule"
	"github.com/regrow-archive/regrow/internal/volume"
	"github.com/regrow-archive/regrow/internal/wire"
)

// The site's window counts batches.
var (
	firstWindow   = 12.0
	leastWindow   = 3.0
	windowPerNode = 2.0
	probeTarget   = 4 * time.Millisecond
)

const (
	probeEvery = 4 * time.Millisecond
	batchWork  = 40 * time.Millisecond // about how long a batch keeps machines busy
)

// probe feeds the window while any job runs.
func (h *leader) probe(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	outstanding := make(chan struct{}, 16)
	for ctx.Err() == nil {
		nodes := h.Cluster().Sites[h.site].Nodes
		node := nodes[rand.IntN(len(nodes))]
		h.mu.Lock()
		n, idle := h.nodes[node.ID], h.running == 0
		up := n != nil && n.state() == schedule.Up
		h.mu.Unlock()
		if idle {
			pace.Sleep(ctx, 10*probeEvery)
			continue
		}
		if up {
			outstanding <- struct{}{}
			wg.Go(func() {
				defer func() { <-outstanding }()
				ctx, cancel := context.WithTimeout(ctx, pollLimit)
				defer cancel()
				start := time.Now()
				if _, err := protocol.Ping.Call(ctx, h.client, wire.Control, node, new(wire.Empty)); err == nil {
					most := windowPerNode * float64(len(nodes))
					h.window.Probe(time.Since(start), probeTarget, min(leastWindow, most), most)
				}
			})
		}
		pace.Sleep(ctx, probeEvery)
	}
}

// weight is the share of its time for which a batch will keep anything busy. One that mostly waits,
// for another site or a slow node, takes little of the window. It needs the mutex.
func (h *leader) weight(v *volume.Volume, plan *code.Plan, wanted []protocol.Holder) float64 {
	var idle time.Duration
	lag := func(n *member) time.Duration {
		if n == nil || !n.slow {
			return 0
		}
		return n.latencies[0]
	}
	views, _ := h.views(time.Now())
	for _, source := range plan.Sources {
		site := v.Sites[source.Site]
		for _, helper := range source.Helpers {
			node := v.Nodes[helper.Position]
			wait := lag(h.nodes[node])
			if site != h.site {
				wait = time.Duration(h.roundTrips[site].Load())
				for _, slow := range views[site].Slow {
					if slow == node {
						wait += 3 * slowPoll
					}
				}
			}
			idle = max(idle, wait)
		}
	}
	for _, w := range wanted {
		idle += lag(h.nodes[w.Node])
	}
	return float64(batchWork) / float64(batchWork+idle)
}
