package healer

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// orders are what workers may install on other nodes just now. They have a lock of their own, so that
// no install waits for the core.
type orders struct {
	healer string
	open   sync.Map // protocol.Capability to *protocol.Order
}

// issue gives a batch's worker a capability for each holder but itself. They are good until revoke is called.
func (o *orders) issue(q core.Rebuild) (capabilities map[code.Position]protocol.Capability, revoke func()) {
	capabilities = make(map[code.Position]protocol.Capability)
	for _, h := range q.Wanted {
		if h.Node != q.Worker {
			capabilities[h.Position] = protocol.Capability{Healer: o.healer, Secret: rand.Text()}
			o.open.Store(capabilities[h.Position], &protocol.Order{Node: h.Node, Slot: q.Volume.Slot(h.Position), Stripes: q.Stripes})
		}
	}
	return capabilities, func() {
		for _, t := range capabilities {
			o.open.Delete(t)
		}
	}
}

func (o *orders) redeem(_ context.Context, t *protocol.Capability) (*protocol.Order, error) {
	order, open := o.open.Load(*t)
	if !open {
		return nil, errors.New("no batch that is under way has this capability")
	}
	return order.(*protocol.Order), nil
}
