package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	reportLimit   = 2500 * time.Millisecond
	mostExtraWait = 3 * time.Second // so that an operator's command still gets its answer
)

// within is how long a callee may wait for others, if its answer is to arrive inside a limit.
func within(limit time.Duration) time.Duration { return limit * 2 / 3 }

// A survey is what the sites have said when they were asked for the status.
type survey struct {
	cluster *topology.Cluster // whose sites were asked
	from    topology.SiteID
	reports []*protocol.SiteReport                 // by site; nil if no healer there leads and answers
	reach   map[*topology.Process]protocol.Reached // by gateway, of those that have said
}

func (s *survey) add(site *topology.Site, a protocol.SiteAnswers) {
	s.reports[site.ID] = cmp.Or(s.reports[site.ID], a.Report)
	for _, gateway := range site.Gateways {
		if r, ok := a.Reach[gateway.Name]; ok {
			s.reach[gateway] = r
		}
	}
}

// reached says that some gateway of another site reaches one of this site's.
func (s *survey) reached(site topology.SiteID) bool {
	return site == s.from || s.wayTo(site) != nil
}

// wayTo gives a gateway of another site that reaches this one, or nil.
func (s *survey) wayTo(site topology.SiteID) (way *topology.Process) {
	for gateway, r := range s.reach {
		leads := gateway.Site != site && slices.Contains(r.Sites, site)
		if leads && (way == nil || gateway.Name < way.Name) {
			way = gateway
		}
	}
	return way
}

// oneWay is a link's state by the word of the gateways at one end.
func (s *survey) oneWay(from, to topology.SiteID) report.LinkState {
	state := report.LinkUnknown
	for gateway, r := range s.reach {
		if gateway.Site == from && slices.Contains(r.Sites, to) {
			return report.LinkUp
		} else if gateway.Site == from {
			state = report.LinkDown
		}
	}
	return state
}

// link is down if either end finds it so.
func (s *survey) link(a, b topology.SiteID) report.LinkState {
	there, back := s.oneWay(a, b), s.oneWay(b, a)
	if there == report.LinkUnknown || back == report.LinkDown {
		return back
	}
	return there
}

// refusal is why none of a site's gateways can place a write, or empty.
func (s *survey) refusal(site topology.SiteID) (why string) {
	for gateway, r := range s.reach {
		if gateway.Site == site && r.Refusal == "" {
			return ""
		} else if gateway.Site == site {
			why = max(why, r.Refusal) // any will do, but always the same
		}
	}
	return why
}

// billed adds up the sites' counts. Each of a site's gateways has them, and the largest are the latest. A site that does not
// answer counts with what it last said, or the sum would fall.
func (g *Gateway) billed(s *survey) bill.Causes {
	latest, all := make(map[topology.SiteID]bill.Causes), make(bill.Causes)
	for gateway, r := range s.reach {
		if r.Billed.Total() > latest[gateway.Site].Total() {
			latest[gateway.Site] = r.Billed
		}
	}
	for site, causes := range latest {
		g.lastBilled.Store(site, causes)
	}
	for _, causes := range g.lastBilled.Range {
		for cause, bytes := range causes.(bill.Causes) {
			all[cause] += bytes
		}
	}
	return all
}

// cutOff gives, for each site in service that has any, the sites that it does not reach.
func (s *survey) cutOff(out []bool) (all [][]topology.SiteID) {
	for from := range topology.SiteID(len(out)) {
		var sites []topology.SiteID
		for to := range topology.SiteID(len(out)) {
			bothIn := !out[from] && !out[to]
			if bothIn && from != to && s.link(from, to) == report.LinkDown {
				sites = append(sites, to)
			}
		}
		if sites != nil {
			all = append(all, sites)
		}
	}
	return all
}

// survey asks every site. One that this gateway does not reach is asked through another, so that a cut link
// gives the same status at every gateway.
func (g *Gateway) survey(ctx context.Context, q protocol.StatusRequest) *survey {
	c := g.Cluster()
	q.ExtraWait = g.extraWait()
	s := &survey{cluster: c, from: g.Self.Site}
	var own protocol.Reached
	var wg sync.WaitGroup
	wg.Go(func() { own = g.reach(ctx, reportLimit+q.ExtraWait) })
	wg.Go(func() { s.reach = g.askReach(ctx, reportLimit+q.ExtraWait, c.Sites...) })
	wg.Go(func() { s.reports = g.askSites(ctx, c, q) })
	wg.Wait()
	s.reach[g.Self] = own
	relayed := make([]protocol.SiteAnswers, len(c.Sites))
	for _, site := range c.Sites {
		missed := s.reports[site.ID] == nil && !slices.Contains(own.Sites, site.ID)
		if way := s.wayTo(site.ID); missed && way != nil {
			wg.Go(func() { relayed[site.ID] = g.askThrough(ctx, way, site.ID, q) })
		}
	}
	wg.Wait()
	for _, site := range c.Sites {
		s.add(site, relayed[site.ID])
	}
	return s
}

