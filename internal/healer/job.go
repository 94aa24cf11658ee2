package healer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/rpc/gather"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	batchLimit     = 15 * time.Minute
	surveyLimit    = 5 * time.Second
	startsAtOnce   = 32 // each has all its volume's nodes sync a seal
	firstRest      = 100 * time.Millisecond
	longestRest    = 5 * time.Second
	rememberedJobs = 1000
)

var errYielded = errors.New("more urgent work came first")

// job makes this site's slots of one volume complete, and swaps them in. Whatever it has installed
// stays if it stops, and the next job finds that in the lists.
type job struct {
	volume *volume.Volume
	epoch  volume.Epoch
	// duties are the positions that the job answers for, with the doubts that it will settle.
	duties   map[code.Position]doubt
	holders  []protocol.Holder
	thorough bool
	findings volume.Findings
	abort    context.CancelFunc

	// The leader's mutex guards the rest.
	schedule.Job
	entry      report.Job
	yielding   bool
	swapping   bool
	handed     int64     // bytes of the batches admitted so far
	weight     float64   // of those under way
	crossing   int64     // what they ask of other sites
	admittedAt time.Time // the last one
	helpers    code.Set  // that its plans have used
}

func (h *leader) start(ctx context.Context, w *work, next schedule.Job) {
	v := h.Map.Snapshot().Volumes[next.Volume]
	if v == nil || v.HoldOf(h.site) == nil {
		return
	}
	j := &job{volume: v, epoch: v.HoldOf(h.site).Epoch, duties: map[code.Position]doubt{}, thorough: w.failures > 0 || len(v.Gaps) > 0, Job: next}
	destined := v.Destined(h.site)
	for p := range v.Positions(h.site).All() {
		n, moves := h.nodes[destined[p]], destined[p] != v.Nodes[p]
		answers := n != nil && n.state() < schedule.Silent
		if answers || moves {
			j.holders = append(j.holders, protocol.Holder{Position: p, Node: destined[p]})
		}
		if d, doubted := w.doubts[destined[p]]; moves || (doubted || len(v.Gaps) > 0) && answers && n.last.Broken == "" {
			j.duties[p], j.findings.Compared = d, j.findings.Compared.With(p)
		}
	}
	j.entry = h.entry(next)
	j.entry.Started = time.Now().UnixMilli()
	ctx, j.abort = context.WithCancel(ctx)
	w.job, w.readying, h.running = j, time.Now(), h.running+1
	if len(j.duties) > 0 {
		h.starting[j] = true
	}
	h.tasks.Go(func() {
		defer j.abort()
		err := h.repair(ctx, j)
		h.finish(w, j, err, ctx.Err() != nil || errors.Is(err, errYielded) || errors.Is(err, volume.ErrVoided))
	})
}

// yield stops a job. The pieces already asked for will cross the links anyway, so their batches get
// the time to use them, but no more: under a small budget they could take hours. It needs the mutex.
func (j *job) yield() {
	if !j.yielding {
		j.yielding = true
		time.AfterFunc(overdue, j.abort)
	}
}

func (h *leader) finish(w *work, j *job, err error, stopped bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer signal(h.wake)
	w.job, w.readying, h.running = nil, time.Time{}, h.running-1
	if err != nil {
		if !stopped {
			h.Log.Warn("a repair failed, and will be tried again", "volume", j.Volume, "error", err)
			w.trouble, w.rests = err.Error(), time.Now().Add(min(firstRest<<min(w.failures, 10), longestRest))
			w.failures++
		}
		return
	}
	w.failures, w.deferred, w.failing, w.compared = 0, time.Time{}, time.Time{}, time.Now()
	destined := j.volume.Destined(h.site)
	for p, d := range j.duties {
		if n := h.nodes[destined[p]]; n != nil && w.doubts[n.ID] == d {
			if delete(w.doubts, n.ID); d.damage != 0 {
				n.mended[j.Volume] = d.damage
			}
		}
	}
	if j.entry.Bytes > 0 {
		j.entry.State, j.entry.Finished = "done", time.Now().UnixMilli()
		h.done = append(h.done[max(0, len(h.done)-rememberedJobs+1):], j.entry)
	}
}

