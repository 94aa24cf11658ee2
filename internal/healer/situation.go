package healer

import (
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	// calmAfter is how many times DeadAfter the site must be whole before it rebalances.
	calmAfter = 6
	// leastHollow is what a slot must lack to be given up on. In a young volume, one torn write or one that came
	// between two polls is most of the bytes, and a mere restart would look like a loss.
	leastHollow = 256 << 10
)

// situation is the schedule's input. It also forgets work on volumes that need none.
func (h *leader) situation(m *clustermap.Snapshot, now time.Time) *schedule.Site {
	c := h.Cluster()
	// Nodes refuse a new one until they have read the cluster file, and it would fetch from other sites instead.
	calm := now.Sub(h.troubledAt) > calmAfter*c.Timing.DeadAfter && now.Sub(h.grownAt) > c.Timing.DeadAfter
	s := &schedule.Site{ID: h.site, Cluster: c, Calm: calm}
	for _, p := range c.Sites[h.site].Nodes {
		if n := h.nodes[p.ID]; n != nil {
			s.Nodes = append(s.Nodes, schedule.Node{
				ID: p.ID, Rack: p.Rack, State: n.state(), Leaving: n.leaving(m), Room: n.last.Room, Capacity: p.Capacity,
			})
		}
	}
	elsewhere := h.elsewhere(m, now)
	for _, v := range m.Volumes {
		if v.Index(h.site) < 0 {
			continue
		}
		sv := schedule.Volume{Volume: v, Bytes: h.fullest(v).Bytes, Elsewhere: elsewhere(v)}
		if len(v.Gaps) > 0 {
			sv.Retry = now.Sub(h.workOn(v.ID).compared) >= v.RetryAfter(c.Timing.DeadAfter)
		}
		if w := h.work[v.ID]; w != nil {
			h.describe(&sv, w, now)
		}
		s.Volumes = append(s.Volumes, sv)
	}
	slices.SortFunc(s.Volumes, func(a, b schedule.Volume) int { return int(a.ID) - int(b.ID) })
	return s
}

func (h *leader) describe(v *schedule.Volume, w *work, now time.Time) {
	destined := v.Destined(h.site)
	maps.DeleteFunc(w.doubts, func(n topology.NodeID, _ doubt) bool {
		return !w.sealing && !slices.Contains(v.Nodes, n) && !slices.Contains(destined, n)
	})
	v.Done = make(map[code.Position]int64)
	for p := range v.Positions(h.site).All() {
		v.Done[p] = h.usage(destined[p], v.Slot(p)).Bytes
		if _, doubted := w.doubts[destined[p]]; doubted {
			v.Doubted = v.Doubted.With(p)
		}
		lacks := v.Bytes - h.usage(v.Nodes[p], v.Slot(p)).Bytes
		if _, doubted := w.doubts[v.Nodes[p]]; doubted && lacks > max(v.Bytes/2, leastHollow) {
			v.Hollow = v.Hollow.With(p)
		}
		if n := h.nodes[destined[p]]; n == nil || n.state() == schedule.Dead {
			v.Done[p] = 0
		}
	}
	if v.Sealing = w.sealing; w.job != nil {
		v.Running, v.Swapping, v.Next = w.job.epoch, w.job.swapping, w.job.Next
	}
	if now.Before(w.rests) {
		v.Trouble = w.trouble
	}
	if !w.deferred.IsZero() {
		v.Deferred = now.Sub(w.deferred)
	}
	if w.job == nil && !w.sealing && len(w.doubts) == 0 && v.HoldOf(h.site) == nil && len(v.Gaps) == 0 {
		delete(h.work, v.ID)
	}
}

func (h *leader) usage(node topology.NodeID, slot volume.Slot) protocol.SlotUsage {
	if n := h.nodes[node]; n != nil {
		return n.slots[slot]
	}
	return protocol.SlotUsage{}
}

// fullest stands for a complete slot of the volume.
func (h *leader) fullest(v *volume.Volume) (most protocol.SlotUsage) {
	for p := range v.Positions(h.site).All() {
		if u := h.usage(v.Nodes[p], v.Slot(p)); u.Bytes > most.Bytes {
			most = u
		}
	}
	return most
}

// elsewhere gives a function that finds a volume's losses in the other sites.
func (h *leader) elsewhere(m *clustermap.Snapshot, now time.Time) func(*volume.Volume) code.Set {
	views, known := h.views(now)
	lost := make(map[topology.NodeID]bool)
	for id, standing := range m.Nodes {
		if standing.Dead && h.nodes[id] == nil {
			lost[id] = true
		}
	}
	h.slowElsewhere = make(map[topology.NodeID]bool)
	for site, view := range views {
		for _, id := range view.Slow {
			h.slowElsewhere[id] = site != h.site
		}
		for _, id := range view.Down {
			lost[id] = site != h.site
		}
	}
	return func(v *volume.Volume) (s code.Set) {
		if len(lost) > 0 {
			s = v.Where(func(n topology.NodeID) bool { return lost[n] })
		}
		for _, site := range v.Sites {
			if _, reachable := views[site]; known && !reachable {
				s = s.Union(v.Positions(site))
			}
		}
		return s.Minus(v.Positions(h.site))
	}
}

// views has this site's, and that of each site that one of its gateways reaches. With no gateway
// to ask, nothing is known of the others.
func (h *leader) views(now time.Time) (views map[topology.SiteID]placement.View, known bool) {
	views = make(map[topology.SiteID]placement.View)
	for _, g := range h.gateways {
		if g.answers(now) {
			maps.Copy(views, g.last.Views)
			known = true
		}
	}
	views[h.site] = h.view()
	return views, known
}

func (h *leader) view() (v placement.View) {
	m := h.Map.Snapshot()
	for _, p := range h.Cluster().Sites[h.site].Nodes {
		switch n := h.nodes[p.ID]; {
		case n == nil || n.dead || n.failures > 0:
			v.Down = append(v.Down, p.ID)
		case n.last.Full || n.last.Broken != "":
			v.Full = append(v.Full, p.ID)
		case n.slow:
			v.Slow = append(v.Slow, p.ID)
		case n.leaving(m):
			v.Leaving = append(v.Leaving, p.ID)
		}
	}
	return v
}
