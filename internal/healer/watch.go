package healer

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	pollEvery  = 500 * time.Millisecond
	pollLimit  = 2500 * time.Millisecond
	hangLimit  = 8 * time.Second  // for a gateway to come back to the paid bytes that it holds
	drainLimit = 30 * time.Second // for it to finish those batches, once it is back
	startGrace = 10 * time.Second // for a node that has not answered this leader yet

	slowPoll  = 150 * time.Millisecond
	slowRatio = 5 // times the site's median

	// A node that has died this often within flapWindow times DeadAfter is not trusted with slots.
	flaps      = 3
	flapWindow = 24
)

// watched is what a node and a gateway have in common.
type watched struct {
	*topology.Process
	poke     chan struct{}
	stop     context.CancelFunc
	askedAt  time.Time // when the last poll that was answered began
	failures int       // in a row
	meter    protocol.Meter
	receipt  protocol.Receipt
	waited   time.Duration // by repair, for its disk or links
	busy     float32       // the share of recent time for which that grew
}

// member is one of the site's nodes.
type member struct {
	watched
	last        protocol.NodeState
	slots       map[volume.Slot]protocol.SlotUsage
	latencies   [2]time.Duration
	diskLag     time.Duration // at its last batch
	lagUntil    time.Time     // after which that is old news
	silentSince time.Time
	slow, dead  bool
	deaths      []time.Time
	mended      protocol.Damage
}

// gateway is one of the site's gateways.
type gateway struct {
	watched
	hangs time.Time // since when, until its batches are given up
	last  protocol.GatewayState
	told  protocol.GatewayPoll
}

func (n *member) state() schedule.State {
	switch {
	case n.dead:
		return schedule.Dead
	case n.failures > 0 || n.askedAt.IsZero():
		return schedule.Silent
	case n.slow:
		return schedule.Slow
	}
	return schedule.Up
}

func (n *member) flapping() bool { return len(n.deaths) >= flaps }

func (n *member) leaving(m *clustermap.Snapshot) bool {
	return m.Draining[n.ID] || n.flapping() || n.last.Broken != ""
}

func (g *gateway) answers(now time.Time) bool {
	return g.failures == 0 && now.Sub(g.askedAt) < 2*pollLimit
}

// enrol starts and stops polling as the cluster file changes.
func (h *leader) enrol(ctx context.Context) {
	c := h.Cluster()
	for _, p := range c.Sites[h.site].Nodes {
		if h.nodes[p.ID] == nil {
			n := &member{dead: h.Map.Snapshot().Nodes[p.ID].Dead, mended: make(protocol.Damage)}
			h.nodes[p.ID], h.grownAt = n, time.Now()
			h.watch(ctx, &n.watched, p, func(ctx context.Context) { h.pollNode(ctx, n) })
		}
	}
	for _, p := range c.Sites[h.site].Gateways {
		if h.gateways[p.Name] == nil {
			g := new(gateway)
			h.gateways[p.Name] = g
			h.watch(ctx, &g.watched, p, func(ctx context.Context) { h.pollGateway(ctx, g) })
		}
	}
	removed := func(w *watched) bool {
		if c.Process(w.Name) != nil {
			return false
		}
		w.stop()
		return true
	}
	maps.DeleteFunc(h.nodes, func(_ topology.NodeID, n *member) bool { return removed(&n.watched) })
	maps.DeleteFunc(h.gateways, func(_ string, g *gateway) bool { return removed(&g.watched) })
}

func (h *leader) watch(ctx context.Context, w *watched, p *topology.Process, poll func(context.Context)) {
	w.Process, w.poke = p, make(chan struct{}, 1)
	ctx, w.stop = context.WithCancel(ctx)
	h.tasks.Go(func() {
		for ctx.Err() == nil {
			poll(ctx)
			select {
			case <-w.poke:
			case <-time.After(pollEvery*3/4 + rand.N(pollEvery/2)):
			case <-ctx.Done():
			}
		}
	})
}

