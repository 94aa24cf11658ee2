package healer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	pollEvery  = 500 * time.Millisecond
	trialEvery = time.Second
	trialLimit = time.Minute
)

// polled is one of the site's nodes or gateways, with what its polls bring besides news for the core.
type polled struct {
	*topology.Process
	poke chan struct{}
	stop context.CancelFunc

	askedAt  time.Time     // when the last poll that was answered began
	took     time.Duration // that poll
	failed   bool          // the last poll of all
	meter    protocol.Meter
	receipt  protocol.Receipt
	allowed  report.Allowance // a node's
	disk     report.DiskUse   // a node's, lately
	linkWait float32          // the share of recent time for which a gateway's links have delayed repair

	node    protocol.NodeState
	gateway protocol.GatewayState
	told    protocol.GatewayPoll
}

// enrol starts and stops polling as the cluster file changes. It needs the mutex.
func (h *leader) enrol(ctx context.Context) {
	site := h.cluster.Sites[h.site]
	for _, p := range slices.Concat(site.Nodes, site.Gateways) {
		if h.polled[p.Name] == nil {
			w := &polled{Process: p, poke: make(chan struct{}, 1)}
			ctx, stop := context.WithCancel(ctx)
			h.polled[p.Name], w.stop = w, stop
			h.tasks.Go(func() { h.watch(ctx, w) })
			if p.Role == topology.Gateway {
				h.tasks.Go(func() { pace.Every(ctx, trialEvery, func() { h.tryGateway(ctx, p) }) })
			}
		}
	}
	maps.DeleteFunc(h.polled, func(name string, w *polled) bool {
		removed := h.cluster.Process(name) == nil
		if removed {
			w.stop()
		}
		return removed
	})
}

func (h *leader) watch(ctx context.Context, w *polled) {
	jitter := h.Seed.For("poll", w.Name).Rand()
	for ctx.Err() == nil {
		if w.Role == topology.Node {
			h.pollNode(ctx, w)
		} else {
			h.pollGateway(ctx, w)
		}
		select {
		case <-w.poke:
		case <-time.After(pollEvery*3/4 + random.Duration(jitter, pollEvery/2)):
		case <-ctx.Done():
		}
	}
}

func (h *leader) patience() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.Patience()
}

func (h *leader) pollNode(ctx context.Context, w *polled) {
	asked, strays := time.Now(), h.reclaim.Strays(w.ID)
	h.lock()
	q, boot := &protocol.NodePoll{Receipt: h.receiptFor(w), Mended: h.core.Mended(w.ID), Strays: strays, Evict: h.spares.evict[w.ID]}, w.meter.Boot
	h.mu.Unlock()

	limited, cancel := pace.WithPatience(ctx, h.patience)
	defer cancel()
	state, err := protocol.PollNode.Call(limited, h.client, wire.Control, w.Process, q)
	e := core.NodePolled{Node: w.ID, Observation: health.Observation{Took: time.Since(asked)}}
	if err == nil && state.Boot != boot && state.Boot != h.Map.Snapshot().Nodes[w.ID].Boot {
		_, err = h.Map.Sync(ctx) // as core.NodePolled demands
	}
	if ctx.Err() != nil {
		return
	}
	h.lock()
	defer h.mu.Unlock()
	if h.noteOutcome(w, err) {
		state.Tame(w.Capacity)
		was, is := w.node.DiskTime, state.DiskTime
		elapsed := h.noteAnswer(w, asked, e.Took, state.Meter)
		w.disk = w.disk.After(elapsed, is.Clients-was.Clients, is.Repair-was.Repair, is.Upkeep-was.Upkeep)
		if elapsed > 0 {
			h.swept += state.Swept - w.node.Swept
		}
		w.node = *state
		e.Answered, e.Stalled, e.Failed, e.Recovering = true, state.Stalled, state.Failed, state.Recovering
		e.Boot, e.Room, e.Disk, e.Damage = state.Boot, state.Room, state.Disk, state.Damage
		e.Used, e.Rebuilding, e.Kept, e.KeptBytes = state.Used, state.Rebuilding, state.Kept, state.KeptBytes
		e.Seeks, e.Access, e.Took = state.Seeks, state.DiskLatency, e.Took+state.DiskLatency // a client waits for both
		e.LatestAccess, e.LateNodes = state.LatestAccess, state.LateNodes
		e.Rate, e.Clients, e.Owed, e.Swept = state.StreamRate, float64(w.disk.Clients), state.Owed, state.Swept
		e.Slots, e.Spares = usages(state.Slots), usages(state.Spares)
	}
	h.step(e)
}

