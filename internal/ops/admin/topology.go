package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// CatchUp moves the client to the latest topology, since pki/trust may be any number of editions behind.
// Many commands work without the cluster map, so it then asks the healers and nodes.
func (c *Client) CatchUp(ctx context.Context) error {
	for {
		had := c.Cluster()
		seen, err := c.loadMapFromAnySite(ctx)
		if err == nil {
			return c.follow(ctx, seen)
		} else if errors.Is(err, topology.ErrStamp) {
			return err
		} else if _, failure := c.askAround(ctx); failure != nil {
			return fmt.Errorf("the cluster map cannot be read (%w), and %w", err, failure)
		} else if c.Cluster() == had { // otherwise the map's members may have been replaced
			return nil
		}
	}
}

// loadMapFromAnySite does not wait long for a site, so one that is cut off delays a command little.
func (c *Client) loadMapFromAnySite(ctx context.Context) (*clustermap.Snapshot, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var sites []*topology.Process
	for _, site := range c.Cluster().LiveSites() {
		sites = append(sites, &topology.Process{Site: site.ID})
	}
	return failover.Hedged(ctx, sites, nextGatewayAfter/2, func(ctx context.Context, from *topology.Process) (seen *clustermap.Snapshot, _ error) {
		err := c.withMapFrom(ctx, from.Site, func(_ topology.SiteID, etcd *clientv3.Client) (err error) {
			seen, err = clustermap.Load(ctx, etcd)
			return err
		})
		return seen, err
	})
}

// follow takes the map's edition, since `regrow apply` puts each there first. A map that is erased or has gone back
// cannot tell.
func (c *Client) follow(ctx context.Context, seen *clustermap.Snapshot) error {
	if !c.held.Supersedes(seen.Edition) {
		if err := c.held.Take(seen.Edition); err != nil {
			return fmt.Errorf("the cluster runs version %d of the topology, which this command cannot: %w", seen.Edition.Version, err)
		}
	}
	if seen.Founded() && seen.Refusal() == nil {
		return nil
	}
	_, err := c.askAround(ctx)
	return err
}

// askAround moves the client to the latest topology that any healer or node has. That takes no metadata, and since
// editions are signed, a process can hold one back but not make one up.
func (c *Client) askAround(ctx context.Context) (*topology.Cluster, error) {
	for {
		had := c.Cluster()
		var sites int
		var healers sync.WaitGroup
		healers.Go(func() { sites = c.Trade(ctx) })
		later, nodes := census.Editions(ctx, had, c.via)
		healers.Wait()
		for _, e := range later {
			if err := c.held.Consider(e); err != nil {
				return nil, fmt.Errorf("version %d: %w", e.Version, err)
			}
		}
		switch {
		case c.Cluster() != had: // whose new processes may know a later one still
		case sites+nodes == 0:
			return nil, errors.New("no healer or node says which topology is the latest; start them, which takes no metadata, " +
				"or copy pki/trust from where `regrow apply` last ran")
		default:
			return had, nil
		}
	}
}

// learnsLater is for a client whose call found nobody, since those that it knew may have been replaced.
func (c *Client) learnsLater(ctx context.Context, had *topology.Cluster) bool {
	_, _ = c.askAround(ctx) // the call's own error says more
	return c.Cluster() != had
}

func (c *Client) via(site topology.SiteID) *wire.Client { return c.clients[site] }
