package admin

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

// sites gives the site with this name. For an empty one it gives all, and stands in for those that will join.
func (c *Client) sites(name string) (ids []topology.SiteID, _ error) {
	for _, s := range c.Cluster().LiveSites() {
		if name == "" || name == s.Name {
			ids = append(ids, s.ID)
		}
	}
	if ids == nil {
		return nil, fmt.Errorf("the topology has no site named %q", name)
	} else if name == "" {
		ids = append(ids, clustermap.LaterSites)
	}
	return ids, nil
}

// PauseRepair pauses or resumes it in one site, or in all for an empty name.
func (c *Client) PauseRepair(ctx context.Context, site string, paused bool) error {
	sites, err := c.sites(site)
	if err != nil {
		return err
	}
	return c.mirrored(ctx, c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		return clustermap.SetPaused(ctx, etcd, sites, paused)
	}))
}

// LimitRepair sets how much it may rebuild or move in one site, or in each for an empty name. Zero lifts the limit.
func (c *Client) LimitRepair(ctx context.Context, site string, bytesPerSecond int64) error {
	sites, err := c.sites(site)
	if err != nil {
		return err
	}
	return c.mirrored(ctx, c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		return clustermap.SetLimit(ctx, etcd, sites, bytesPerSecond)
	}))
}

// SetBudget sets how many bytes a second repair may send over the links from one site to another.
// An empty name means every site, and a budget of zero restores the cluster file's share.
func (c *Client) SetBudget(ctx context.Context, from, to string, bytesPerSecond int64) error {
	senders, err := c.sites(from)
	if err != nil {
		return err
	}
	receivers, err := c.sites(to)
	if err != nil {
		return err
	}
	var links []clustermap.Link
	for _, a := range senders {
		for _, b := range receivers {
			if a != b || a == clustermap.LaterSites {
				links = append(links, clustermap.Link{From: a, To: b})
			}
		}
	}
	if len(links) == 0 {
		return errors.New("a link joins two different sites")
	}
	return c.mirrored(ctx, c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		return clustermap.SetBudget(ctx, etcd, links, bytesPerSecond)
	}))
}
