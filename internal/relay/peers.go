package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/pace"
	"github.com/regrow-archive/regrow/internal/placement"
	"github.com/regrow-archive/regrow/internal/protocol"
	"github.com/regrow-archive/regrow/internal/topology"
	"github.com/regrow-archive/regrow/internal/wire"
)

const (
	probeEvery = 500 * time.Millisecond
	probeLimit = 2 * time.Second
	viewLife   = 5 * time.Second // without a healer, old news is worse than none
	graceLimit = 3 * time.Second // for a call to a gateway that is not known to answer
)

// peer is a gateway of another site, or one that shares this site's cache. The relay's mutex guards it.
type peer struct {
	*topology.Process
	view  placement.View
	calls int
	// shunned is when it last failed as a keeper.
	shunned time.Time
	// alive is nil while the peer does not answer. It ends when the peer falls silent, and takes
	// the calls under way with it: they cannot have a short timeout, since a link may be busy.
	alive  context.Context
	silent context.CancelCauseFunc
}

// Run watches the other gateways and the budgets until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for ctx.Err() == nil {
		_, changed := r.Map.Get()
		r.mu.Lock()
		for _, site := range r.Cluster().Sites {
			for _, g := range site.Gateways {
				needed := site.ID != r.Site || g.Name != r.Name && r.Cluster().CacheBytes > 0
				if needed && r.peers[g.Name] == nil {
					p := &peer{Process: g}
					r.peers[g.Name] = p
					wg.Go(func() { pace.Every(ctx, probeEvery, func() { r.probe(ctx, p) }) })
				}
			}
		}
		r.mu.Unlock()
		r.refresh()
		r.kept.expire()
		select {
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func (r *Relay) probe(ctx context.Context, p *peer) {
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	view, err := protocol.Probe.Call(ctx, r.Client, wire.Control, p.Process, new(wire.Empty))
	r.mu.Lock()
	switch {
	case err == nil && p.alive == nil:
		p.alive, p.silent = context.WithCancelCause(context.Background())
		go r.warm(p.alive, p.Process)
		fallthrough
	case err == nil:
		p.view = *view
	case p.alive != nil:
		r.Log.Warn("another gateway does not answer", "gateway", p.Name, "error", err)
		if ctx.Err() != nil { // one that refuses connections may be finishing its calls
			p.silent(fmt.Errorf("%s does not answer", p.Name))
		} else {
			silent := p.silent
			time.AfterFunc(graceLimit, func() { silent(err) })
		}
		p.alive = nil
	}
	r.mu.Unlock()
	r.refresh()
}

// warm opens connections before a client has to wait for them.
func (r *Relay) warm(ctx context.Context, gateway *topology.Process) {
	var wg sync.WaitGroup
	for _, lane := range []wire.Lane{wire.Quick, wire.Bulk, wire.Bulk} {
		wg.Go(func() { protocol.Probe.Call(ctx, r.Client, lane, gateway, new(wire.Empty)) })
	}
	wg.Wait()
}

func (r *Relay) view() placement.View {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.views[r.Site]
}

// refresh brings the health and the gates up to date, and gives the views of the reachable sites.
func (r *Relay) refresh() map[topology.SiteID]placement.View {
	c, m := r.Cluster(), r.Map.Snapshot()
	r.mu.Lock()
	defer r.mu.Unlock()
	views := map[topology.SiteID]placement.View{r.Site: {}}
	sharers := int64(len(c.Sites[r.Site].Gateways))
	if time.Since(r.toldAt) < viewLife {
		views[r.Site], sharers = r.told.View, int64(r.told.Gateways)
	}
	for _, site := range c.Sites {
		for _, g := range site.Gateways {
			if p := r.peers[g.Name]; site.ID != r.Site && p != nil && p.alive != nil {
				views[site.ID] = p.view
				break
			}
		}
	}
	if c != r.basis || !maps.EqualFunc(views, r.views, placement.View.Equal) {
		r.views, r.basis = views, c
		r.health.Store(placement.NewHealth(c, views))
	}
	share := func(rate int64) int64 { return (rate + max(sharers, 1) - 1) / max(sharers, 1) }
	for to, l := range r.links {
		l.spare.SetRate(share(c.Links[r.Site][to].Rate))
		l.budget.SetRate(share(m.Budget(c, clustermap.Link{From: r.Site, To: topology.SiteID(to)})))
	}
	return views
}

// call tries f on a site's gateways, the least busy first, until one can be reached.
func (r *Relay) call(ctx context.Context, site topology.SiteID, f func(context.Context, *topology.Process) error) error {
	err := fmt.Errorf("no gateway of %s answers", r.Cluster().Sites[site].Name)
	tried := make(map[*peer]bool, 2)
	for ctx.Err() == nil {
		p, alive := r.pick(site, tried)
		if p == nil {
			return err
		}
		tried[p] = true
		err = try(ctx, alive, func(ctx context.Context) error { return f(ctx, p.Process) })
		r.mu.Lock()
		p.calls--
		r.mu.Unlock()
		if _, refused := errors.AsType[*wire.RemoteError](err); err == nil || refused {
			return err
		}
	}
	return ctx.Err()
}

func try(ctx, alive context.Context, f func(context.Context) error) error {
	if alive == nil {
		ctx, cancel := context.WithTimeout(ctx, graceLimit)
		defer cancel()
		return f(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(alive, cancel)()
	return f(ctx)
}

// pick prefers gateways that answer. One that does not gets a try only if nobody else was tried:
// the caller has no other way, and the site may just have come back.
func (r *Relay) pick(site topology.SiteID, tried map[*peer]bool) (best *peer, alive context.Context) {
	gateways := r.Cluster().Sites[site].Gateways
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, first := 0, rand.IntN(len(gateways)); i < len(gateways); i++ {
		p := r.peers[gateways[(first+i)%len(gateways)].Name]
		if p == nil || tried[p] || p.alive == nil && (best != nil || len(tried) > 0) {
			continue
		}
		if best == nil || best.alive == nil || p.calls < best.calls {
			best = p
		}
	}
	if best == nil {
		return nil, nil
	}
	best.calls++
	return best, best.alive
}
