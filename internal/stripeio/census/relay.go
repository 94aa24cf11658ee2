package census

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// TakeFrom is a census of all sites. A firewall may keep the caller from other sites' nodes, so it asks each of those both
// directly and through its own site's healers, and takes the first answer.
func TakeFrom(ctx context.Context, c *topology.Cluster, home topology.SiteID, client *wire.Client) Census {
	return Of(ctx, c.Sites, func(ctx context.Context, n *topology.Process) (*protocol.Holdings, error) {
		type answer struct {
			holdings *protocol.Holdings
			err      error
		}
		var healers []*topology.Process
		if n.Site != home {
			healers = c.Sites[n.Site].Healers
		}
		answers := make(chan answer, 1+len(healers))
		give := func(h *protocol.Holdings, err error) { answers <- answer{h, err} }
		go func() { give(protocol.Census.Call(ctx, client, wire.Control, n, new(wire.Empty))) }()
		for _, healer := range healers {
			go func() { give(protocol.CensusOf.Call(ctx, client, wire.Control, healer, &n.ID)) }()
		}
		a := <-answers
		for left := len(healers); a.err != nil && left > 0; left-- {
			a = <-answers
		}
		return a.holdings, a.err
	})
}

// Relay has a healer's server ask its site's nodes for other sites' gateways and healers.
func Relay(server *wire.Server, cluster func() *topology.Cluster, home topology.SiteID, client *wire.Client) {
	protocol.CensusOf.Handle(server, func(ctx context.Context, id *topology.NodeID) (*protocol.Holdings, error) {
		n := cluster().Node(*id)
		if n == nil || n.Site != home {
			return nil, errors.New("this site has no such node")
		}
		ctx, cancel := context.WithTimeout(ctx, pollLimit)
		defer cancel()
		return protocol.Census.Call(ctx, client, wire.Control, n, new(wire.Empty))
	})
}