func usages(slots []protocol.SlotUsage) []core.Usage {
	all := make([]core.Usage, len(slots))
	for i, s := range slots {
		all[i] = core.Usage{Slot: s.Slot, Stripes: s.Stripes, Bytes: s.Bytes}
	}
	return all
}

func (h *leader) pollGateway(ctx context.Context, w *polled) {
	asked := time.Now()
	h.lock()
	// It shares the links with the others that answer.
	answering := h.core.Gateways()
	sharers := slices.DeleteFunc(slices.Clone(h.cluster.Sites[h.site].Gateways), func(g *topology.Process) bool {
		return g.Name != w.Name && !slices.Contains(answering, g.Name)
	})
	w.told = protocol.GatewayPoll{Receipt: h.receiptFor(w), View: h.core.View(), Gateways: len(sharers)}
	q := w.told
	h.mu.Unlock()

	limited, cancel := pace.WithPatience(ctx, h.patience)
	defer cancel()
	state, err := protocol.PollGateway.Call(limited, h.client, wire.Control, w.Process, &q)
	if ctx.Err() != nil {
		return
	}
	e := core.GatewayPolled{Gateway: w.Name, Observation: health.Observation{Took: time.Since(asked)}, TimedOut: limited.Err() != nil}
	h.lock()
	defer h.mu.Unlock()
	if h.noteOutcome(w, err) {
		if elapsed := h.noteAnswer(w, asked, e.Took, state.Meter); elapsed > 0 {
			share := min(1, float32(state.LinkWait-w.gateway.LinkWait)/float32(elapsed))
			w.linkWait += float32(min(1, elapsed.Seconds())) * (share - w.linkWait)
		}
		w.gateway, e.Answered, e.Views, e.LateNodes = *state, true, state.Views, state.LateNodes
	}
	h.step(e)
}

// tryGateway times a gateway with a call of some size, if the core wants that.
func (h *leader) tryGateway(ctx context.Context, gateway *topology.Process) {
	h.lock()
	wanted := h.core.WantsTrials()
	if wanted {
		h.step(core.TrialBegun{Gateway: gateway.Name})
	}
	h.mu.Unlock()
	if !wanted {
		return
	}
	limited, cancel := context.WithTimeout(ctx, trialLimit)
	defer cancel()
	answer, err := protocol.Trial.Call(limited, h.client, wire.Bulk, gateway, protocol.NewBallast(protocol.MostBallast))
	if err == nil {
		answer.Release()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.step(core.TrialEnded{Gateway: gateway.Name, Refused: err != nil && limited.Err() == nil})
}

// noteOutcome says whether a poll was answered.
func (h *leader) noteOutcome(w *polled, err error) bool {
	if err != nil && !w.failed {
		h.Log.Info("a poll failed", "peer", w.Name, "error", err)
	}
	w.failed = err != nil
	return err == nil
}

// noteAnswer adds a process's share to the site's totals. It gives the time since the last answer, or zero if
// that was from another run of the process.
func (h *leader) noteAnswer(w *polled, asked time.Time, took time.Duration, m protocol.Meter) (elapsed time.Duration) {
	since := m.Recorded
	if m.Boot == w.meter.Boot {
		since, elapsed = w.meter.Totals, asked.Sub(w.askedAt)
	}
	claim := m.Totals.Minus(since)
	if w.Role == topology.Node {
		claim = w.allowed.Admit(claim, time.Since(h.began), h.cluster.HighestPrice())
	}
	h.totals = h.totals.Plus(claim)
	w.askedAt, w.took, w.meter = asked, took, m
	return elapsed
}

// noteOrder lets a batch's worker add it to the totals. It needs the mutex.
func (h *leader) noteOrder(q core.Rebuild) {
	if w := h.polled[h.cluster.NodeName(q.Worker)]; w != nil {
		for _, s := range q.Stripes {
			w.allowed.Order(int64(s.Length) * int64(len(q.Wanted)))
		}
	}
}

func (h *leader) receiptFor(w *polled) protocol.Receipt {
	r := protocol.Receipt{Saved: h.snapshot.Totals[h.site].Mark()}
	if w.meter.Totals != w.meter.Recorded {
		r.Boot, r.Offer = w.receipt.Boot, w.receipt.Offer
	}
	return r
}

// announce has the gateways polled at once if the site's view has changed. It needs the mutex.
func (h *leader) announce() {
	view := h.core.View()
	for _, g := range h.cluster.Sites[h.site].Gateways {
		if w := h.polled[g.Name]; w != nil && !w.told.View.Equal(view) {
			signal(w.poke)
		}
	}
}