// listed makes room for another job to start.
func (h *leader) listed(j *job) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.starting[j] {
		delete(h.starting, j)
		signal(h.wake)
	}
}

func (h *leader) repair(ctx context.Context, j *job) error {
	var stuck error
	for after, again := (stripe.ID{}), false; after != listing.End && len(j.duties) > 0; {
		page, err := h.survey(ctx, j, after)
		h.listed(j)
		if err != nil {
			return err
		}
		batches, err := h.batches(ctx, j, page)
		if err != nil {
			return err
		}
		failures, err := h.rebuild(ctx, j, batches)
		if err != nil {
			return err
		}
		if again = !again && h.salvage(ctx, j, failures); again {
			continue
		}
		// A stripe whose helpers are away holds up the swap, but not the other stripes.
		stuck, after = cmp.Or(stuck, h.excuse(j, failures)), page.Through
	}
	if stuck != nil {
		return stuck
	}
	h.mu.Lock()
	j.swapping, h.workOn(j.volume.ID).readying = true, time.Time{}
	h.mu.Unlock()
	signal(h.wake)
	return h.term.Update(ctx, j.volume.ID, func(v *volume.Volume) (*volume.Volume, error) {
		return v.Swap(h.site, j.volume.Epoch, j.findings)
	})
}

// survey seals the volume's nodes in every site that answers, and gives a page of the union of their lists.
func (h *leader) survey(ctx context.Context, j *job, after stripe.ID) (listing.Page, error) {
	v := j.volume
	q := listing.Query{Volume: v.ID, Epoch: j.epoch, After: after, Holders: j.holders}
	var duties code.Set
	for p := range j.duties {
		duties = duties.With(p)
	}
	if q.Needed = duties; j.thorough {
		q.Needed = v.Positions(h.site)
	}
	page := h.list.Take(ctx, q)
	if unlisted := duties.Minus(page.Reached); !unlisted.Empty() {
		return page, fmt.Errorf("the nodes for positions %v did not list their slots", unlisted)
	}

	h.mu.Lock()
	views, known := h.views(time.Now())
	h.mu.Unlock()
	answers := make([]*protocol.SurveyAnswer, len(v.Sites))
	var wg sync.WaitGroup
	for i, site := range v.Sites {
		if _, reachable := views[site]; site != h.site && (reachable || !known) {
			question := page.Question(q, v, site, j.thorough)
			wg.Go(func() { answers[i] = h.askSite(ctx, site, question) })
		}
	}
	wg.Wait()
	for _, a := range answers {
		if a != nil {
			page.Merge(a)
		}
	}
	page.Include(after, v.Named())
	j.findings.Unlisted = j.findings.Unlisted.Union(v.Everywhere().Minus(page.Reached))
	// A target is sealed, but it never took the writes, so it is no witness.
	destined := v.Destined(h.site)
	var unsealed code.Set
	for p := range code.Position(len(v.Nodes)) {
		if !page.Reached.Has(p) || destined[p] != v.Nodes[p] {
			unsealed = unsealed.With(p)
		}
	}
	if !v.Code().Decodable(unsealed) {
		return page, errors.New("too few nodes could be sealed and listed")
	}
	return page, nil
}

// askSite tries a site's gateways in turn, starting with the one that answered last.
func (h *leader) askSite(ctx context.Context, site topology.SiteID, q *protocol.SurveyRequest) *protocol.SurveyAnswer {
	gateways, first := h.Cluster().Sites[site].Gateways, int(h.contacts[site].Load())
	for i := first; i < first+len(gateways); i++ {
		limited, cancel := context.WithTimeout(ctx, surveyLimit)
		start := time.Now()
		answer, err := protocol.Survey.Call(limited, h.client, wire.Control, gateways[i%len(gateways)], q)
		cancel()
		if err == nil {
			if took, least := int64(time.Since(start)), h.roundTrips[site].Load(); least == 0 || took < least {
				h.roundTrips[site].Store(took)
			}
			h.contacts[site].Store(int32(i % len(gateways)))
			return answer
		}
	}
	return nil
}

