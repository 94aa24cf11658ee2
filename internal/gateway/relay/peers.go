package relay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	probeEvery = 500 * time.Millisecond
	probeExtra = 500 * time.Millisecond // beyond a node's time for a probe, since a whole site may depend on a gateway
	lateAfter  = 400 * time.Millisecond // with a probe, a gateway is sent no more repair
	awaitLimit = 10 * time.Second       // for repair's bytes that a silent gateway has asked for

	// waitPerByte is how much longer a call waits for each byte that giving up would send over the links again.
	waitPerByte = time.Microsecond
)

// peer is another gateway. The relay's mutex guards it.
type peer struct {
	*topology.Process
	view   placement.View
	missed *[]string     // of this site's gateways, if it has said
	late   time.Duration // as clients' calls and trials find it
	stop   time.Duration // the longest of late, by its own word
	calls  int           // under way
	forget context.CancelFunc
}

// Run watches the other gateways and the budgets until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	started, settle := time.Now(), sync.OnceFunc(func() { close(r.settled) })
	wg.Go(func() { pace.Every(ctx, time.Second, func() { r.checkReach(ctx) }) })
	wg.Go(func() { r.keepUntold(ctx) })
	wg.Go(func() { pace.Every(ctx, probeEvery, func() { r.timeNodes(ctx) }) })
	wg.Go(func() { pace.Every(ctx, firstLook, func() { r.sendTrials(ctx, &wg) }) })
	wg.Go(func() { pace.Every(ctx, time.Second, func() { r.checkRoom(ctx) }) })
	for ctx.Err() == nil {
		r.waking.note(time.Now())
		m, changed := r.Map.Get()
		r.mu.Lock()
		for _, site := range r.Cluster().Sites {
			for _, g := range site.Gateways {
				if g.Name != r.Name && r.peers[g.Name] == nil {
					ctx, forget := context.WithCancel(ctx)
					p := &peer{Process: g, forget: forget}
					r.peers[g.Name] = p
					wg.Go(func() { pace.Every(ctx, probeEvery, func() { r.probe(ctx, p) }) })
					wg.Go(func() { pace.Every(ctx, probeEvery, func() { r.askMissed(ctx, p) }) })
				}
			}
		}
		for name, p := range r.peers {
			if r.Cluster().Sites[p.Site].State == topology.Retired && p.calls == 0 { // a call ends by its peer's failing probes
				p.forget()
				delete(r.peers, name)
			}
		}
		r.mu.Unlock()
		r.probeNodes(ctx, started)
		r.timeAbsent(ctx, &wg)
		r.refresh()
		if m.Revision != 0 && time.Since(started) >= settleTime {
			settle()
		}
		r.recent.expire(r.Cluster().Timing.DeadAfter)
		r.relayed.expire(r.Cluster().Timing.DeadAfter)
		select {
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func (r *Relay) probe(ctx context.Context, p *peer) {
	if !r.table.Ask(time.Now(), p.Name) {
		return
	}
	answered := r.Answers(p.Name)
	defer r.judgeMeanwhile(ctx, answered)()
	err := r.ask(ctx, p.Name, probeExtra, func(ctx context.Context) (stalled time.Duration, err error) {
		view, err := protocol.Probe.Call(ctx, r.Client, wire.Control, p.Process, new(wire.Empty))
		if err == nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			p.stop, view.Stop = view.Stop, 0
			p.view = *view
		}
		return 0, err
	})
	if err == nil && !answered {
		go r.warm(ctx, p.Process)
	} else if err != nil && answered {
		r.Log.Warn("another gateway does not answer", "gateway", p.Name, "error", err)
		r.gateways.Forget(p.Name)
		r.Silenced()
	}
	r.refresh()
}

// awaitAsker delays repair's bytes while a probe of the gateway that asked for them is overdue. If it hangs, its sockets would
// still take megabytes, which are paid for and lost. So this begins long before it counts as silent.
func (r *Relay) awaitAsker(ctx context.Context, asker string) error {
	for {
		probes := r.table.Latency(asker)
		late := probes.Waiting(time.Now())
		gone := late > awaitLimit && !r.Answers(asker)
		switch {
		case gone:
			return errSilent
		case late < lateAfter+probes.Steady():
			return nil
		}
		if err := pace.Sleep(ctx, lateAfter/20); err != nil {
			return err
		}
	}
}

// warm opens connections before a client has to wait for them.
func (r *Relay) warm(ctx context.Context, gateway *topology.Process) {
	ctx, cancel := context.WithTimeout(ctx, health.Grace)
	defer cancel()
	var wg sync.WaitGroup
	for _, lane := range []wire.Lane{wire.Quick, wire.Bulk, wire.Bulk} {
		wg.Go(func() { protocol.Probe.Call(ctx, r.Client, lane, gateway, new(wire.Empty)) })
	}
	wg.Wait()
}

// Answers says whether another gateway answers this one's probes.
func (r *Relay) Answers(gateway string) bool { return r.table.Answers(gateway) }

func (r *Relay) view() placement.View {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.views[r.Site]
}

// refresh brings the health and the gates up to date, and gives the views of the reachable sites.
func (r *Relay) refresh() map[topology.SiteID]placement.View {
	c := r.Cluster()
	r.mu.Lock()
	defer r.mu.Unlock()
	views := make(map[topology.SiteID]placement.View)
	sharers := int64(len(c.Sites[r.Site].Gateways))
	if r.led() {
		own := r.told.View.With(health.Node{Absent: true}, r.unreached...)
		views[r.Site], sharers = r.believed(c, own), int64(r.told.Gateways)
	} else {
		views[r.Site] = r.ownView(c.Sites[r.Site])
	}
	for _, site := range c.Sites {
		for _, g := range site.Gateways {
			if p := r.peers[g.Name]; site.ID != r.Site && p != nil && r.Answers(g.Name) {
				views[site.ID] = p.view
				break
			}
		}
	}
	r.addDelays(c, views)
	r.noteStops()
	if c != r.basis || !maps.EqualFunc(views, r.views, placement.View.Equal) {
		r.views, r.basis = views, c
		r.health.Store(placement.NewHealth(c, views))
	}
	r.earn(c, views)
	sharers, r.hearing = max(sharers, 1), r.hear(c)
	for to, l := range r.links[:len(c.Sites)] {
		l.spare.SetRate((c.Links[r.Site][to].Rate + sharers - 1) / sharers)
		l.shared.gate.SetRate(c.Links[r.Site][to].Rate)
		l.budget.SetRate(r.hearing.share(r.budget(topology.SiteID(to)), topology.SiteID(to)))
	}
	return views
}

// call tries f on a site's gateways until one can be reached, the least busy first.
func (r *Relay) call(
	ctx context.Context, site topology.SiteID, choose choice, extraWait time.Duration, f func(context.Context, *topology.Process) error,
) error {
	var next *peer
	chosen := func(yield func(*topology.Process) bool) {
		for tried := make(map[*peer]bool, 2); ; tried[next] = true {
			if next = r.pick(site, choose, tried); next == nil || !yield(next.Process) {
				return
			}
		}
	}
	_, err := failover.InTurn(ctx, chosen, func(ctx context.Context, gateway *topology.Process) (none struct{}, err error) {
		r.mu.Lock()
		ctx, end := r.begin(ctx, next, extraWait)
		r.mu.Unlock()
		defer end()
		if err = f(ctx, gateway); wire.Refused(err) {
			err = failover.Final(err)
		}
		return none, err
	})
	if err == failover.ErrNobody {
		return fmt.Errorf("no gateway of %s answers", r.Cluster().Sites[site].Name)
	}
	return err
}

// begin gives the context of a call, which outlasts the peer's falling silent, or its being passed over, by extraWait. It needs the mutex.
func (r *Relay) begin(ctx context.Context, p *peer, extraWait time.Duration) (_ context.Context, end func()) {
	began := time.Now()
	ctx, cancel := guard(ctx, func() bool {
		return r.table.Gone(time.Now(), p.Name, began, extraWait) || r.passesOver(p, time.Since(began)-extraWait)
	})
	p.calls++
	return ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.calls--
		cancel()
	}
}

// pick prefers gateways that answer. One that does not gets a try only if nobody else was tried:
// the caller has no other way, and the site may just have come back.
func (r *Relay) pick(site topology.SiteID, choose choice, tried map[*peer]bool) *peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	var untried, answering []*peer
	for _, g := range r.Cluster().Sites[site].Gateways {
		if p := r.peers[g.Name]; p != nil && !tried[p] {
			untried = append(untried, p)
			if r.Answers(p.Name) {
				answering = append(answering, p)
			}
		}
	}
	switch {
	case len(answering) > 0:
		return choose(r.promptest(answering))
	case len(untried) > 0 && len(tried) == 0:
		return choose(untried)
	}
	return nil
}

// choice takes one of some gateways. It runs under the mutex.
type choice func([]*peer) *peer

func (r *Relay) leastBusy(among []*peer) *peer {
	among = steadiest(among)
	return slices.MinFunc(failover.From(among, r.random.IntN(len(among))), func(a, b *peer) int { return a.calls - b.calls })
}

// sameFor leads a volume's batches to the relay that has the pieces of their earlier tries.
func sameFor(id volume.ID) choice {
	return func(among []*peer) *peer { return among[int(id)%len(among)] }
}