// answered takes in what every poll brings.
func (h *leader) answered(w *watched, asked time.Time, m protocol.Meter, waited time.Duration) {
	since := m.Recorded
	if m.Boot == w.meter.Boot {
		since = w.meter.Totals
		if elapsed := asked.Sub(w.askedAt); elapsed > 0 {
			weight := float32(min(1, elapsed.Seconds()))
			w.busy += weight * (min(1, float32(waited-w.waited)/float32(elapsed)) - w.busy)
		}
	}
	h.totals = h.totals.Plus(m.Totals.Minus(since))
	w.askedAt, w.failures, w.meter, w.waited = asked, 0, m, waited
}

func (h *leader) receiptFor(w *watched) protocol.Receipt {
	r := protocol.Receipt{Saved: h.Map.Snapshot().Totals[h.site].Mark()}
	if w.meter.Totals != w.meter.Recorded {
		r.Boot, r.Offer = w.receipt.Boot, w.receipt.Offer
	}
	return r
}

func (h *leader) pollNode(ctx context.Context, n *member) {
	asked, strays := time.Now(), h.reclaim.Strays(n.ID)
	h.mu.Lock()
	q, boot := &protocol.NodePoll{Receipt: h.receiptFor(&n.watched), Mended: maps.Clone(n.mended), Strays: strays}, n.meter.Boot
	h.mu.Unlock()

	limited, cancel := pace.WithRunningLimit(ctx, pollLimit)
	defer cancel()
	state, err := protocol.PollNode.Call(limited, h.client, wire.Control, n.Process, q)
	took := time.Since(asked)
	restarted := err == nil && state.Boot != boot && state.Boot != h.Map.Snapshot().Nodes[n.ID].Boot
	if restarted {
		// The doubts must cover every volume that the node's last run may have been written to in.
		_, err = h.Map.Sync(ctx)
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	before := n.state()
	defer func() {
		if n.state() != before || n.failures == 1 {
			signal(h.wake)
		}
	}()
	if err != nil {
		if n.failures++; n.failures == 1 && ctx.Err() == nil {
			n.silentSince = time.Now()
			h.Log.Warn("a node does not answer", "node", n.Name, "error", err)
		}
		return
	}
	if n.dead {
		h.Log.Info("a dead node is back", "node", n.Name)
	}
	h.answered(&n.watched, asked, state.Meter, state.DiskTime.Clients+state.DiskTime.Repair)
	n.last, n.dead, n.latencies = *state, false, [2]time.Duration{took, n.latencies[0]}
	n.slots = make(map[volume.Slot]protocol.SlotUsage, len(state.Slots))
	for _, s := range state.Slots {
		n.slots[s.Slot] = s
	}
	h.raiseDoubts(n, restarted)
}

func (h *leader) raiseDoubts(n *member, restarted bool) {
	volumes := h.Map.Snapshot().Volumes
	if restarted {
		clear(n.mended)
		for _, v := range volumes {
			// A seal on its way may make the node a target, and the job that follows lists it anyway.
			if h.involves(v, n.ID) {
				h.doubt(v.ID, n.ID, 0)
			}
		}
	}
	maps.DeleteFunc(n.mended, func(id volume.ID, find uint64) bool { return n.last.Damage[id] != find })
	for id, find := range n.last.Damage {
		switch v := volumes[id]; {
		case v == nil || n.mended[id] == find:
		case !h.involves(v, n.ID):
			n.mended[id] = find
		case h.workOn(id).doubts[n.ID].damage != find:
			h.Log.Warn("a node has lost fragments", "node", n.Name, "volume", id)
			h.doubt(id, n.ID, find)
		}
	}
}

func (h *leader) involves(v *volume.Volume, node topology.NodeID) bool {
	return slices.Contains(v.Nodes, node) || slices.Contains(v.Destined(h.site), node)
}

// isFirst says that no gateway before g in the cluster file answers.
func (h *leader) isFirst(g *gateway) bool {
	for _, p := range h.Cluster().Sites[h.site].Gateways {
		if other := h.gateways[p.Name]; other == g || other != nil && other.failures == 0 {
			return other == g
		}
	}
	return false
}

func (h *leader) pollGateway(ctx context.Context, g *gateway) {
	asked := time.Now()
	h.mu.Lock()
	g.told = protocol.GatewayPoll{Receipt: h.receiptFor(&g.watched), View: h.view(), Gateways: len(h.gateways)}
	for _, other := range h.gateways {
		if other != g && other.failures > 0 {
			g.told.Gateways--
		}
	}
	g.told.First = h.isFirst(g)
	q := g.told
	h.mu.Unlock()

	limited, cancel := pace.WithRunningLimit(ctx, pollLimit)
	defer cancel()
	state, err := protocol.PollGateway.Call(limited, h.client, wire.Control, g.Process, &q)

	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil {
		h.answered(&g.watched, asked, state.Meter, state.LinkWait)
		if !slices.EqualFunc(state.Sent, g.last.Sent, func(a, b protocol.Traffic) bool { return a.Foreground == b.Foreground }) {
			h.servedAt = asked
		}
		if !g.hangs.IsZero() {
			h.recheck(asked)
		}
		g.last, g.hangs = *state, time.Time{}
		return
	}
	if g.failures++; g.failures == 1 && ctx.Err() == nil {
		h.Log.Warn("a gateway does not answer", "gateway", g.Name, "error", err)
		if limited.Err() != nil {
			g.hangs = asked
		}
	}
	// One that hangs, instead of refusing, takes its share of the batches with it. Any job may
	// have some there, since a node that loses a helper changes its plan by itself.
	if !g.hangs.IsZero() && time.Since(g.hangs) >= hangLimit {
		g.hangs = time.Time{}
		for _, w := range h.work {
			if w.job != nil {
				w.job.abort()
			}
		}
	}
}

// recheck stops the jobs whose batches are still not done well after a gateway came back. It may have
// lost their calls without a word, as a machine does that restarts.
func (h *leader) recheck(back time.Time) {
	time.AfterFunc(drainLimit, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for t, admitted := range h.throttle.running {
			if admitted.Before(back) {
				t.job.abort()
			}
		}
	})
}