// warm keeps a connection open to each other site, which saves a repair's first survey two round trips.
func (h *leader) warm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, surveyLimit)
	defer cancel()
	var wg sync.WaitGroup
	for _, site := range h.Cluster().Sites {
		if site.ID != h.site {
			contact := site.Gateways[int(h.contacts[site.ID].Load())%len(site.Gateways)]
			wg.Go(func() { protocol.Probe.Call(ctx, h.client, wire.Control, contact, new(wire.Empty)) })
		}
	}
	wg.Wait()
	return nil
}

// batch is stripes that lack the same positions.
type batch struct {
	wanted  code.Set
	stripes []stripe.Entry
}

// batches works out what the page's stripes lack. A stripe that some holder lacks is most likely a
// write that the seal cut short, or one that is being freed, so the catalog is asked about it first.
func (h *leader) batches(ctx context.Context, j *job, page listing.Page) ([]batch, error) {
	v, destined := j.volume, j.volume.Destined(h.site)
	listed := page.Reached.Intersect(v.Positions(h.site))
	var holders, duties code.Set
	for p := range listed.All() {
		if destined[p] == v.Nodes[p] {
			holders = holders.With(p)
		}
		if _, ok := j.duties[p]; ok {
			duties = duties.With(p)
		}
	}
	var partial []listing.Stripe
	hollow := h.leavesHollow(j)
	h.mu.Lock()
	sound := holders.Minus(h.missing(v, time.Time{}))
	h.mu.Unlock()
	for _, s := range page.Stripes {
		if hollow || !holders.Minus(s.Has).Empty() {
			partial = append(partial, s)
		}
	}
	dead, err := h.reclaim.Sift(ctx, v, partial, sound)
	if err != nil {
		return nil, err
	}

	var batches []batch
	open := make(map[code.Set]int)
	for _, s := range page.Stripes {
		wanted := duties.Minus(s.Has)
		if _, isDead := slices.BinarySearchFunc(dead, s.ID, stripe.ID.Compare); isDead {
			continue
		}
		for p := range holders.Minus(s.Has).Minus(duties).All() {
			h.Doubt(v, p)
		}
		if wanted.Empty() {
			continue
		}
		if _, ok := open[wanted]; !ok {
			open[wanted], batches = len(batches), append(batches, batch{wanted: wanted})
		}
		batches[open[wanted]].stripes = append(batches[open[wanted]].stripes, s.Entry)
	}
	return batches, nil
}

// leavesHollow says that a slot is moving off a node that answers but lacks most of it. That node is not
// listed, so any stripe may be one that it never took.
func (h *leader) leavesHollow(j *job) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(j.volume.HoldOf(h.site).Moves, func(m volume.Move) bool {
		n := h.nodes[j.volume.Nodes[m.Position]]
		return n != nil && n.state() < schedule.Silent && j.Unusable.Has(m.Position)
	})
}

// rebuild hands the batches out, a few megabytes at a time. It gives the live stripes that remain.
func (h *leader) rebuild(ctx context.Context, j *job, batches []batch) (failures []failure, err error) {
	var mu sync.Mutex
	calls, callCtx := errgroup.WithContext(ctx)
	for _, b := range batches {
		for len(b.stripes) > 0 && callCtx.Err() == nil && err == nil {
			q, t := h.request(j, &b)
			if err = h.admit(callCtx, t); err != nil {
				break
			}
			calls.Go(func() error {
				answer, err := h.handOut(callCtx, t.lead, q)
				h.leave(t, answer)
				if err == nil && len(answer.Failed) > 0 {
					mu.Lock()
					defer mu.Unlock()
					failures = append(failures, failuresOf(q, b.wanted, answer)...)
				}
				return err
			})
		}
	}
	if err := cmp.Or(calls.Wait(), err, ctx.Err()); err != nil {
		return nil, err
	}
	// A stripe that does not decode may be skipped only once the catalog has recorded it as dead.
	failed := make([]stripe.ID, len(failures))
	for i, f := range failures {
		failed[i] = f.ID
	}
	dead, err := h.reclaim.Settle(ctx, j.volume.ID, failed)
	return slices.DeleteFunc(failures, func(f failure) bool { return slices.Contains(dead, f.ID) }), err
}

