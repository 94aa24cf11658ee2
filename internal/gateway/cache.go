package gateway

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/diskcache"
	"github.com/regrow-archive/regrow/internal/gateway/memory"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// newDiskCache gives nil if the cluster has none. It also has the gateway answer operators about its caches.
func (g *Gateway) newDiskCache() *diskcache.Cache {
	protocol.Prefetch.Handle(g.server, g.prefetch)
	protocol.CacheReport.Handle(g.server, func(context.Context, *wire.Empty) (*report.Cache, error) { return new(g.Cache()), nil })
	c := g.Cluster()
	if c.DiskCacheBytes == 0 {
		return nil
	}
	dir := filepath.Join(g.Dir, "cache")
	if c.DiskCacheDir != "" {
		dir = filepath.Join(c.DiskCacheDir, g.Self.Name)
	}
	return diskcache.New(diskcache.Config{
		FS: cmp.Or(g.CacheFS, vfs.Default), Dir: dir, Size: c.DiskCacheBytes, Memory: memory.ForDiskCache(c),
		Secret: g.Ring.CacheSecret(), Log: g.Log,
	})
}

// Cache tells how the gateway's caches have fared.
func (g *Gateway) Cache() report.Cache { return g.archive.CacheReport() }

func (g *Gateway) prefetch(ctx context.Context, q *protocol.PrefetchRequest) (*protocol.Prefetched, error) {
	if err := g.relay.AwaitSettled(ctx); err != nil { // until then it takes itself for the owner of everything
		return nil, err
	}
	passedOn := g.Cluster().Process(wire.Caller(ctx)) != nil
	if owner := g.relay.Owner(q.Extent.Stripe[:]); owner != nil && !passedOn {
		return g.relay.Prefetch(ctx, owner, q)
	}
	return g.archive.Prefetch(ctx, q, func() ([]stripe.Whole, error) {
		o, err := g.S3.Catalog.Lookup(ctx, q.Bucket, q.Key)
		if err != nil {
			return nil, err
		}
		wholes, _, err := g.S3.Catalog.Wholes(ctx, q.Bucket, o, q.Offset, int64(q.Extent.Length))
		return wholes, err
	})
}
