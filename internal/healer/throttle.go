package healer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	// Windows count batches, by weight.
	firstWindow   = 16
	leastWindow   = 3
	windowPerNode = 2
	mostPerJob    = 6
	leastWeight   = 1.0 / 16

	probeTarget   = 10 * time.Millisecond
	syncsPerRead  = 3               // that a read may wait for in turn, where etcd shares a disk with nodes
	clientsLinger = 2 * time.Second // without their traffic, after which a queue at the disks holds nobody up
	probeEvery    = 4 * time.Millisecond
	probesAtOnce  = 16
	batchWork     = 60 * time.Millisecond // about how long a batch keeps machines busy

	// backlog is how much of the links' budgets may be asked for and still to come. What is asked for
	// cannot be taken back, so a longer queue would keep endangered stripes waiting behind safer ones,
	// and a gateway that hangs would take more paid bytes with it. A shorter one leaves links idle.
	backlog = 4 * time.Second
	overdue = 5 * time.Second
	// diskBacklog is the same for the disks' rates. At twice this the links idle, and at half the disks.
	diskBacklog = time.Second
	// headStart is how long a more urgent job that is still listing keeps the others back.
	headStart = surveyLimit
)

// throttle is the batches that wait or run. The leader's mutex guards it.
type throttle struct {
	window  pace.Window
	waiting []*ticket
	running map[*ticket]time.Time // since when
	leads   schedule.Leads
	weight  float64
	backlog schedule.Backlog
}

// ticket is one batch's claim on the site.
type ticket struct {
	schedule.Burden  // its weight counts in the window too
	job              *job
	holders, helpers []topology.NodeID // in this site
	lead             topology.NodeID   // one of those, once it is admitted
	bytes            int64             // that it rebuilds
	answer           chan error
}

// admit waits for a batch's turn. Call leave when it has ended.
func (h *leader) admit(ctx context.Context, t *ticket) error {
	t.answer = make(chan error, 1)
	h.mu.Lock()
	h.throttle.waiting, h.workOn(t.job.Volume).readying = append(h.throttle.waiting, t), time.Time{}
	h.admitNext()
	h.mu.Unlock()
	defer context.AfterFunc(ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.throttle.refuse(ctx.Err(), func(other *ticket) bool { return other == t })
	})()
	return <-t.answer
}

// leave takes the batch's answer, or nil.
func (h *leader) leave(t *ticket, answer *protocol.Rebuilt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := h.nodes[t.lead]; n != nil && answer != nil {
		n.diskLag, n.lagUntil = answer.DiskLag, time.Now().Add(2*(batchWork+answer.DiskLag))
	}
	h.throttle.count(t, -1)
	h.admitNext()
}

// count adds a batch to those under way, or with a sign of -1 takes it away.
func (th *throttle) count(t *ticket, sign int64) {
	weight := float64(sign) * t.Weight
	if sign > 0 {
		th.running[t] = time.Now()
	} else {
		delete(th.running, t)
	}
	th.weight, t.job.weight = th.weight+weight, t.job.weight+weight
	t.job.crossing += sign * t.Crossing
	th.backlog.Add(&t.job.Job, t.Burden, sign)
	th.leads.Add(t.lead, t.Burden, sign)
}

// admitNext lets batches go while there is room, those with the least margin first. Jobs whose
// turn it is advance in step, which keeps the mix of disks that their targets were chosen for.
func (h *leader) admitNext() {
	th := &h.throttle
	th.refuse(errYielded, func(t *ticket) bool { return t.job.yielding })
	if len(th.waiting) == 0 || th.weight >= th.window.Size {
		return
	}
	slices.SortStableFunc(th.waiting, func(a, b *ticket) int {
		return cmp.Or(a.job.Turn(b.job.Job), cmp.Compare(a.job.progress(), b.job.progress()))
	})
	room := schedule.Room{Links: h.backlogBytes(), Disks: h.diskBacklogBytes(), Gateways: len(h.gateways)}
	listing := h.listing()
	th.waiting = slices.DeleteFunc(th.waiting, func(t *ticket) bool {
		if th.weight >= th.window.Size || !th.backlog.Admits(&t.job.Job, t.Burden, room) ||
			listing != nil && listing.Urgency(t.job.Job) < 0 {
			return false
		}
		// A job's first batch goes to a busy lead too, so that jobs begin in order.
		lead, free := th.leads.Pick(t.Burden, t.holders, t.helpers)
		if t.lead = lead; t.job.handed == 0 {
			t.job.entry.Started = time.Now().UnixMilli()
		} else if !free || t.job.weight >= mostPerJob {
			return false
		}
		th.count(t, 1)
		t.job.handed, t.job.admittedAt = t.job.handed+t.bytes, time.Now()
		t.answer <- nil
		return true
	})
}

func (h *leader) prompt(id topology.NodeID) bool {
	return h.nodes[id] != nil && h.nodes[id].state() == schedule.Up
}

