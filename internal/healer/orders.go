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
	open   sync.Map // protocol.Ticket to *protocol.Order
}

// issue gives a batch's worker a ticket for each holder but itself. They are good until revoke is called.
func (o *orders) issue(q core.Rebuild) (tickets map[code.Position]protocol.Ticket, revoke func()) {
	tickets = make(map[code.Position]protocol.Ticket)
	for _, h := range q.Wanted {
		if h.Node != q.Worker {
			tickets[h.Position] = protocol.Ticket{Healer: o.healer, Secret: rand.Text()}
			o.open.Store(tickets[h.Position], &protocol.Order{Node: h.Node, Slot: q.Volume.Slot(h.Position), Stripes: q.Stripes})
		}
	}
	return tickets, func() {
		for _, t := range tickets {
			o.open.Delete(t)
		}
	}
}

func (o *orders) redeem(_ context.Context, t *protocol.Ticket) (*protocol.Order, error) {
	order, open := o.open.Load(*t)
	if !open {
		return nil, errors.New("no batch that is under way has this ticket")
	}
	return order.(*protocol.Order), nil
}