// extraWait is how much longer answers may take while this gateway's peers are late.
func (g *Gateway) extraWait() time.Duration {
	_, oneSite := g.relay.Health().Latest()
	return min(max(g.relay.Peers().ProbeLimit(time.Now())-health.LeastProbeLimit, oneSite), mostExtraWait)
}

// askSites gives each site's report.
func (g *Gateway) askSites(ctx context.Context, c *topology.Cluster, q protocol.StatusRequest) []*protocol.SiteReport {
	reports := make([]*protocol.SiteReport, len(c.Sites))
	var wg sync.WaitGroup
	for _, site := range c.LiveSites() {
		wg.Go(func() { reports[site.ID] = g.ask(ctx, site, &q) })
	}
	wg.Wait()
	return reports
}

// askReach asks those gateways of some sites that answer this one.
func (g *Gateway) askReach(ctx context.Context, limit time.Duration, sites ...*topology.Site) map[*topology.Process]protocol.Reached {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var (
		mu  sync.Mutex
		wg  sync.WaitGroup
		all = make(map[*topology.Process]protocol.Reached)
	)
	for _, site := range sites {
		for _, p := range site.Gateways {
			if p.Name == g.Self.Name || !g.relay.Answers(p.Name) {
				continue
			}
			wg.Go(func() {
				if r, err := protocol.Reach.Call(ctx, g.client, wire.Control, p, new(within(limit))); err == nil {
					mu.Lock()
					defer mu.Unlock()
					all[p] = *r
				}
			})
		}
	}
	wg.Wait()
	return all
}

func (g *Gateway) serveReach(ctx context.Context, limit *time.Duration) (*protocol.Reached, error) {
	return new(g.reach(ctx, min(*limit, reportLimit+mostExtraWait))), nil
}

func (g *Gateway) reach(ctx context.Context, limit time.Duration) (r protocol.Reached) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	c := g.Cluster()
	reached := make([]bool, len(c.Sites))
	var wg sync.WaitGroup
	for _, site := range c.Sites {
		wg.Go(func() { reached[site.ID] = g.reaches(ctx, site) })
	}
	wg.Wait()
	for _, site := range c.Sites {
		if reached[site.ID] {
			r.Sites = append(r.Sites, site.ID)
		}
	}
	if err := g.relay.Health().Refusal(); err != nil {
		r.Refusal = err.Error()
	}
	r.Billed, r.Late = g.bill.Causes(), g.latePeers()
	return r
}

// reaches asks again if the last probes failed, since a gateway may have just started.
func (g *Gateway) reaches(ctx context.Context, site *topology.Site) bool {
	if g.relay.Health().Reaches(site.ID) {
		return true
	}
	_, err := failover.Hedged(ctx, site.Gateways, 0, func(ctx context.Context, p *topology.Process) (*placement.View, error) {
		return protocol.Probe.Call(ctx, g.client, wire.Control, p, new(wire.Empty))
	})
	return err == nil
}

// askThrough asks a site by way of another gateway. It gives nothing if that fails.
func (g *Gateway) askThrough(ctx context.Context, way *topology.Process, site topology.SiteID, q protocol.StatusRequest) protocol.SiteAnswers {
	ctx, cancel := context.WithTimeout(ctx, reportLimit+2*q.ExtraWait)
	defer cancel()
	a, err := protocol.SiteStatusOf.Call(ctx, g.client, wire.Control, way, &protocol.SiteStatusRequest{Site: site, Request: q})
	if err != nil {
		return protocol.SiteAnswers{}
	}
	return *a
}

func (g *Gateway) serveSiteStatus(ctx context.Context, q *protocol.SiteStatusRequest) (*protocol.SiteAnswers, error) {
	sites := g.Cluster().Sites
	if int(q.Site) >= len(sites) {
		return nil, errors.New("there is no such site")
	}
	a := &protocol.SiteAnswers{Reach: make(map[string]protocol.Reached)}
	var wg sync.WaitGroup
	wg.Go(func() { a.Report = g.ask(ctx, sites[q.Site], &q.Request) })
	for gateway, r := range g.askReach(ctx, within(reportLimit+q.Request.ExtraWait), sites[q.Site]) {
		a.Reach[gateway.Name] = r
	}
	wg.Wait()
	return a, nil
}

// ask gives nil if no healer of the site leads and answers.
func (g *Gateway) ask(ctx context.Context, site *topology.Site, q *protocol.StatusRequest) *protocol.SiteReport {
	r, _ := failover.Any(ctx, &g.leaders, site.Healers, func(ctx context.Context, healer *topology.Process) (*protocol.SiteReport, error) {
		ctx, cancel := context.WithTimeout(ctx, reportLimit+2*q.ExtraWait) // the call itself may be as late
		defer cancel()
		r, err := protocol.SiteStatus.Call(ctx, g.client, wire.Control, healer, q)
		if err != nil && ctx.Err() == context.DeadlineExceeded && !g.relay.Health().Reaches(site.ID) {
			return nil, failover.Final(err)
		}
		return r, err
	})
	return r
}
