package healer

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	rollCallLimit = 1500 * time.Millisecond
	reportedJobs  = 200
	speedWindow   = 5 * time.Second
)

// report polls every process first, so that "healthy" is never old news.
func (h *leader) report(ctx context.Context, q *protocol.StatusRequest) (*protocol.SiteReport, error) {
	asked := time.Now()
	h.rollCall(ctx, asked, topology.Node, topology.Gateway)
	if q.Save {
		if err := h.recordTotals(ctx); err != nil {
			return nil, err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.Map.Snapshot()
	r := &protocol.SiteReport{Sent: make([]protocol.Traffic, len(h.Cluster().Sites))}
	h.reportProcesses(r, m, asked, q.Detail)
	h.reportRepair(&r.Repair, q.Detail)
	for _, v := range m.Volumes {
		usage := h.fullest(v)
		entry := protocol.VolumeReport{Volume: v.ID, Stripes: usage.Stripes, Bytes: usage.Bytes, Lost: v.Lost()}
		for p := range h.missing(v, asked).All() {
			entry.Missing = append(entry.Missing, byte(p))
		}
		if entry.Stripes > 0 || len(entry.Missing) > 0 || entry.Lost > 0 {
			r.Volumes = append(r.Volumes, entry)
		}
	}
	return r, nil
}

// rollCall returns when each process in those roles has answered a new poll or failed one.
func (h *leader) rollCall(ctx context.Context, asked time.Time, roles ...topology.Role) {
	h.mu.Lock()
	pending := slices.DeleteFunc(h.processes(), func(w *watched) bool { return !slices.Contains(roles, w.Role) })
	h.mu.Unlock()
	for _, w := range pending {
		signal(w.poke)
	}
	for len(pending) > 0 && time.Since(asked) < rollCallLimit && pace.Sleep(ctx, 2*time.Millisecond) == nil {
		h.mu.Lock()
		pending = slices.DeleteFunc(pending, func(w *watched) bool { return w.failures > 0 || w.askedAt.After(asked) })
		h.mu.Unlock()
	}
}

func (h *leader) processes() (all []*watched) {
	for _, n := range h.nodes {
		all = append(all, &n.watched)
	}
	for _, g := range h.gateways {
		all = append(all, &g.watched)
	}
	return all
}

// absent says whether a node missed the roll call. One too slow to finish a poll and answer another
// would miss them all, so it counts as present until a poll fails.
func (n *member) absent(asked time.Time) bool {
	return n.state() >= schedule.Silent || n.askedAt.Before(asked) && n.latencies[0] < rollCallLimit/2
}

// missing gives this site's positions that are doubted, or whose nodes are absent.
func (h *leader) missing(v *volume.Volume, since time.Time) (s code.Set) {
	w := h.work[v.ID]
	for p := range v.Positions(h.site).All() {
		n := h.nodes[v.Nodes[p]]
		if n == nil || n.absent(since) || w != nil && w.doubts[n.ID] != (doubt{}) {
			s = s.With(p)
		}
	}
	return s
}

func unixMilli(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func (h *leader) reportProcesses(r *protocol.SiteReport, m *clustermap.Snapshot, asked time.Time, detail bool) {
	site := h.Cluster().Sites[h.site]
	r.Site = report.Site{
		Name: site.Name, Reachable: true, Healer: h.Self.Name, States: make(map[string]int),
		LastDeath: unixMilli(h.lastDeath), HealedAt: unixMilli(h.healedAt),
	}
	slots := make(map[*member]int)
	for _, v := range m.Volumes {
		for p := range v.Positions(h.site).All() {
			slots[h.nodes[v.Nodes[p]]]++
		}
	}
	doubted := h.doubted()
	for _, p := range site.Nodes {
		n := h.nodes[p.ID]
		if n == nil {
			continue
		}
		state := n.label(asked, doubted[n.ID], m.Draining[n.ID], slots[n])
		r.Site.States[state]++
		if n.state() < schedule.Silent {
			r.Site.Used, r.Site.Capacity = r.Site.Used+n.last.Used, r.Site.Capacity+p.Capacity
			r.DiskBusy = max(r.DiskBusy, n.busy)
		}
		if detail {
			r.Site.Nodes = append(r.Site.Nodes, report.Node{
				Name: p.Name, Rack: p.Rack, State: state, Slots: slots[n], Used: n.last.Used, Capacity: p.Capacity,
				DiskBytes: n.meter.Totals.DiskBytes,
			})
		}
	}
	for _, g := range h.gateways {
		if g.answers(asked) {
			r.Site.Gateways, r.LinkBusy = r.Site.Gateways+1, max(r.LinkBusy, g.busy)
		}
		for to, t := range g.last.Sent[:min(len(g.last.Sent), len(r.Sent))] {
			r.Sent[to].Foreground += t.Foreground
			r.Sent[to].Repair += t.Repair
		}
	}
}

func (n *member) label(asked time.Time, doubted, draining bool, slots int) string {
	switch {
	case draining && slots == 0:
		return "drained"
	case n.dead:
		return "dead"
	case n.absent(asked):
		return "silent"
	case draining || n.last.Broken != "":
		return "draining"
	case n.flapping():
		return "flapping"
	case doubted:
		return "catching-up"
	case n.slow:
		return "slow"
	case n.last.Full:
		return "full"
	}
	return "up"
}

func (h *leader) reportRepair(r *report.Repair, detail bool) {
	r.Totals, r.BytesPerSecond = h.totals, h.speed.rate()
	running := false
	for _, j := range h.queue {
		r.RemainingBytes += j.Bytes
		if running = running || j.Waits == ""; r.LimitedBy == "" && j.Waits != schedule.Queued {
			r.LimitedBy = j.Waits
		}
	}
	if running {
		r.LimitedBy = "" // the gateway works it out, from all the sites' disks and links
	}
	if !detail {
		return
	}
	for _, j := range h.queue[:min(len(h.queue), reportedJobs)] {
		entry := h.entry(j)
		if w := h.work[j.Volume]; w != nil && w.job != nil {
			entry.Started = w.job.entry.Started
		}
		r.Queue = append(r.Queue, entry)
	}
	r.Done = slices.Clone(h.done)
}

func (h *leader) entry(j schedule.Job) report.Job {
	entry := report.Job{
		Site: h.Cluster().Sites[h.site].Name, Volume: uint32(j.Volume), Missing: j.Missing.Len(), Margin: j.Margin,
		Bytes: j.Bytes, State: j.Waits,
	}
	if entry.State == "" {
		entry.State = "running"
	}
	return entry
}

// speedometer gives the recent rate of repair.
type speedometer struct{ samples []sample }

type sample struct {
	at    time.Time
	bytes int64
}

func (s *speedometer) note(now time.Time, t report.Totals) {
	if n := len(s.samples); n > 0 && now.Sub(s.samples[n-1].at) < decideEvery {
		return
	}
	s.samples = append(s.samples, sample{now, t.RebuiltBytes + t.MovedBytes})
	// Idle time before the work began is not part of its rate.
	for len(s.samples) > 2 && (now.Sub(s.samples[0].at) > speedWindow || s.samples[0].bytes == s.samples[1].bytes) {
		s.samples = s.samples[1:]
	}
}

func (s *speedometer) rate() float64 {
	if len(s.samples) < 2 {
		return 0
	}
	first, last := s.samples[0], s.samples[len(s.samples)-1]
	return float64(last.bytes-first.bytes) / last.at.Sub(first.at).Seconds()
}
