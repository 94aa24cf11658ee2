package gateway

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const narrowPage = 1024

// narrowLists are recode.Lists.
type narrowLists struct{ *Gateway }

func (g narrowLists) Complete(ctx context.Context) bool {
	c, volumes := g.Cluster(), g.Map.Snapshot().Volumes
	for _, r := range g.askSites(ctx, c, protocol.StatusRequest{ExtraWait: g.extraWait()}) {
		for i := 0; r != nil && i < len(r.Volumes); i++ {
			if v := volumes[r.Volumes[i].Volume]; v != nil && r.Volumes[i].Stripes > 0 && needsRecoding(c, v) && !g.hasShare(v) {
				return false
			}
		}
	}
	return true
}

func (g narrowLists) hasShare(v *volume.Volume) bool { return v.Index(g.Self.Site) >= 0 }

// Next leaves what the nodes do not list just now to the next pass.
func (g narrowLists) Next(ctx context.Context, after stripe.Ref) (ids []stripe.ID, through stripe.Ref, more bool) {
	var next *volume.Volume
	for _, v := range g.Map.Snapshot().Volumes {
		unfinished := v.ID > after.Volume || v.ID == after.Volume && after.ID != listing.End
		if unfinished && needsRecoding(g.Cluster(), v) && g.hasShare(v) && (next == nil || v.ID < next.ID) {
			next = v
		}
	}
	if next == nil {
		return nil, after, false
	}
	q := listing.Query{Volume: next.ID, Limit: narrowPage}
	if next.ID == after.Volume {
		q.After = after.ID
	}
	for p := range next.Positions(g.Self.Site).All() {
		q.Holders = append(q.Holders, protocol.Holder{Position: p, Node: next.Nodes[p]})
	}
	list := listing.OverWire(g.client, wire.Bulk)
	page := list.Take(ctx, q)
	for !page.Lone.Empty() && page.Reached.Len() > page.Lone.Len() { // a node's own list may never end
		q.Holders = slices.DeleteFunc(q.Holders, func(h protocol.Holder) bool { return page.Lone.Has(h.Position) })
		page = list.Take(ctx, q)
	}
	for _, s := range page.Stripes {
		ids = append(ids, s.ID)
	}
	return ids, stripe.Ref{Volume: next.ID, ID: page.Through}, true
}
