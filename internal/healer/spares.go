package healer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/healer/spares"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	spareRound     = 30 * time.Second // after which no batch begins until there is a new plan
	spareCallLimit = 5 * time.Second  // of a drop or a free
	longestDelay   = 10 * time.Minute // for which a new stripe waits for its spares in a site that keeps up
)

// spareKeeper is the leader's part in keeping spare parities. Package spares makes the decisions.
type spareKeeper struct {
	planning sync.Mutex // is held for no call
	planner  spares.Planner

	// These are guarded by the leader's mutex.
	evict    map[topology.NodeID][]volume.Slot
	endRound context.CancelFunc
	changed  time.Time // when the last round ended that did anything
}

// spareSite is nil if the site has no spares and wants none. It needs the mutex.
func (h *leader) spareSite() *spares.Site {
	s, held := &spares.Site{ID: h.site, Want: h.cluster.Spares, Elsewhere: make(map[volume.ID]bool)}, false
	polls := make(map[topology.NodeID][]protocol.SlotUsage)
	for _, p := range h.cluster.Sites[h.site].Nodes {
		w, state := h.polled[p.Name], h.core.Node(p.ID)
		if w == nil || state.Dead {
			continue
		}
		n := spares.Node{
			ID: p.ID, Place: placement.PlaceOf(p), Room: w.node.SpareRoom,
			Absent: state.Absent, Leaving: state.Draining || state.ReadOnly, Shunned: state.Shunned() || state.Maintenance,
		}
		for _, u := range w.node.Spares {
			if u.Slot.IsSpare() {
				n.Spares, held = append(n.Spares, spareUsage(u)), true
			}
		}
		s.Nodes, polls[p.ID] = append(s.Nodes, n), w.node.Slots
	}
	if s.Want == 0 && !held {
		return nil
	}
	queued := make(map[volume.ID]int)
	for i, j := range h.core.Queue() {
		queued[volume.ID(j.Volume)] = i + 1
	}
	for _, id := range slices.Sorted(maps.Keys(h.snapshot.Volumes)) {
		v := h.snapshot.Volumes[id]
		if v.Index(h.site) < 0 {
			s.Elsewhere[id] = true
			continue
		}
		missing := h.core.Missing(v)
		var sound []spares.Usage
		for p := range v.Positions(h.site).Minus(missing).All() {
			slots := polls[v.Nodes[p]]
			var u spares.Usage
			if i, found := slices.BinarySearchFunc(slots, v.Slot(p), func(u protocol.SlotUsage, s volume.Slot) int { return u.Slot.Compare(s) }); found {
				u = spareUsage(slots[i])
			}
			sound = append(sound, u)
		}
		sv := spares.Volume{Volume: v, Missing: missing.Len(), Queued: queued[id]}
		if len(sound) > 0 {
			slices.SortFunc(sound, func(a, b spares.Usage) int { return cmp.Compare(a.Bytes, b.Bytes) })
			sv.Holders = sound[len(sound)/2]
		}
		s.Volumes = append(s.Volumes, sv)
	}
	return s
}

func spareUsage(u protocol.SlotUsage) spares.Usage {
	return spares.Usage{Slot: u.Slot, Stripes: u.Stripes, Bytes: u.Bytes, Digest: u.Digest}
}

// sparesMustWait says that repair needs the disks, that an operator wants them left alone, or that this leader knows too little.
// It needs the mutex.
func (h *leader) sparesMustWait() bool {
	repairs := func(j core.JobStatus) bool { return j.Waits == "" && !j.Order.LowPriority }
	return h.core.Space().Limit == 0 || h.snapshot.Fenced != "" || h.snapshot.PausedIn(h.site) || slices.ContainsFunc(h.core.Queue(), repairs)
}

// yieldSpares ends a round that is in repair's way. It needs the mutex.
func (h *leader) yieldSpares() {
	if h.spares.endRound != nil && h.sparesMustWait() {
		h.spares.endRound()
	}
}

// rankSpares keeps the order of eviction for the polls.
func (h *leader) rankSpares(context.Context) error {
	h.lock()
	site := h.spareSite()
	h.mu.Unlock()
	var order map[topology.NodeID][]volume.Slot
	if site != nil {
		order = site.EvictionOrder()
	}
	h.lock()
	defer h.mu.Unlock()
	h.spares.evict = order
	return nil
}

