package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/ledger"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/nodes"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// WithCatalog runs f, which must be safe to repeat, from each site in turn until the catalog answers.
func (c *Client) WithCatalog(ctx context.Context, f func(*catalog.Catalog) error) (err error) {
	sites := c.clock(ctx)
	for _, site := range c.Cluster().LiveSites() {
		err = c.catalogFrom(site.ID, func(all *catalog.Catalog) error {
			if sites != nil { // a key can be revoked while no gateway runs
				all = all.WithClock(sites)
			}
			return f(all)
		})
		if !errors.Is(err, catalog.ErrUnavailable) && !errors.Is(err, catalog.ErrUnknown) || ctx.Err() != nil {
			return err
		}
	}
	return fmt.Errorf("%w; check that most of the catalog's members are running", err)
}

func (c *Client) catalogFrom(site topology.SiteID, f func(*catalog.Catalog) error) error {
	var groups []*clientv3.Client
	for _, group := range c.Cluster().Groups[1:] {
		etcd, err := c.dial(group, site)
		if err != nil {
			return err
		}
		defer etcd.Close()
		groups = append(groups, etcd)
	}
	return f(catalog.New(groups))
}

func (c *Client) rootSecret() (string, error) {
	_, secret, err := pki.RootKey(c.keys)
	return secret, err
}

// WithMetadata runs f once, from the first site that reaches the cluster map.
func (c *Client) WithMetadata(ctx context.Context, f func(recovery.Cluster) error) error {
	var failure error
	err := c.withMap(ctx, func(site topology.SiteID, etcd *clientv3.Client) error {
		if _, err := clustermap.Load(ctx, etcd); err != nil {
			return err
		}
		failure = c.catalogFrom(site, func(objects *catalog.Catalog) error {
			return f(recovery.Cluster{
				File: c.Cluster(), Site: site, Map: etcd, Catalog: objects, Via: c.via, Latest: c.askAround, RootSecret: c.rootSecret,
				Keys:    c.keyFinder(ctx, c.ringThat),
				Archive: func() (*archive.Archive, error) { return c.archive(site) },
				Ledgers: func(ctx context.Context) (report.Group, error) { return c.examineLedgers(ctx, site) },

				FenceLedgers: func(ctx context.Context, claimed consensus.Epoch) error { return c.fenceLedgers(ctx, site, claimed) },
			})
		})
		return nil
	})
	return errors.Join(err, failure)
}

// AwaitMetadata is WithMetadata for a restore or a backup. It gives a map whose members are still starting the time to answer.
func (c *Client) AwaitMetadata(ctx context.Context, progress recovery.Progress, f func(recovery.Cluster) error) error {
	var failure error
	err := recovery.Patiently(ctx, progress, "the cluster map", func() error {
		return c.WithMetadata(ctx, func(cluster recovery.Cluster) error {
			failure = f(cluster)
			return nil
		})
	})
	return errors.Join(err, failure)
}

func (c *Client) examineLedgers(ctx context.Context, from topology.SiteID) (report.Group, error) {
	conn, err := etcdclient.Connect(c.Cluster(), c.Cluster().Groups[1], from, c.identity, slog.New(slog.DiscardHandler))
	if err != nil {
		return report.Group{}, err
	}
	defer conn.Close()
	return conn.Examine(ctx), nil
}

func (c *Client) archive(from topology.SiteID) (*archive.Archive, error) {
	secret, err := pki.ArchiveKey(c.keys)
	if err != nil {
		return nil, err
	}
	return nodes.Open(c.Cluster, from, c.via, secret)
}

func (c *Client) fenceLedgers(ctx context.Context, from topology.SiteID, claimed consensus.Epoch) error {
	cluster := c.Cluster()
	conn, err := etcdclient.ConnectEtcd(cluster, cluster.LogGroup(), from, c.identity, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer conn.Close()
	return ledger.Fence(ctx, conn.Raw(), ledger.KeyPrefix(cluster.Name), claimed)
}

// DialEtcd reaches a group's own members, even if ledgers hold the catalog.
func (c *Client) DialEtcd(g *topology.Group, from topology.SiteID) (*clientv3.Client, error) {
	conn, err := etcdclient.ConnectEtcd(c.Cluster(), g, from, c.identity, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	return conn.Client, nil
}

// mirrored passes on the outcome of a change of the map's settings, once the ledgers have a copy. Repair must be steerable
// while they are down, so their failure is left to the gateways, which try again.
func (c *Client) mirrored(ctx context.Context, outcome error) error {
	if outcome == nil && c.Cluster().OnLedgers() {
		_ = c.WithMetadata(ctx, func(cluster recovery.Cluster) error { return cluster.MirrorSettings(ctx) })
	}
	return outcome
}
