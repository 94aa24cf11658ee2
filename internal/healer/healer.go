// Package healer is the role that keeps one site whole. It watches the site's nodes, keeps volumes
// open for writing, has lost slots rebuilt, and frees dead stripes. It moves no data.
//
// It watches only its own site, so a site that is merely cut off starts no repair on either side.
// It asks package schedule what to do and follows package volume's protocol to do it. All that it
// knows comes from the cluster map and from polls, so a standby takes over with nothing handed on.
//
// A slot is doubted from when its node restarts, or reports damage, until a repair that began
// later has compared it with its peers and filled it in. A doubted slot counts as missing. The map
// records a node's Boot only once none of its slots is doubted, so a new leader doubts them again
// unless that work was finished.
package healer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/attest"
	"github.com/regrow-archive/regrow/internal/healer/reclaim"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const decideEvery = 250 * time.Millisecond

// Config is what a healer needs from outside.
type Config struct {
	Cluster  func() *topology.Cluster
	Self     *topology.Process
	Identity *pki.Identity
	Map      *clustermap.Map
	Catalog  *catalog.Catalog
	Log      *slog.Logger
}

// leader is one term's state.
type leader struct {
	Config
	site   topology.SiteID
	term   *clustermap.Term
	client *wire.Client
	list   listing.List
	began  time.Time
	wake   chan struct{}
	tasks  sync.WaitGroup

	contacts   [256]atomic.Int32 // by site: the gateway that last answered a survey
	roundTrips [256]atomic.Int64 // by site: about the least that a survey takes
	recording  chan struct{}
	reclaim    *reclaim.Reclaimer

	mu       sync.Mutex
	nodes    map[topology.NodeID]*member
	gateways map[string]*gateway
	work     map[volume.ID]*work
	doubts   int           // raised so far, which numbers them
	running  int           // jobs
	starting map[*job]bool // those that have yet to list
	queue    []schedule.Job
	done     []report.Job
	totals   report.Totals
	speed    speedometer
	throttle throttle

	disksBusy     bool
	slowElsewhere map[topology.NodeID]bool

	troubledAt, grownAt, servedAt, lastDeath, healedAt time.Time
}

// work is what is going on with one volume.
type work struct {
	doubts   map[topology.NodeID]doubt
	job      *job
	sealing  bool
	failures int
	trouble  string
	rests    time.Time // until
	deferred time.Time // since
	failing  time.Time // since when its jobs have left stripes behind
	compared time.Time // when its last job ended well
	readying time.Time // since when it is being sealed or listed, until it asks for its first batch
}

// doubt is one reason to compare a slot with its peers.
type doubt struct {
	number int
	damage uint64 // as the node counts it, if that is the reason
}

// Run stands for election, and serves on l, until ctx ends.
func Run(ctx context.Context, l net.Listener, c Config) error {
	client := wire.NewClient(c.Cluster, c.Self.Site, c.Identity)
	defer client.Close()
	var current atomic.Pointer[leader]
	server := wire.NewServer(c.Cluster, c.Self.Site)
	protocol.SiteStatus.Handle(server, func(ctx context.Context, q *protocol.StatusRequest) (*protocol.SiteReport, error) {
		if h := current.Load(); h != nil {
			return h.report(ctx, q)
		}
		return nil, errors.New("this healer is a standby")
	})

	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	attester := attest.New(attest.Config{
		Cluster: c.Cluster, Site: c.Self.Site, Client: client, Map: c.Map, Catalog: c.Catalog.Fences(), Log: c.Log,
	})
	wg.Go(func() { attester.Run(ctx) })
	wg.Go(func() { c.Map.Follow(ctx) })
	wg.Go(func() {
		c.Map.Lead(ctx, c.Self, func(ctx context.Context, term *clustermap.Term) {
			c.Log.Info("leading the site")
			h := &leader{
				Config: c, site: c.Self.Site, term: term, client: client, list: listing.OverWire(client, wire.Control),
				began: time.Now(), troubledAt: time.Now(), wake: make(chan struct{}, 1),
				throttle: throttle{
					window:  pace.Window{Size: firstWindow, Least: leastWindow, Target: probeTarget},
					running: make(map[*ticket]time.Time),
				},
				recording: make(chan struct{}, 1), starting: make(map[*job]bool),
				nodes: make(map[topology.NodeID]*member), gateways: make(map[string]*gateway), work: make(map[volume.ID]*work),
				totals: c.Map.Snapshot().Totals[c.Self.Site],
			}
			h.throttle.leads = schedule.Leads{Memory: protocol.IntakeBytes, Prompt: h.prompt}
			h.reclaim = reclaim.New(reclaim.Config{
				Cluster: c.Cluster, Self: h.site, Site: h, Map: c.Map, Term: term, Catalog: c.Catalog, Client: client, Log: c.Log,
			})
			current.Store(h)
			h.lead(ctx)
			current.Store(nil)
			c.Log.Info("no longer leading")
		})
	})
	return server.Serve(ctx, l, c.Identity, c.Log)
}