func (th *throttle) refuse(err error, which func(*ticket) bool) {
	th.waiting = slices.DeleteFunc(th.waiting, func(t *ticket) bool {
		refused := which(t)
		if refused {
			t.answer <- err
		}
		return refused
	})
}

// blocks says whether a job keeps a more urgent one off the links with batches that are overdue, or
// are sure to be, as when the budget has just been cut. It need not wait for that one to have listed.
func (h *leader) blocks(j *job, now time.Time) bool {
	if j.crossing == 0 {
		return false
	}
	room := h.backlogBytes()
	if now.Sub(j.admittedAt) <= overdue && (room == 0 || float64(j.crossing)/float64(room) <= overdue.Seconds()/backlog.Seconds()) {
		return false
	}
	// One that has failed may never ask, and would have this job start over at each of its tries.
	if next := h.listing(); next != nil && next.Margin < j.Margin && h.work[next.Volume].failures == 0 && next.Crosses {
		return true
	}
	return slices.ContainsFunc(h.throttle.waiting, func(t *ticket) bool {
		return t.Crossing > 0 && t.job.Margin < j.Margin && t.job.weight < mostPerJob
	})
}

func (j *job) progress() float64 { return float64(j.handed) / float64(max(j.entry.Bytes, 1)) }

// listing gives the most urgent job that is about to ask for its first batch, or nil.
func (h *leader) listing() *schedule.Job {
	for i, next := range h.queue[:min(len(h.queue), 4*len(h.nodes))] {
		if w := h.work[next.Volume]; w != nil && next.Bytes > 0 && time.Since(w.readying) < headStart {
			return &h.queue[i]
		}
	}
	return nil
}

// backlogBytes is zero if a link into this site has no cap.
func (h *leader) backlogBytes() (bytes int64) {
	c, m := h.Cluster(), h.Map.Snapshot()
	for _, from := range c.Sites {
		if from.ID == h.site {
			continue
		}
		budget := m.Budget(c, clustermap.Link{From: from.ID, To: h.site})
		if budget == 0 {
			return 0
		}
		bytes += int64(float64(budget) * backlog.Seconds())
	}
	return bytes
}

// diskBacklogBytes is zero if a disk of this site has no cap. The window sees the queues of those.
func (h *leader) diskBacklogBytes() (bytes int64) {
	for _, n := range h.nodes {
		if n.DiskRate == 0 {
			return 0
		} else if n.state() < schedule.Silent {
			bytes += int64(float64(n.DiskRate) * diskBacklog.Seconds())
		}
	}
	return bytes
}

// weight is the share of its time for which a batch will keep anything busy. One that mostly waits,
// for another site or a slow node, takes little of the window. It needs the mutex.
func (h *leader) weight(v *volume.Volume, plan *code.Plan, wanted []protocol.Holder) float64 {
	lag := func(n *member) time.Duration {
		if n == nil || !n.slow {
			return 0
		}
		return n.latencies[0]
	}
	var idle time.Duration
	for _, source := range plan.Sources {
		site := v.Sites[source.Site]
		for _, helper := range source.Helpers {
			node := v.Nodes[helper.Position]
			wait := lag(h.nodes[node]) + time.Duration(h.roundTrips[site].Load())
			if h.slowElsewhere[node] {
				wait += 3 * slowPoll // by how much, only its own healer knows
			}
			idle = max(idle, wait)
		}
	}
	for _, w := range wanted {
		idle += lag(h.nodes[w.Node])
	}
	return max(leastWeight, float64(batchWork)/float64(batchWork+idle))
}

// probe feeds the window while batches run. It asks any node, as a read would. A window that
// follows only the leads does not grow with the site: see journal/real-machines.md.
func (h *leader) probe(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	outstanding := make(chan struct{}, probesAtOnce)
	for pause := probeEvery; pace.Sleep(ctx, pause) == nil; {
		var n *member
		h.mu.Lock()
		if nodes := h.Cluster().Sites[h.site].Nodes; len(h.throttle.running) > 0 && len(nodes) > 0 {
			n = h.nodes[nodes[rand.IntN(len(nodes))].ID]
		}
		up := n != nil && n.state() == schedule.Up
		h.throttle.window.Most = windowPerNode * float64(len(h.nodes))
		if pause = probeEvery; h.running == 0 {
			pause = 10 * probeEvery
		}
		h.mu.Unlock()
		if up {
			outstanding <- struct{}{}
			wg.Go(func() {
				defer func() { <-outstanding }()
				ctx, cancel := context.WithTimeout(ctx, pollLimit)
				defer cancel()
				start := time.Now()
				if _, err := protocol.Ping.Call(ctx, h.client, wire.Control, n.Process, new(wire.Empty)); err == nil {
					took := time.Since(start)
					h.mu.Lock()
					defer h.mu.Unlock()
					if start.Before(n.lagUntil) && start.Sub(h.servedAt) < clientsLinger {
						took += syncsPerRead * n.diskLag
					}
					h.throttle.window.Probe(took, h.throttle.weight >= h.throttle.window.Size)
					h.admitNext()
				}
			})
		}
	}
}
