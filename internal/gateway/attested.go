package gateway

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// attestedElsewhere takes the first word that another site gives on an etcd group.
func (g *Gateway) attestedElsewhere(ctx context.Context, id lineage.Group) (lineage.Token, error) {
	var others []*topology.Process
	for _, site := range g.Cluster().Sites {
		if site.ID != g.Self.Site {
			others = append(others, site.Gateways...)
		}
	}
	answers := make(chan *lineage.Token, len(others))
	for _, p := range others {
		go func() {
			head, err := protocol.Attested.Call(ctx, g.client, wire.Control, p, &id)
			if err != nil {
				head = nil
			}
			answers <- head
		}()
	}
	for range others {
		if head := <-answers; head != nil {
			return *head, nil
		}
	}
	return lineage.Token{}, errors.New("no other site has borne the group out")
}

func (g *Gateway) serveAttested(_ context.Context, id *lineage.Group) (*lineage.Token, error) {
	head, err := g.watcher.Attested(*id)
	return &head, err
}
