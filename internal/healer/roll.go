package healer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	rollLimit = 5 * time.Second // for a node to store it, and so also the wait before it is asked again
	// mostGapsOnRoll keeps it small. A loss that leaves more shows in those that it has.
	mostGapsOnRoll = 1024
)

// rollOf leaves out a node only if it has no slot, and will be given none because it is dead or has never run.
func rollOf(c *topology.Cluster, m *clustermap.Snapshot) *lineage.Roll {
	roll := &lineage.Roll{
		Era: m.Era, Revision: m.Revision, Disks: make(map[topology.NodeID]uint32), Gaps: make(map[volume.ID][]topology.SiteID),
		Loss: m.Loss != clustermap.Loss{}, LossOfLog: m.Loss.Log,
	}
	idle := make(map[topology.NodeID]bool)
	for _, site := range c.Sites {
		for _, n := range site.Nodes {
			standing := m.Nodes[n.ID]
			roll.Disks[n.ID] = standing.Boot.Disk()
			if standing.Dead || standing.Boot == 0 {
				idle[n.ID] = true
			}
		}
	}
	for id, v := range m.Volumes {
		for _, g := range v.Gaps {
			roll.Gaps[id] = append(roll.Gaps[id], g.Site)
		}
		if len(idle) == 0 {
			continue
		}
		for _, n := range v.Nodes {
			delete(idle, n)
		}
		for p := range v.Guessed.All() { // any node of its site may be the true holder
			maps.DeleteFunc(idle, func(n topology.NodeID, _ bool) bool { return c.Node(n).Site == v.SiteOf(p) })
		}
	}
	for n := range idle {
		delete(roll.Disks, n)
	}
	gapped := slices.Sorted(maps.Keys(roll.Gaps))
	for _, id := range gapped[min(len(gapped), mostGapsOnRoll):] {
		delete(roll.Gaps, id)
	}
	return roll
}

// handed is what a node was last sent. After a restart it is sent the roll again, since its disk may be new.
type handed struct {
	roll *lineage.Roll // nil unless it has stored it
	boot protocol.Boot
	busy bool
}

// rollKeeper gives the task that keeps the current roll on each of the site's nodes. No node holds up another.
func (h *leader) rollKeeper() func(context.Context) error {
	var from *clustermap.Snapshot
	var roll *lineage.Roll
	var mu sync.Mutex
	last := make(map[topology.NodeID]handed)
	hand := func(ctx context.Context, n *topology.Process, now handed) {
		ctx, cancel := context.WithTimeout(ctx, rollLimit)
		defer cancel()
		if _, err := protocol.Witness.Call(ctx, h.client, wire.Control, n, &protocol.WitnessRequest{Roll: now.roll}); err != nil {
			now.roll = nil
			<-ctx.Done()
		}
		mu.Lock()
		defer mu.Unlock()
		last[n.ID] = now
	}
	return func(ctx context.Context) error {
		m, c := h.Map.Snapshot(), h.Cluster()
		if !m.Founded() || m.Fenced != "" { // such a map knows less than the nodes' rolls do
			return nil
		}
		if m != from {
			if next := rollOf(c, m); roll == nil || !next.Agrees(roll) {
				roll = next
			}
			from = m
		}
		for _, n := range c.Sites[h.site].Nodes {
			now, answers := handed{roll: roll, boot: h.Boot(n.ID)}, h.Answers(n.ID)
			mu.Lock()
			if was := last[n.ID]; answers && !was.busy && was != now {
				last[n.ID] = handed{busy: true}
				h.tasks.Go(func() { hand(ctx, n, now) })
			}
			mu.Unlock()
		}
		return nil
	}
}
