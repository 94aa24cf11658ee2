package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// A call into a site passes a link, a gateway and then nodes. The probes of that gateway time the first two, and its answers say
// how late it finds its nodes. A site's delay is the least of those sums, so one late gateway is only passed over.

const (
	// ownNodes stands for this site's nodes as a whole, in the table of peers. No process has such a name.
	ownNodes = "(nodes)"
	// nodesTimed are asked at a time. The middle answer counts, so neither a slow rack nor a few quick nodes decide.
	nodesTimed = 5
	// delayStep keeps the health from changing with every probe.
	delayStep = 50 * time.Millisecond
)

func (r *Relay) help(ctx context.Context, node topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
	r.usedNodes.Store(true)
	return gather.OverWire(r.Client)(ctx, node, q)
}

// timeNodes probes a few of the site's nodes, if this gateway has calls for them or has found them late.
func (r *Relay) timeNodes(ctx context.Context) {
	wanted := r.usedNodes.Swap(false) || r.table.Latency(ownNodes).Delay(time.Now()) > health.Noticeable/2
	if !wanted {
		return
	}
	nodes := r.someNodes()
	if !r.table.Ask(time.Now(), ownNodes) {
		return
	}
	defer r.judgeMeanwhile(ctx, true)()
	_ = r.ask(ctx, ownNodes, 0, func(ctx context.Context) (time.Duration, error) { // which tells the table
		ended := make(chan struct{}, len(nodes))
		for _, n := range nodes {
			go func() {
				_, _ = protocol.ProbeNode.CallNode(ctx, r.Client, wire.Control, n.ID, new(wire.Empty)) // one that refuses is not late
				ended <- struct{}{}
			}()
		}
		for range (len(nodes) + 1) / 2 {
			<-ended
		}
		return 0, ctx.Err()
	})
	r.refresh()
}

// someNodes draws from those that are not known to be absent.
func (r *Relay) someNodes() []*topology.Process {
	r.mu.Lock()
	defer r.mu.Unlock()
	view := r.views[r.Site]
	nodes := slices.DeleteFunc(slices.Clone(r.Cluster().Sites[r.Site].Nodes), func(n *topology.Process) bool { return view.Nodes[n.ID].Absent })
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), nodesTimed)]
}

// judgeMeanwhile keeps the health up to date while a probe is overdue, since the wait itself shows a delay. That is of use only if
// the peer counts as answering.
func (r *Relay) judgeMeanwhile(ctx context.Context, answering bool) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(firstLook, func() {
		for ; answering && ctx.Err() == nil; pace.Sleep(ctx, lookEvery) {
			r.refresh()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// addDelays says in each view how late its site is. It needs the mutex.
func (r *Relay) addDelays(c *topology.Cluster, views map[topology.SiteID]placement.View) {
	var sites [][]string
	for _, site := range c.LiveSites() {
		var names []string
		for _, g := range site.Gateways {
			names = append(names, g.Name)
		}
		if site.ID == r.Site {
			names = append(names, ownNodes)
		}
		sites = append(sites, names)
	}
	r.table.JudgeLatencies(time.Now(), sites)
	byCalls := r.gateways.Judge(time.Now())
	for name, p := range r.peers {
		p.late = byCalls[name]
	}
	for id, view := range views {
		delays := []time.Duration{r.lateBy(ownNodes)}
		if id != r.Site {
			delays = delays[:0]
			for _, g := range c.Sites[id].Gateways {
				if p := r.peers[g.Name]; p != nil && r.Answers(p.Name) {
					delays = append(delays, r.delayThrough(p))
				}
			}
		}
		if len(delays) == 0 { // its last gateway has only just failed a probe
			continue
		}
		view.Delay = slices.Min(delays)
		// Where processors are short, any disk's calls seem long.
		if disks := placement.DiskDelay(views, id); health.Outlying(disks, r.table.Noise(time.Now())) {
			view.Delay = max(view.Delay, disks)
		}
		view.Delay = view.Delay.Round(delayStep)
		if was := r.views[id].Delay; was == 0 && view.Delay > 0 {
			r.Log.Warn("a site answers late, so this gateway goes round it where it can", "site", c.Sites[id].Name, "by", view.Delay)
			r.Silenced()
		}
		views[id] = view
	}
}

func (r *Relay) lateBy(peer string) time.Duration { return r.table.Latency(peer).Late(time.Now()) }

// overdue says that a site is late, or that the last probe of one of its gateways was. It takes two for that gateway to be late.
func (r *Relay) overdue(site topology.SiteID) bool {
	suspect := func(g *topology.Process) bool { return r.Answers(g.Name) && r.table.Overdue(time.Now(), g.Name) }
	return r.Health().Delay(site) > 0 || slices.ContainsFunc(r.Cluster().Sites[site].Gateways, suspect)
}

// GatewayDelay is how late another gateway itself answers, or zero unless it is late.
func (r *Relay) GatewayDelay(name string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.peers[name]; p != nil && r.Answers(name) {
		return r.ownDelay(p)
	}
	return 0
}

// ownDelay needs the mutex.
func (r *Relay) ownDelay(p *peer) time.Duration { return max(r.lateBy(p.Name), p.late) }

// delayThrough is how late another site's nodes answer by way of one of its gateways. It needs the mutex.
func (r *Relay) delayThrough(p *peer) time.Duration { return r.ownDelay(p) + p.view.Delay }

// passesOver says that a call has waited for a late gateway as long as it would for a silent one, and that its site has a prompt one.
func (r *Relay) passesOver(p *peer, waited time.Duration) bool {
	if waited < r.table.ProbeLimit(time.Now()) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	prompt := func(g *topology.Process) bool {
		return r.peers[g.Name] != nil && r.Answers(g.Name) && r.ownDelay(r.peers[g.Name]) == 0
	}
	return p.Site != r.Site && r.ownDelay(p) > 0 && slices.ContainsFunc(r.Cluster().Sites[p.Site].Gateways, prompt)
}

// promptest leaves out the gateways that are noticeably later than the best of them. It needs the mutex.
func (r *Relay) promptest(among []*peer) []*peer {
	best := slices.MinFunc(among, func(a, b *peer) int { return cmp.Compare(r.delayThrough(a), r.delayThrough(b)) })
	least := r.delayThrough(best)
	return slices.DeleteFunc(among, func(p *peer) bool { return p != best && r.delayThrough(p) > least+health.Noticeable })
}
