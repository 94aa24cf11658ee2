package relay

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Each of a site's gateways has an equal share of a link's budget, and lends it to the one that it takes for the owner.
// An owner hands out only what it has been lent. So the sum is the budget, however they disagree about who answers.
// A gateway's share goes to the others only if it is gone: it answers no gateway of any site, nor a healer that leads.

// hearing is what one gateway knows of who reaches its site's gateways.
type hearing struct {
	self     string
	gateways []*topology.Process // of its site
	missed   map[string][]string // which of those it gets no answer from, and the same for each gateway that has told it
	polled   int                 // how many of them the healer reaches, or zero if none is heard from
}

func (h hearing) reaches(from, to string) bool { return !slices.Contains(h.missed[from], to) }

// gone says that others have tried to reach a gateway, and none does.
func (h hearing) gone(name string) (gone bool) {
	if name == h.self && h.polled > 0 {
		return false
	}
	for other := range h.missed {
		if other != name && h.reaches(other, name) {
			return false
		}
		gone = gone || other != name
	}
	return gone
}

// owner is whom a gateway spends from. It is nil for one that is gone: it may still call out, but has no share.
func (h hearing) owner(of string, link topology.SiteID) *topology.Process {
	if h.gone(of) {
		return nil
	}
	return highest([]byte{byte(link)}, h.gateways, func(name string) bool { return h.reaches(of, name) && !h.gone(name) })
}

// share is what this gateway may hand out of a link's budget. It is at least one gateway's: whoever asks has lent that.
func (h hearing) share(budget int64, link topology.SiteID) int64 {
	var lent, all int64
	for _, g := range h.gateways {
		if !h.gone(g.Name) || h.polled == 0 {
			all++
		}
		if owner := h.owner(g.Name, link); h.reaches(h.self, g.Name) && owner != nil && owner.Name == h.self {
			lent++
		}
	}
	all = max(all, int64(h.polled), 1)
	return (budget*max(lent, 1) + all - 1) / all
}

// hear needs the mutex.
func (r *Relay) hear(c *topology.Cluster) hearing {
	h := hearing{self: r.Name, gateways: c.Sites[r.Site].Gateways, missed: map[string][]string{r.Name: r.missed(c.Sites[r.Site])}}
	for name, p := range r.peers {
		if p.missed != nil && r.Answers(name) {
			h.missed[name] = *p.missed
		}
	}
	if r.led() {
		h.polled = r.told.Gateways
	}
	return h
}

func (r *Relay) missed(site *topology.Site) (names []string) {
	for _, g := range site.Gateways {
		if g.Name != r.Name && !r.Answers(g.Name) {
			names = append(names, g.Name)
		}
	}
	return names
}

func (r *Relay) serveMissed(ctx context.Context, _ *wire.Empty) (*[]string, error) {
	c, names := r.Cluster(), []string(nil)
	if caller := c.Process(wire.Caller(ctx)); caller != nil {
		names = r.missed(c.Sites[caller.Site])
	}
	return &names, nil
}

// askMissed asks a gateway which of this site's it misses. One of another site is asked only while one of this site misses any.
func (r *Relay) askMissed(ctx context.Context, p *peer) {
	r.mu.Lock()
	h := r.hear(r.Cluster())
	r.mu.Unlock()
	split := slices.ContainsFunc(h.gateways, func(g *topology.Process) bool { return len(h.missed[g.Name]) > 0 })
	var missed *[]string
	if r.Answers(p.Name) && (p.Site == r.Site || split) {
		ctx, cancel := context.WithTimeout(ctx, health.Grace)
		defer cancel()
		names, err := protocol.Missed.Call(ctx, r.Client, wire.Control, p.Process, new(wire.Empty))
		if err != nil {
			return
		}
		missed = names
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p.missed = missed
}
