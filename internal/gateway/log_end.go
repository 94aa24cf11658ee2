package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A holder on an old copy of its disk shows a shorter log, and nothing else. But each segment has passed through a gateway. So
// gateways remember the furthest, and a survey that falls short of it has found a loss. model/archive.pml checks the rule.

const rememberedLimit = time.Second

// logEnd is the furthest end of the ledgers' log that a gateway knows to have been stored.
type logEnd struct {
	mu  sync.Mutex
	end stripe.LogEnd
	// token joins the holders' own, and changes with each survey. One that follows an accepted loss may reach none of the holders.
	token stripe.LogToken
}

func newLogEnd() *logEnd { return &logEnd{token: stripe.LogToken(rand.Uint64() | 1)} }

// surveyed gives the furthest end to a survey.
func (l *logEnd) surveyed() stripe.LogEnd {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.token += 2
	return l.end
}

// withToken comes after the write, as a node's does.
func (l *logEnd) withToken(holders stripe.LogToken) stripe.LogToken {
	l.mu.Lock()
	defer l.mu.Unlock()
	return stripe.SumOfTokens([]stripe.LogToken{holders, l.token})
}

func (l *logEnd) raise(to stripe.LogEnd) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.end.Before(to) {
		l.end = to
	}
}

// rememberedEnd asks every other gateway that answers its probes.
func (g *Gateway) rememberedEnd(ctx context.Context, own *logEnd) stripe.LogEnd {
	ctx, cancel := context.WithTimeout(ctx, rememberedLimit)
	defer cancel()
	var asking sync.WaitGroup
	for _, site := range g.Cluster().Sites {
		for _, p := range site.Gateways {
			if p.Name == g.Self.Name || p.Site != g.Self.Site && !g.relay.Answers(p.Name) {
				continue
			}
			asking.Go(func() {
				if end, err := protocol.RememberedEnd.Call(ctx, g.client, wire.Control, p, new(wire.Empty)); err == nil {
					own.raise(*end)
				}
			})
		}
	}
	asking.Wait()
	return own.surveyed()
}
