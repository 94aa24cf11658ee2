package healer

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/healer/progress"
	"github.com/regrow-archive/regrow/internal/healer/reclaim"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const tickEvery = 250 * time.Millisecond

// leader is one term: a core, and the calls and polls that feed it.
type leader struct {
	Config
	ctx     context.Context // ends with the term
	site    topology.SiteID
	term    *clustermap.Term
	client  *wire.Client
	list    listing.List
	orders  *orders
	reclaim *reclaim.Reclaimer
	now     func() time.Time // the cluster's
	began   time.Time
	wake    chan struct{}
	tasks   sync.WaitGroup

	contacts  failover.Sticky
	recording chan struct{} // taken while the totals are saved

	mu       sync.Mutex // taken by lock
	core     *core.Core
	cluster  *topology.Cluster // as the core has them
	snapshot *clustermap.Snapshot
	windows  int // of maintenance, that were open
	calls    map[core.Call]context.CancelFunc
	polled   map[string]*polled
	totals   report.Totals
	speed    speedometer
	swept    int64 // by the site's disks, since the estimate last looked
	estimate progress.Estimate
	growth   progress.Growth

	targets targets
	doubt   logDoubt
	spares  spareKeeper
}

func newLeader(ctx context.Context, c Config, term *clustermap.Term, client *wire.Client, orders *orders, now func() time.Time) *leader {
	return &leader{
		Config: c, ctx: ctx, site: c.Self.Site, term: term, client: client, orders: orders, list: listing.OverWire(client, wire.Control),
		now: now, began: time.Now(), wake: make(chan struct{}, 1), recording: make(chan struct{}, 1),
		core: core.New(c.Self.Site, tuning(c.Cluster().Steps)), calls: make(map[core.Call]context.CancelFunc), polled: make(map[string]*polled),
		totals: c.Map.Snapshot().Totals[c.Self.Site], doubt: logDoubt{saving: make(chan struct{}, 1)},
	}
}

// tuning keeps batches within what the nodes accept.
func tuning(steps topology.Steps) core.Tuning {
	t := core.Defaults()
	t.RunBytes, t.BatchStripes = protocol.MaxPieceBytes, cmp.Or(steps.Batch, protocol.MaxCuts)
	return t
}

// lead returns when the term is over, and all its tasks have ended.
func (h *leader) lead(ctx context.Context) {
	defer h.tasks.Wait()
	keepWaits := h.waitsKeeper()
	_ = keepWaits(ctx)      // before the first tick can begin a rebuild. If it fails, the task tries again and says so
	_ = h.inheritDoubt(ctx) // likewise, before the site can pass for healthy
	h.repeat(ctx, time.Second, "hand on the waits for sites and racks", keepWaits)
	h.repeat(ctx, time.Second, "have the ledgers' log mended", h.mendLog)
	h.repeat(ctx, time.Second, "have the ledgers store a later end of their log", h.proveLog)
	h.repeat(ctx, 100*time.Millisecond, "open volumes", h.opener())
	h.repeat(ctx, time.Second, "mark full volumes", h.markFull)
	h.repeat(ctx, 2*time.Second, "record the totals", h.recordTotals)
	h.repeat(ctx, pollEvery, "estimate the time left", h.estimator())
	h.repeat(ctx, 2*time.Second, "see which sites have a leader", h.noteLeaders)
	h.repeat(ctx, time.Second, "measure the other sites' volumes", h.measurer())
	h.repeat(ctx, tickEvery, "keep the roll on the nodes", h.rollKeeper())
	h.repeat(ctx, time.Minute, "reach the other sites", h.warm)
	h.repeat(ctx, time.Second, "rank the spare parities", h.rankSpares)
	h.repeat(ctx, time.Second, "keep the spare parities", h.keepSpares)
	h.tasks.Go(func() { h.unlessDiskHangs(ctx, h.reclaim.Run) })
	for ctx.Err() == nil {
		_, changed := h.Map.Get()
		start := time.Now()
		h.tick()
		pace.Sleep(ctx, 2*time.Since(start)) // answers need the core too
		select {
		case <-changed:
		case <-h.wake:
		case <-time.After(tickEvery):
		case <-ctx.Done():
		}
	}
}

func (h *leader) tick() {
	h.lock()
	defer h.mu.Unlock()
	h.enrol(h.ctx)
	h.step(core.Tick{})
	h.yieldSpares()
	h.announce()
	h.speed.note(time.Now(), h.totals)
	if space := h.core.Space(); space.Limit > 0 {
		h.growth.Note(time.Now(), space.Needed)
	}
}

// lock takes the mutex, and brings the core up to date with the topology and the map.
func (h *leader) lock() {
	h.mu.Lock()
	m, c := h.Map.Snapshot(), h.Cluster() // in this order, the topology is never the older
	open := m.Maintenance.Open(h.now())
	if c == h.cluster && m == h.snapshot && len(open) == h.windows {
		return
	}
	h.cluster, h.snapshot, h.windows = c, m, len(open)
	budget, narrow := linkBudgets(c, m, h.site)
	var next volume.ID
	if m.Founded() && m.Fenced == "" {
		next = m.NextVolume
	}
	h.step(core.MapChanged{
		NextVolume: next,
		Cluster:    c, Volumes: m.Volumes, Standings: m.Nodes, Draining: m.Draining, Maintenance: open.Nodes(c),
		LinkBudget: budget, Narrow: narrow, Budgets: allBudgets(c, m), Limit: m.LimitIn(h.site), Paused: m.PausedIn(h.site),
	})
}

// step gives the core an event, and carries out what it says. It needs the mutex.
func (h *leader) step(e core.Event) {
	commands := h.core.Step(time.Now(), e)
	if h.ctx.Err() != nil {
		return // the term is over, and calls fail for that reason
	}
	for _, command := range commands {
		h.execute(command)
	}
	if h.core.Stale() {
		signal(h.wake)
	}
}

// linkBudgets gives core.MapChanged's LinkBudget and Narrow.
func linkBudgets(c *topology.Cluster, m *clustermap.Snapshot, to topology.SiteID) (sum int64, narrow map[topology.SiteID]int64) {
	narrow, links := make(map[topology.SiteID]int64), len(c.LiveSites())-1
	for _, from := range c.LiveSites() {
		if budget := m.Budget(c, clustermap.Link{From: from.ID, To: to}); from.ID != to && budget > 0 {
			sum, narrow[from.ID] = sum+budget, budget
		}
	}
	if len(narrow) < links {
		return 0, narrow
	}
	maps.DeleteFunc(narrow, func(_ topology.SiteID, budget int64) bool { return budget >= sum/int64(links) })
	return sum, narrow
}

func allBudgets(c *topology.Cluster, m *clustermap.Snapshot) map[[2]topology.SiteID]int64 {
	budgets := make(map[[2]topology.SiteID]int64)
	for _, from := range c.Sites {
		for _, to := range c.Sites {
			budgets[[2]topology.SiteID{from.ID, to.ID}] = m.Budget(c, clustermap.Link{From: from.ID, To: to.ID})
		}
	}
	return budgets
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
