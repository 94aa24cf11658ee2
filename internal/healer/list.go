package healer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/healer/reclaim"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const siteLimit = 5 * time.Second // for one gateway of another site to answer

// listPage seals the volume's nodes in every site that answers, and gives a page of the union of their lists.
func (h *leader) listPage(ctx context.Context, q core.List) core.Listed {
	comparison := listing.Comparison{
		Query: listing.Query{
			Volume: q.Volume.ID, Epoch: q.Epoch, After: q.After, Limit: h.Cluster().Steps.Page, Holders: holders(q.Holders), Needed: q.Needed,
		},
		Of: q.Volume, Recorded: q.Recorded, Sites: q.Sites, Unasked: q.Unasked, Ask: h.askSite, Thorough: q.Thorough,
	}
	page := h.list.Compare(ctx, comparison)
	unvetted := h.vetTargets(ctx, q, page)
	page.Reached = page.Reached.Minus(unvetted) // so the job lists again
	e := core.Listed{Call: q.Call, Reached: page.Reached, Boots: page.Boots, Through: page.Through, Last: page.Through == listing.End, Lone: page.Lone}
	e.Donors, e.Stripes = page.Donors, make([]core.Stripe, len(page.Stripes))
	for i, s := range page.Stripes {
		e.Stripes[i] = core.Stripe{Entry: s.Entry, Has: s.Has, Arrival: page.Arrivals[s.ID]}
	}
	return e
}

func (h *leader) listSurplus(ctx context.Context, q core.ListSurplus) core.SurplusListed {
	const from, to = 0, 1
	both := code.SetOf(from, to)
	page := h.list.OfSlot(q.Slot).Take(ctx, listing.Query{
		After: q.After, Limit: h.Cluster().Steps.Page, Needed: both,
		Holders: []protocol.Holder{{Position: from, Node: q.From}, {Position: to, Node: q.To}},
	})
	if page.Reached != both {
		return core.SurplusListed{Call: q.Call, Err: errors.New("one of the two nodes gave no list")}
	}
	e := core.SurplusListed{Call: q.Call, Through: page.Through, Last: page.Through == listing.End}
	for _, s := range page.Stripes {
		if !s.Has.Has(to) {
			e.Stripes = append(e.Stripes, s.Entry)
		}
	}
	return e
}

// lookElsewhere asks the other sites which of their nodes lack some stripes.
func (h *leader) lookElsewhere(ctx context.Context, q core.Sift, ids []stripe.ID) map[stripe.ID]core.Elsewhere {
	all, here := make(map[stripe.ID]core.Elsewhere, len(ids)), q.Volume.Positions(h.site)
	for id, p := range h.lookAt(ctx, q.Volume, q.Sites, ids) {
		all[id] = core.Elsewhere{Asked: true, Lacking: p.Lacking, Silent: p.Silent.Minus(here)}
	}
	return all
}

// lookAt asks some sites which of their nodes lack some stripes. The nodes of any other count as silent.
func (h *leader) lookAt(ctx context.Context, v *volume.Volume, sites []topology.SiteID, ids []stripe.ID) map[stripe.ID]reclaim.Presence {
	all := make(map[stripe.ID]reclaim.Presence, len(ids))
	for some := range slices.Chunk(ids, protocol.MaxInspected) {
		answers := make([]*protocol.Inspection, len(v.Sites))
		var wg sync.WaitGroup
		for _, site := range sites {
			i, first := v.Index(site), v.Index(site)*v.Width()
			question := protocol.VolumeStripes{Volume: v.ID, First: code.Position(first), Nodes: v.Nodes[first : first+v.Width()], Stripes: some}
			wg.Go(func() { answers[i] = h.inspect(ctx, site, question) })
		}
		wg.Wait()
		for _, id := range some {
			var e reclaim.Presence
			for i, site := range v.Sites {
				if there := v.Positions(site); answers[i] != nil {
					e.Lacking = e.Lacking.Union(answers[i].Lacking[id].Intersect(there))
					e.Silent = e.Silent.Union(answers[i].Silent[v.ID].Intersect(there))
				} else {
					e.Silent = e.Silent.Union(there)
				}
			}
			all[id] = e
		}
	}
	return all
}

func (h *leader) inspect(ctx context.Context, site topology.SiteID, q protocol.VolumeStripes) *protocol.Inspection {
	return askGateway(ctx, h, site, protocol.Inspect, &protocol.InspectRequest{Volumes: []protocol.VolumeStripes{q}})
}

func (h *leader) askSite(ctx context.Context, site topology.SiteID, q *protocol.CompareRequest) *protocol.CompareAnswer {
	return askGateway(ctx, h, site, protocol.Compare, q)
}

// askGateway gives nil if no gateway of the site answers.
func askGateway[Q, A any](ctx context.Context, h *leader, site topology.SiteID, e wire.Endpoint[Q, A], q *Q) *A {
	answer, _ := failover.Any(ctx, &h.contacts, h.Cluster().Sites[site].Gateways, func(ctx context.Context, gateway *topology.Process) (*A, error) {
		ctx, cancel := context.WithTimeout(ctx, siteLimit)
		defer cancel()
		return e.Call(ctx, h.client, wire.Control, gateway, q)
	})
	return answer
}

// warm keeps a connection open to each other site, which saves a repair's first listing two round trips.
func (h *leader) warm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, siteLimit)
	defer cancel()
	var wg sync.WaitGroup
	for _, site := range h.Cluster().LiveSites() {
		if site.ID != h.site {
			contact := h.contacts.Order(site.Gateways)[0]
			wg.Go(func() { protocol.Probe.Call(ctx, h.client, wire.Control, contact, new(wire.Empty)) })
		}
	}
	wg.Wait()
	return nil
}