// request takes the next few stripes off a batch, to be rebuilt from the helpers that answer now.
func (h *leader) request(j *job, b *batch) (*protocol.RebuildRequest, *ticket) {
	v, destined := j.volume, j.volume.Destined(h.site)
	h.mu.Lock()
	q := &protocol.RebuildRequest{Volume: v, Unusable: j.Unusable, Slow: j.Slow, Margin: j.Margin, Urgent: true}
	disksBusy := h.disksBusy
	for _, g := range h.Cluster().Sites[h.site].Gateways {
		if known := h.gateways[g.Name]; known != nil && known.failures == 0 {
			q.Gateways = append(q.Gateways, g.Name)
		}
	}
	h.mu.Unlock()
	t := &ticket{job: j, Burden: schedule.Burden{Weight: 1}}
	for p := range b.wanted.All() {
		t.holders = append(t.holders, destined[p])
		if q.Wanted = append(q.Wanted, protocol.Holder{Position: p, Node: destined[p]}); destined[p] == v.Nodes[p] {
			q.Unusable = q.Unusable.With(p)
		}
	}
	// If there is no plan, the node finds that out too, and the catalog is asked about the stripes.
	intake, crossSite := float64(len(v.Nodes)), 0.0
	if plan := h.plan(q, b.wanted, disksBusy); plan != nil {
		intake, crossSite = plan.Cost.SameSite+plan.Cost.CrossSite, plan.Cost.CrossSite
		helpers := gather.Helpers(plan.Sources...)
		for p := range helpers.Intersect(v.Positions(h.site)).All() {
			t.helpers = append(t.helpers, v.Nodes[p])
		}
		h.mu.Lock()
		j.helpers, t.Weight = j.helpers.Union(helpers), h.weight(v, plan, q.Wanted)
		h.mu.Unlock()
	}
	n, size := schedule.Batching{
		Intake: intake, CrossSite: crossSite, Backlog: h.backlogBytes(), MostStripes: protocol.MaxCuts,
		// If the plan falls through, a site may have to pass on all its fragments, and holds them twice to do so.
		MostBytes: int64(protocol.MaxPieceBytes / (2 * v.Width())),
	}.Take(b.stripes)
	q.Stripes, b.stripes = b.stripes[:n], b.stripes[n:]
	t.bytes, t.Intake, t.Crossing = size*int64(len(q.Wanted)), int64(intake*float64(size)), int64(crossSite*float64(size))
	return q, t
}

// plan gives the plan that a node will follow, or nil, and leaves in the request the slow helpers
// that it is to do without. That is never worth bytes on the links. Nor is it worth more reading
// when the disks are the limit, since other batches then fill the wait.
func (h *leader) plan(q *protocol.RebuildRequest, wanted code.Set, disksBusy bool) *code.Plan {
	s := code.Situation{Site: q.Volume.Index(h.site), Unusable: q.Unusable, Prices: q.Volume.Prices(h.Cluster())}
	planner := gather.Planner(func(s code.Situation) (*code.Plan, error) { return q.Volume.Code().PlanRepair(wanted, s) })
	plan, err := planner(s)
	if err != nil {
		return nil
	}
	quick, _ := planner.AvoidSlow(s, q.Slow, pace.Repair)
	if q.Slow.Intersect(gather.Helpers(quick.Sources...)).Empty() && (!disksBusy || quick.Cost.Disk <= plan.Cost.Disk) {
		return quick
	}
	q.Slow = code.Set{}
	return plan
}

func (h *leader) handOut(ctx context.Context, lead topology.NodeID, q *protocol.RebuildRequest) (*protocol.Rebuilt, error) {
	ctx, cancel := context.WithTimeout(ctx, batchLimit)
	defer cancel()
	return protocol.Rebuild.CallNode(ctx, h.client, wire.Control, lead, q)
}
