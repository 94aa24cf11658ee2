package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// A client starts from pki/trust, which may be any number of editions behind. So whatever depends on which processes
// there are begins with catchUp, or with askAround if it must do without the cluster map or cannot trust it.

// catchUp moves the client to the latest topology, for a command that needs the cluster map.
func (c *Client) catchUp(ctx context.Context) error {
	for {
		had := c.Cluster()
		var seen *clustermap.Snapshot
		err := c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) (err error) {
			seen, err = clustermap.Load(ctx, etcd)
			return err
		})
		if err == nil {
			return c.follow(ctx, seen)
		}
		// The map's members may have been replaced.
		if _, failure := c.askAround(ctx); failure != nil || c.Cluster() == had {
			return err
		}
	}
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
