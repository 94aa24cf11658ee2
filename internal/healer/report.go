package healer

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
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
	h.rollCall(ctx, asked, q.ExtraWait)
	if q.Save {
		if err := h.recordTotals(ctx); err != nil {
			return nil, err
		}
	}
	r := &protocol.SiteReport{Sent: make([]protocol.Traffic, len(h.Cluster().Sites))}
	defer h.reclaim.Report(r) // last, without the lock
	h.lock()
	defer h.mu.Unlock()
	h.reportProcesses(r, asked, q.Detail)
	h.reportRepair(&r.Repair, q.Detail)
	h.reportOperator(r)
	h.reportStandstill(r)
	r.Problems = append(r.Problems, h.doubt.problems(r.Site.Name)...)
	if site := h.spareSite(); site != nil {
		r.Site.Spares = site.Coverage()
	}
	data := h.clientsData()
	for _, v := range h.snapshot.Volumes {
		usage, all := data[v.ID], h.core.Fullest(v)
		usage.Stripes, usage.Bytes = min(usage.Stripes, all.Stripes), min(usage.Bytes, all.Bytes)
		r.Site.Log.Stripes += all.Stripes - usage.Stripes
		r.Site.Log.Bytes += (all.Bytes - usage.Bytes) * int64(v.Width())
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

// clientsData gives the fullest slot of each volume, leaving out the ledgers' files.
func (h *leader) clientsData() map[volume.ID]protocol.SlotUsage {
	fullest := make(map[volume.ID]protocol.SlotUsage)
	for _, n := range h.cluster.Sites[h.site].Nodes {
		w := h.polled[n.Name]
		if w == nil {
			continue
		}
		for _, s := range w.node.Data() {
			v, p := h.snapshot.Volumes[s.Slot.Volume], int(s.Slot.Position)
			if v != nil && p < len(v.Nodes) && v.Nodes[p] == n.ID && s.Bytes > fullest[v.ID].Bytes {
				fullest[v.ID] = s
			}
		}
	}
	return fullest
}

// rollCall returns when each process has answered a new poll, or is known to fail them.
func (h *leader) rollCall(ctx context.Context, asked time.Time, extraWait time.Duration) {
	h.lock()
	pending := slices.Collect(maps.Values(h.polled))
	h.mu.Unlock()
	for _, w := range pending {
		signal(w.poke)
	}
	for len(pending) > 0 && time.Since(asked) < rollCallLimit+extraWait && pace.Sleep(ctx, 2*time.Millisecond) == nil {
		h.lock()
		pending = slices.DeleteFunc(pending, func(w *polled) bool { return w.failed || !w.askedAt.Before(asked) })
		h.mu.Unlock()
	}
}

// missed says whether a node missed the roll call. One too slow to finish a poll and answer another
// would miss them all, so it counts as present until it is overdue.
func (w *polled) missed(asked time.Time) bool {
	return w == nil || w.askedAt.Before(asked) && w.took < rollCallLimit/2 || w.overdue(asked)
}

// overdue says that a process had been silent for much longer than its last answer took. A poll may be far more patient,
// while most are late, but that is no evidence that the process works.
func (w *polled) overdue(asked time.Time) bool {
	return asked.Sub(w.askedAt.Add(w.took)) > health.AnswerLimit+2*w.took
}

// stalled says that a node's disk has finished nothing for a while. Repair is more patient just after most disks have
// stalled, since it cannot tell late from hung. But either way the disk does not serve now.
func (w *polled) stalled() bool { return w.node.Stalled >= health.AnswerLimit }

// missing gives this site's positions that the core counts as missing, or whose nodes missed the roll call or are stalled.
func (h *leader) missing(v *volume.Volume, asked time.Time) code.Set {
	s := h.core.Missing(v)
	for p := range v.Positions(h.site).Minus(s).All() {
		if w := h.polled[h.cluster.Node(v.Nodes[p]).Name]; w.missed(asked) || w.stalled() {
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

func (h *leader) reportProcesses(r *protocol.SiteReport, asked time.Time, detail bool) {
	site := h.cluster.Sites[h.site]
	r.Site = report.Site{
		Name: site.Name, Reachable: true, Healer: h.Self.Name, States: make(map[string]int),
		LastDeath: unixMilli(h.core.LastDeath()), HealedAt: unixMilli(h.core.HealedAt()),
	}
	if h.Desk != nil {
		r.Site.Running = h.Desk.Running(h.site)
		r.Problems = append(r.Problems, h.Desk.Expiring()...)
		r.Problems = append(r.Problems, r.Site.HungDisks()...)
	}
	space := h.core.Space()
	width := h.cluster.Shape(placement.FullWidth(h.cluster)).Width()
	coded := placement.CodedLimit(site, width, func(id topology.NodeID) bool { return h.core.Node(id).Dead })
	if !h.core.View().StopsAllWrites(h.cluster, h.site) { // or what is free lies on too few nodes for a stripe
		r.Site.Room = max(0, min(space.Limit, coded)-space.Needed)
	}
	r.Site.RoomSeconds = h.growth.Lasts(r.Site.Room)
	slots := make(map[topology.NodeID]int)
	for _, v := range h.snapshot.Volumes {
		for p := range v.Positions(h.site).All() {
			slots[v.Nodes[p]]++
		}
	}
	var present, processors float32
	for _, p := range site.Nodes {
		w := h.polled[p.Name]
		if w == nil {
			continue
		}
		state := h.stateAt(w, asked)
		n := report.Node{
			Name: p.Name, Rack: p.Rack, Node: state, State: state.Word(slots[p.ID]), Slots: slots[p.ID],
			Used: w.node.Used, Capacity: p.Capacity, DiskBytes: w.meter.Totals.DiskBytes,
		}
		r.Site.States[n.State]++
		if detail && h.Desk != nil {
			n.Drive = h.Desk.Drive(p.Name)
		}
		if detail {
			r.Site.Nodes = append(r.Site.Nodes, n)
		}
		if !n.Absent {
			r.Site.Answering++
		}
		if !h.core.Node(p.ID).Absent { // its figures are recent, even if it missed the roll call
			r.Site.Used, r.Site.Capacity = r.Site.Used+n.Used, r.Site.Capacity+n.Capacity
			r.Site.Disks.Add(p.Name, w.disk)
			r.Site.Scrub = r.Site.Scrub.Plus(w.node.Scrub)
			present, processors = present+1, processors+w.node.Processors
			h.reportDisk(r, w, n)
		}
	}
	r.Site.Processors = processors / max(present, 1)
	for _, p := range site.Gateways {
		w := h.polled[p.Name]
		if w == nil {
			continue
		}
		if !w.failed && !w.overdue(asked) {
			r.Site.Gateways, r.LinkWait = r.Site.Gateways+1, max(r.LinkWait, w.linkWait)
			r.Site.Refusing = max(r.Site.Refusing, w.gateway.Refusing)
			r.Site.Requests = r.Site.Requests.Plus(w.gateway.Requests)
			if w.gateway.Failing != "" {
				r.Problems = append(r.Problems, report.Problem{
					Kind: "requests-fail", Severity: report.Error, Subject: p.Name,
					Text:   fmt.Sprintf("The gateway %s fails most %s.", p.Name, w.gateway.Failing),
					Action: "Mend the other problems that `regrow status` lists. If there are none, that gateway's log has each failure.",
				})
			}
		}
		for to, t := range w.gateway.Sent[:min(len(w.gateway.Sent), len(r.Sent))] {
			r.Sent[to].Foreground += t.Foreground
			r.Sent[to].Repair += t.Repair
		}
		for to, bytes := range w.gateway.Recoded[:min(len(w.gateway.Recoded), len(r.Sent))] {
			if bytes > 0 && r.Recoded == nil { // a report crosses the links, so it has none until there is something to tell
				r.Recoded = make([]int64, len(r.Sent))
			}
			if bytes > 0 {
				r.Recoded[to] += bytes
			}
		}
	}
	r.Problems = append(r.Problems, r.Site.Overload()...)
}

// stateAt is the core's judgement of a node, with what the roll call has shown since.
func (h *leader) stateAt(w *polled, asked time.Time) health.Node {
	n := h.core.Node(w.ID)
	switch {
	case n.Absent:
	case w.missed(asked):
		n.Absent, n.Fault = true, health.Silent
	case w.stalled():
		n.Absent, n.Fault = true, health.Hung
	}
	return n
}

func (h *leader) reportDisk(r *protocol.SiteReport, w *polled, n report.Node) {
	if n.Weak {
		h.reportWeak(r, w.Process)
	}
	if n.ReadOnly {
		r.Problems = append(r.Problems, report.BrokenDisk(n.Name, n.Slots))
	} else if n.Full && w.node.Cause != "" {
		r.Problems = append(r.Problems, report.FullEarly(n, w.node.Cause))
	}
}

func (h *leader) reportWeak(r *protocol.SiteReport, p *topology.Process) {
	rate, usual := h.core.Rates(p.ID)
	problem := report.Problem{
		Kind: "slow-disk", Severity: report.Warning, Subject: p.Name,
		Text: fmt.Sprintf("The disk of %s reads %s, where its peers read %s. New writes go elsewhere.",
			p.Name, units.Rate(rate), units.Rate(usual)),
		Action: fmt.Sprintf("If that lasts, run `regrow drain %s` and replace the disk.", p.Name),
	}
	if h.core.Drains(p.ID) {
		problem.Text += " While the site is calm, its data moves to nodes that have room, so that no repair will wait for it."
	}
	if d := h.core.Detour(); d.Node == p.ID {
		r.Site.Detour = &report.Detour{Node: p.Name, Seconds: d.Seconds, Dollars: d.Price, Taken: d.Taken}
		saves, costs := units.Seconds(d.Seconds), units.Dollars(d.Price)
		if d.Taken {
			problem.Text += fmt.Sprintf(" Repair goes round it over the links, which will save %s and cost %s more.", saves, costs)
		} else {
			problem.Text += fmt.Sprintf(" Repair waits for it. Going round it over the links would save %s and cost %s.", saves, costs)
			problem.Action += fmt.Sprintf(" To go round it, set hour_worth in the cluster file to %.0f or more.", max(1, math.Ceil(d.Price/d.Seconds*3600)))
		}
	}
	r.Problems = append(r.Problems, problem)
}

func (h *leader) reportRepair(r *report.Repair, detail bool) {
	r.Totals, r.BytesPerSecond, r.SecondsLeft = h.totals, h.speed.rate(), h.core.SecondsLeft(h.estimate.SecondsLeft())
	r.SharesToMove, r.BytesToMove = h.core.Incoming()
	queue, running := h.core.Queue(), false
	for _, j := range queue {
		r.RemainingBytes += j.Bytes
		running = running || j.Waits == ""
		if r.LimitedBy == "" && j.Waits != core.Queued {
			r.LimitedBy = j.Waits
		}
	}
	if running {
		r.LimitedBy = "" // the gateway works it out, from all the sites' disks and links
	}
	if running && h.core.HeldBack() {
		r.LimitedBy = "the limit set for site " + h.cluster.Sites[h.site].Name
	}
	if detail {
		for _, j := range queue[:min(len(queue), reportedJobs)] {
			r.Queue = append(r.Queue, j.Job)
		}
		r.Done = h.core.Finished()
	}
}

// reportStandstill names what keeps lost fragments from being rebuilt, if waiting does not seem to cure it.
func (h *leader) reportStandstill(r *protocol.SiteReport) {
	if n := h.core.Stranded(); n > 0 {
		r.Problems = append(r.Problems, report.Problem{
			Kind: "repair-stuck", Severity: report.Warning,
			Text:   fmt.Sprintf("Some volumes must leave a site that is draining or lost, and no other site can take them: %d.", n),
			Action: "Add nodes or a site if the others lack room, and otherwise start what is down.",
		})
	}
	stuck := slices.DeleteFunc(h.core.Queue(), func(j core.JobStatus) bool { return j.Stuck == "" || j.Order.LowPriority })
	if len(stuck) > 0 {
		r.Problems = append(r.Problems, report.Problem{
			Kind: "repair-stuck", Severity: report.Warning, Subject: r.Site.Name,
			Text: fmt.Sprintf("Repair stands still in site %s for some volumes: %d. The most endangered is volume %d: %s.",
				r.Site.Name, len(stuck), stuck[0].Volume, stuck[0].Stuck),
			Action: "Add nodes if it lacks room, and otherwise start what is down. `regrow status --detail` lists the jobs.",
		})
	}
}

// reportOperator warns of a pause or a limit for as long as it stands, since it is easily forgotten, and says what has given way.
func (h *leader) reportOperator(r *protocol.SiteReport) {
	site := &r.Site
	site.RepairPaused, site.RepairLimit = h.snapshot.PausedIn(h.site), h.snapshot.LimitIn(h.site)
	queue, overruled := h.core.Queue(), 0
	for _, j := range queue {
		overruled += j.Order.Overruled.Len()
	}
	except := exception(queue)
	if overruled > 0 {
		r.Problems = append(r.Problems, report.Problem{
			Kind: "maintenance-overruled", Severity: report.Warning, Subject: site.Name,
			Text:   fmt.Sprintf("Data is in danger, so some slots of the nodes in maintenance in site %s are to be rebuilt after all: %d.", site.Name, overruled),
			Action: "Start those nodes again now if you can, or whatever else is down.",
		})
	}
	if site.RepairPaused {
		r.Problems = append(r.Problems, report.Problem{
			Kind: "repair-paused", Severity: report.Warning, Subject: site.Name,
			Text: fmt.Sprintf("Repair is paused in site %s. %s", site.Name, except), Action: "Run `regrow repair resume`.",
		})
	}
	if site.RepairLimit > 0 {
		r.Problems = append(r.Problems, report.Problem{
			Kind: "repair-limited", Severity: report.Warning, Subject: site.Name,
			Text:   fmt.Sprintf("Repair is limited to %s in site %s. %s", units.Rate(site.RepairLimit), site.Name, except),
			Action: "`regrow repair limit 0` lifts the limit.",
		})
	}
}

// exception says what becomes of data in danger under a pause or a limit.
func exception(queue []core.JobStatus) string {
	endangered := slices.DeleteFunc(slices.Clone(queue), func(j core.JobStatus) bool { return !j.Order.InDanger() || j.Bytes == 0 })
	mending := func(j core.JobStatus) bool { return j.Waits == "" && j.Margin >= 0 }
	switch {
	case len(endangered) == 0:
		return "That does not hold for data in danger."
	case slices.ContainsFunc(endangered, mending):
		return "Some data is in danger, and what can be repaired of it is, at full speed."
	}
	return "Some data is in danger, but that is not what holds its repair up."
}

// speedometer gives the recent rate of repair.
type speedometer struct{ samples []sample }

type sample struct {
	at    time.Time
	bytes int64
}

func (s *speedometer) note(now time.Time, t report.Totals) {
	if n := len(s.samples); n > 0 && now.Sub(s.samples[n-1].at) < tickEvery {
		return
	}
	s.samples = append(s.samples, sample{now, t.RebuiltBytes + t.MovedBytes + t.TakenBytes})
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