// keepSpares makes one plan, and carries out as much of it as fits in a round.
func (h *leader) keepSpares(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	site, round := h.beginSpareRound(cancel)
	if site == nil {
		return nil
	}
	h.spares.planning.Lock()
	plan := h.spares.planner.Plan(time.Now(), site, round.timing)
	h.spares.planning.Unlock()
	var errs []error
	for _, c := range plan.Drop {
		errs = append(errs, h.dropSpare(ctx, c))
	}
	var lanes errgroup.Group
	lanes.SetLimit(round.pace.Lanes)
	for _, task := range plan.Tasks {
		lanes.Go(func() error {
			if round.over(ctx) {
				return nil
			}
			outcome, err := round.visit(ctx, task)
			h.spares.planning.Lock()
			defer h.spares.planning.Unlock()
			h.spares.planner.Done(time.Now(), task, outcome, round.timing)
			return err
		})
	}
	errs = append(errs, lanes.Wait())
	h.lock()
	defer h.mu.Unlock()
	if h.spares.endRound = nil; len(plan.Drop)+len(plan.Tasks) > 0 {
		h.spares.changed = time.Now()
	}
	if err := errors.Join(errs...); err != nil && ctx.Err() == nil { // a node that fails is reported by its polls
		h.Log.Info("some spare parities must wait", "error", err)
	}
	return nil
}

// beginSpareRound gives no site if there is nothing to plan.
func (h *leader) beginSpareRound(end context.CancelFunc) (*spares.Site, *sparesRound) {
	h.lock()
	defer h.mu.Unlock()
	site := h.spareSite()
	if site == nil || h.sparesMustWait() {
		return nil, nil
	}
	c := h.cluster
	r := &sparesRound{leader: h, ends: time.Now().Add(spareRound), boots: make(map[topology.NodeID]protocol.Boot), slow: make(map[topology.NodeID]bool)}
	var clients float64
	for i := range site.Nodes {
		n := &site.Nodes[i]
		w, state := h.polled[c.NodeName(n.ID)], h.core.Node(n.ID)
		n.Absent = n.Absent || w.askedAt.Before(h.spares.changed) // its word is out of date
		r.boots[n.ID], r.slow[n.ID] = w.node.Boot, state.Slow || state.Weak
		clients += float64(w.disk.Clients) / float64(len(site.Nodes))
	}
	r.pace = spares.PaceFor(len(site.Nodes), clients)
	r.timing = spares.Timing{RunBytes: spares.RunBytes(c.NodeShares().Work), Delay: min(c.Timing.DeadAfter, longestDelay), CheckEvery: c.Timing.AuditEvery}
	h.spares.endRound = end
	return site, r
}

func (h *leader) dropSpare(ctx context.Context, c spares.Copy) error {
	ctx, cancel := context.WithTimeout(ctx, spareCallLimit)
	defer cancel()
	_, err := protocol.DropSpare.CallNode(ctx, h.client, wire.Control, c.Node, &c.Slot)
	return err
}

// distrustSpare drops a node's slot of a spare that was shown to have junk, so that it is made anew.
func (h *leader) distrustSpare(ctx context.Context, node topology.NodeID, slot volume.Slot) error {
	h.Log.Warn("dropping a spare parity that has wrong bytes", "volume", slot.Volume, "node", h.Cluster().NodeName(node))
	h.spares.planning.Lock()
	h.spares.planner.Distrust(spares.Copy{Node: node, Slot: slot})
	h.spares.planning.Unlock()
	return h.dropSpare(ctx, spares.Copy{Node: node, Slot: slot})
}

// freeSpares is reclaim.Config.Freed. What it misses is found by the next visit, since the digests then differ.
func (h *leader) freeSpares(ctx context.Context, v *volume.Volume, dead []stripe.ID) {
	h.lock()
	holders := h.core.Spares(v)
	h.mu.Unlock()
	var frees sync.WaitGroup
	for _, holder := range holders {
		frees.Go(func() { _ = h.freeSpare(ctx, holder.Node, holder.Slot, dead) })
	}
	frees.Wait()
}

func (h *leader) freeSpare(ctx context.Context, node topology.NodeID, slot volume.Slot, dead []stripe.ID) error {
	ctx, cancel := context.WithTimeout(ctx, spareCallLimit)
	defer cancel()
	_, err := protocol.Free.CallNode(ctx, h.client, wire.Control, node, &protocol.FreeRequest{Slot: slot, Stripes: dead, Permit: h.lastPoll(node).Permit})
	return err
}
