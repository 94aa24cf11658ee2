package admin

import (
	"context"
	"errors"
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
	sheets, failures := make([]*protocol.SiteSheet, len(sites)), make([]error, len(sites))
	var wg sync.WaitGroup
	for i, site := range sites {
		wg.Go(func() {
			sheets[i], failures[i] = failover.Hedged(ctx, site.Gateways, time.Second, func(ctx context.Context, g *topology.Process) (*protocol.SiteSheet, error) {
				ctx, cancel := context.WithTimeout(ctx, gatewayLimit)
				defer cancel()
				return c.siteSheet(ctx, g, names)
			})
		})
	}
	wg.Wait()
	var sum bill.Sheet
	silent, unheard := []string{}, []string{}
	for i, site := range sites {
		var lacking []string
		if failures[i] == nil {
			sum, lacking = sum.Plus(sheets[i].Sheet), sheets[i].Unheard
		} else {
			for _, g := range site.Gateways {
				lacking = append(lacking, g.Name)
			}
		}
		if len(lacking) > 0 {
			silent, unheard = append(silent, site.Name), append(unheard, lacking...)
		}
	}
	if sum == nil {
		return nil, fmt.Errorf("no gateway answers (%w); start one, and try again", failures[0])
	}
	statement := sum.Statement()
	statement.Silent, statement.Unheard = silent, unheard
	return statement, nil
}

func (c *Client) siteSheet(ctx context.Context, g *topology.Process, names uint16) (*protocol.SiteSheet, error) {
	answer, err := protocol.SiteStatement.Call(ctx, c.clients[g.Site], wire.Bulk, g, &names)
	if !errors.Is(err, wire.UnknownCall) {
		return answer, err
	}
	sheet, err := protocol.SiteBill.Call(ctx, c.clients[g.Site], wire.Bulk, g, &names)
	if err != nil {
		return nil, err
	}
	return &protocol.SiteSheet{Sheet: *sheet}, nil
}