// judge decides which nodes are slow and which are dead, and tells the gateways of any change.
func (h *leader) judge(now time.Time) {
	deadAfter := h.Cluster().Timing.DeadAfter
	silence := func(n *member) time.Duration {
		switch {
		case n.failures < 2: // one could be this healer's own pause
			return 0
		case n.askedAt.IsZero():
			return now.Sub(n.silentSince) - startGrace
		}
		return now.Sub(n.silentSince)
	}
	var latencies []time.Duration
	dying, busy := false, float32(0)
	for _, n := range h.nodes {
		latencies = append(latencies, n.latencies[0])
		busy = max(busy, n.busy)
		dying = dying || !n.dead && silence(n) >= deadAfter
	}
	h.disksBusy = busy >= protocol.Busy
	slices.Sort(latencies)
	for _, n := range h.nodes {
		n.slow = min(n.latencies[0], n.latencies[1]) > max(slowPoll, slowRatio*latencies[len(latencies)/2])
		n.deaths = slices.DeleteFunc(n.deaths, func(at time.Time) bool { return now.Sub(at) > flapWindow*deadAfter })
		// Nodes that failed together are declared dead together, so that they are rebuilt together.
		if dying && !n.dead && silence(n) >= deadAfter*3/4 {
			n.dead, n.deaths, h.lastDeath = true, append(n.deaths, now), now
			h.Log.Warn("a node is dead", "node", n.Name, "flapping", n.flapping())
		}
	}
	view := h.view()
	for _, g := range h.gateways {
		if !g.told.View.Equal(view) {
			signal(g.poke)
		}
	}
}

// recordStandings tells the other sites of deaths, and the next leader of nodes that have caught up.
func (h *leader) recordStandings(ctx context.Context) error {
	recorded, changes := h.Map.Snapshot().Nodes, make(map[topology.NodeID]clustermap.Standing)
	h.mu.Lock()
	doubted := h.doubted()
	for id, n := range h.nodes {
		standing := recorded[id]
		if standing.Dead = n.dead; !doubted[id] && !n.askedAt.IsZero() {
			standing.Boot = n.meter.Boot
		}
		if standing != recorded[id] {
			changes[id] = standing
		}
	}
	h.mu.Unlock()
	return h.term.SetStandings(ctx, changes)
}

func (h *leader) doubted() map[topology.NodeID]bool {
	nodes := make(map[topology.NodeID]bool)
	for _, w := range h.work {
		for id := range w.doubts {
			nodes[id] = true
		}
	}
	return nodes
}
