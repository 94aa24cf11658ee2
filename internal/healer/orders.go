package healer

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// orders are what workers may install on other nodes just now. They have a lock of their own, so that
// no install waits for the core.
type orders struct {
	healer string
	site   topology.SiteID
	open   sync.Map // protocol.Capability to *protocol.Order
}

// issue gives a batch's worker a capability for each holder but itself. They are good until revoke is called.
func (o *orders) issue(q core.Rebuild, attested protocol.Attested) (capabilities map[code.Position]protocol.Capability, revoke func()) {
	capabilities = make(map[code.Position]protocol.Capability)
	witnesses := protocol.Witnesses{Volume: q.Volume, Unusable: q.Unusable, Slow: q.Spare.Union(q.Avoid), Gateways: q.Gateways, Margin: q.Margin}
	witnesses.Attested = attested
	witnesses.Crosses = q.Volume.Positions(o.site).Minus(q.Unusable).Len() < q.Volume.Code().Share()
	for _, h := range q.Wanted {
		if h.Node == q.Worker {
			continue
		}
		capabilities[h.Position] = protocol.Capability{Healer: o.healer, Secret: rand.Text()}
		order := &protocol.Order{Node: h.Node, Slot: q.Volume.Slot(h.Position), Stripes: q.Stripes, Witnesses: new(witnesses)}
		o.open.Store(capabilities[h.Position], order)
		if len(capabilities) == 1 {
			witnesses = o.withWitness(witnesses, h)
		}
	}
	return capabilities, func() {
		for _, t := range capabilities {
			o.open.Delete(t)
		}
	}
}

// withWitness adds the holder that is served first, if the site has no other. So only that one asks across the links.
func (o *orders) withWitness(w protocol.Witnesses, first core.Holder) protocol.Witnesses {
	if !w.Volume.Positions(o.site).Minus(w.Unusable).Empty() {
		return w
	}
	w.Volume = w.Volume.SeenBy(o.site).Through(first.Position, first.Node)
	w.Unusable = w.Unusable.Union(w.Volume.Positions(o.site)).Without(first.Position)
	w.Slow = w.Slow.Without(first.Position)
	return w
}

func (o *orders) redeem(_ context.Context, t *protocol.Capability) (*protocol.Order, error) {
	order, open := o.open.Load(*t)
	if !open {
		return nil, errors.New("no batch that is under way has this capability")
	}
	return order.(*protocol.Order), nil
}
