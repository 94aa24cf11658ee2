package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Bill asks one gateway of each site for what has crossed the links. Each names up to so many buckets and keys.
func (c *Client) Bill(ctx context.Context, names uint16) (*bill.Statement, error) {
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	sites := c.Cluster().Sites
	sheets, failures := make([]*bill.Sheet, len(sites)), make([]error, len(sites))
	var wg sync.WaitGroup
	for i, site := range sites {
		wg.Go(func() {
			sheets[i], failures[i] = failover.Hedged(ctx, site.Gateways, time.Second, func(ctx context.Context, g *topology.Process) (*bill.Sheet, error) {
				ctx, cancel := context.WithTimeout(ctx, gatewayLimit)
				defer cancel()
				return protocol.SiteBill.Call(ctx, c.clients[site.ID], wire.Bulk, g, &names)
			})
		})
	}
	wg.Wait()
	var sum bill.Sheet
	silent := []string{}
	for i, site := range sites {
		if failures[i] == nil {
			sum = sum.Plus(*sheets[i])
		} else if len(site.Gateways) > 0 {
			silent = append(silent, site.Name)
		}
	}
	if sum == nil {
		return nil, fmt.Errorf("no gateway answers (%w); start one, and try again", failures[0])
	}
	statement := sum.Statement()
	statement.Silent = silent
	return statement, nil
}