func (h *leader) lead(ctx context.Context) {
	defer h.tasks.Wait()
	h.step(ctx)
	h.tasks.Go(func() { h.probe(ctx) })
	h.repeat(ctx, 100*time.Millisecond, "open volumes", h.opener())
	h.repeat(ctx, 100*time.Millisecond, "record the nodes' standing", h.recordStandings)
	h.repeat(ctx, time.Second, "mark full volumes", h.markFull)
	h.repeat(ctx, 2*time.Second, "record the totals", h.recordTotals)
	h.tasks.Go(func() { h.reclaim.Run(ctx) })
	h.repeat(ctx, time.Minute, "reach the other sites", h.warm)
	for ctx.Err() == nil {
		_, changed := h.Map.Get()
		start := time.Now()
		h.step(ctx)
		pace.Sleep(ctx, 2*time.Since(start)) // polls and jobs need the lock too
		select {
		case <-changed:
		case <-h.wake:
		case <-time.After(decideEvery):
		case <-ctx.Done():
		}
	}
}

func (h *leader) repeat(ctx context.Context, pause time.Duration, what string, f func(context.Context) error) {
	h.tasks.Go(func() {
		pace.Every(ctx, pause, func() {
			if err := f(ctx); err != nil && ctx.Err() == nil {
				h.Log.Warn("cannot "+what, "error", err)
			}
		})
	})
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// step looks at everything, and does what the schedule says.
func (h *leader) step(ctx context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	h.enrol(ctx)
	h.judge(now)
	orders := schedule.Decide(h.situation(h.Map.Snapshot(), now))
	views, _ := h.views(now)
	for _, s := range orders.Seals {
		h.seal(ctx, s, len(views) < len(h.Cluster().Sites) || !s.Elsewhere.Empty())
	}
	for _, id := range orders.Yield {
		h.work[id].job.yield()
	}
	for _, id := range orders.Abort {
		h.work[id].job.abort()
	}
	start := make(map[volume.ID]bool, len(orders.Start))
	for _, id := range orders.Start {
		start[id] = true
	}
	for _, next := range orders.Queue {
		w := h.workOn(next.Volume)
		if next.Waits == schedule.ForCheaper && w.deferred.IsZero() {
			w.deferred = now
		}
		if !next.Started() && next.Waits != schedule.Sealing {
			w.readying = time.Time{}
		}
		if w.job != nil {
			// Nodes are patient with helpers, which may only be busy. One that has fallen silent is not.
			if !next.Unusable.Minus(w.job.Unusable).Intersect(w.job.helpers).Empty() {
				w.job.yield()
			}
			if h.deserted(w.job) || h.blocks(w.job, now) {
				w.job.abort()
			}
			if w.job.Job = next; !w.job.swapping {
				w.job.entry.Missing, w.job.entry.Margin = next.Missing.Len(), next.Margin
			}
		} else if start[next.Volume] && len(h.starting) < startsAtOnce {
			h.start(ctx, w, next)
		}
		if !next.Chore {
			h.troubledAt = now
		}
	}
	if repairing(h.queue) && !repairing(orders.Queue) {
		h.healedAt = now
		h.Log.Info("the site is whole")
	}
	h.queue = orders.Queue
	h.admitNext()
	h.speed.note(now, h.totals)
}

// deserted says whether a node that a job is filling in has stopped answering, and so may sit on its batches.
func (h *leader) deserted(j *job) bool {
	destined := j.volume.Destined(h.site)
	for p := range j.duties {
		if n := h.nodes[destined[p]]; !j.swapping && (n == nil || n.state() >= schedule.Silent) {
			return true
		}
	}
	return false
}

// repairing looks at the head of a queue, since chores come last.
func repairing(queue []schedule.Job) bool { return len(queue) > 0 && !queue[0].Chore }

func (h *leader) workOn(id volume.ID) *work {
	if h.work[id] == nil {
		h.work[id] = &work{doubts: make(map[topology.NodeID]doubt)}
	}
	return h.work[id]
}

func (h *leader) doubt(id volume.ID, node topology.NodeID, damage uint64) {
	h.doubts++
	h.workOn(id).doubts[node] = doubt{h.doubts, damage}
	signal(h.wake)
}

func (h *leader) seal(ctx context.Context, s schedule.Seal, troubleElsewhere bool) {
	w := h.workOn(s.Volume)
	w.sealing, w.readying = true, cmp.Or(w.readying, time.Now()) // a seal that keeps failing gets one head start
	h.tasks.Go(func() {
		if troubleElsewhere {
			// A plan that does without a site or a helper is dearer, so that must not be old news.
			h.rollCall(ctx, time.Now(), topology.Gateway)
		}
		err := h.term.Update(ctx, s.Volume, func(v *volume.Volume) (*volume.Volume, error) {
			return v.Seal(h.site, s.Moves), nil
		})
		if err != nil && ctx.Err() == nil {
			h.Log.Warn("cannot seal", "volume", s.Volume, "error", err)
			pace.Sleep(ctx, decideEvery)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		w.sealing = false
		signal(h.wake)
	})
}
