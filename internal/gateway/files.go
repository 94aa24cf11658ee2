package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

const (
	filesMemory   = 160 << 20 // for the pieces of a checkpoint that are on their way
	siteListLimit = 20 * time.Second
	mapSyncLimit  = 2 * time.Second
	nextGateway   = 4 * time.Second // by when one that works has given up on its silent nodes
)

// serveFiles lets the ledgers keep their log and checkpoints on the nodes. background is for what no client waits for.
func (g *Gateway) serveFiles(background *object.Archive) {
	end := newLogEnd()
	protocol.RememberedEnd.Handle(g.server, func(context.Context, *wire.Empty) (*stripe.LogEnd, error) { return new(end.surveyed()), nil })
	protocol.PutFile.HandleApart(g.server, filesMemory, func(ctx context.Context, q *protocol.PutFileRequest) (*protocol.FileStored, error) {
		to := background
		if q.Weigh {
			return &protocol.FileStored{TidyAfter: g.archive.TidyAfter()}, nil
		} else if q.Trial {
			return new(protocol.FileStored), g.archive.AwaitRoom(ctx, false)
		} else if q.Urgent {
			to = g.archive
		}
		stored, err := to.WriteFile(ctx, q)
		if err != nil {
			return stored, err
		} else if !stored.TwoSites { // by which no change is acknowledged
			end.raise(q.Ends)
		}
		stored.Tokens.Sum = end.withToken(stored.Tokens.Sum)
		return stored, nil
	})
	protocol.GetFile.Handle(g.server, func(ctx context.Context, q *protocol.GetFileRequest) (*protocol.FileContent, error) {
		content, err := g.archive.ReadFile(ctx, q)
		return &protocol.FileContent{Payload: wire.Payload{Chunks: [][]byte{content}}}, err
	})
	protocol.ListFiles.Handle(g.server, func(ctx context.Context, q *protocol.FilesPage) (*protocol.Long[stripe.Files], error) {
		var remembered stripe.LogEnd
		if q.For == stripe.ForSurvey && q.Range.After == (stripe.ID{}) {
			remembered = g.rememberedEnd(ctx, end)
		}
		files, err := g.listFiles(ctx, *q)
		if err != nil {
			return nil, err
		}
		files.Remembered = remembered
		return protocol.LongOf(files)
	})
	protocol.SiteFiles.Handle(g.server, func(ctx context.Context, q *protocol.FilesPage) (*protocol.Long[protocol.FilesOfSite], error) {
		m, err := g.latestMap(ctx)
		if err != nil {
			return nil, err
		} else if !m.Founded() {
			return nil, errMapEmpty
		}
		return protocol.LongOf(g.siteFiles(ctx, m, *q))
	})
	protocol.DeleteFiles.Handle(g.server, g.deleteFiles)
}

// latestMap gives the latest map that can be had. If that is an old one, the nodes show it.
func (g *Gateway) latestMap(ctx context.Context) (*clustermap.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, mapSyncLimit)
	defer cancel()
	m, err := g.Map.Sync(ctx)
	if err != nil {
		if m = g.Map.Snapshot(); !m.Founded() {
			return nil, fmt.Errorf("the cluster map cannot be read: %w", err)
		}
	}
	if m.Fenced != "" {
		return nil, m.Refusal()
	}
	return m, nil
}

func layoutOf(m *clustermap.Snapshot) census.Layout {
	return census.Layout{Volumes: m.Volumes, Next: m.NextVolume, Disks: backup.DisksOf(m)}
}

func (g *Gateway) siteFiles(ctx context.Context, m *clustermap.Snapshot, q protocol.FilesPage) protocol.FilesOfSite {
	ask := func(ctx context.Context, n *topology.Process, after protocol.FilesAfter) (*protocol.FilesOfNode, error) {
		return protocol.NodeFiles.Call(ctx, g.client, wire.Control, n, &after)
	}
	site := g.Cluster().Sites[g.Self.Site]
	return census.SiteFiles(ctx, site, layoutOf(m), census.AskFiles(ask).For(q, site))
}

// listFiles does not wait for the sites that fail their probes, unless it must.
func (g *Gateway) listFiles(ctx context.Context, q protocol.FilesPage) (files stripe.Files, _ error) {
	m, err := g.latestMap(ctx)
	if err != nil {
		return files, err
	} else if !m.Founded() {
		return stripe.Files{NewCluster: true}, g.checkEmpty(ctx, m)
	}
	c := g.Cluster()
	said, through := census.Page(q, func(q protocol.FilesPage) map[topology.SiteID]protocol.FilesOfSite {
		return g.filesOfSites(ctx, c, m, q)
	})
	files, err = census.Files(c, layoutOf(m), said, g.relay.Health().Sites())
	files.Through = through
	if files.Erased == nil && m.Loss.Log {
		files.Erased = &stripe.Erasure{ID: uint64(m.Loss.Era)}
	}
	return files, err
}

func (g *Gateway) filesOfSites(ctx context.Context, c *topology.Cluster, m *clustermap.Snapshot, q protocol.FilesPage) map[topology.SiteID]protocol.FilesOfSite {
	ctx, cancel := context.WithTimeout(ctx, siteListLimit)
	defer cancel()
	said := make(map[topology.SiteID]protocol.FilesOfSite)
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, site := range c.Sites {
		asking.Go(func() {
			if answer, err := g.askForFiles(ctx, site, m, q); err == nil {
				mu.Lock()
				defer mu.Unlock()
				said[site.ID] = answer
			}
		})
	}
	asking.Wait()
	return said
}

func (g *Gateway) askForFiles(ctx context.Context, site *topology.Site, m *clustermap.Snapshot, q protocol.FilesPage) (protocol.FilesOfSite, error) {
	if site.ID == g.Self.Site {
		return g.siteFiles(ctx, m, q), nil
	}
	answering := slices.DeleteFunc(slices.Clone(site.Gateways), func(p *topology.Process) bool { return !g.relay.Answers(p.Name) })
	return failover.Hedged(ctx, answering, nextGateway, func(ctx context.Context, p *topology.Process) (protocol.FilesOfSite, error) {
		answer, err := protocol.SiteFiles.Call(ctx, g.client, wire.Control, p, &q)
		if err != nil {
			return protocol.FilesOfSite{}, err
		}
		return answer.Value()
	})
}

// deleteFiles succeeds if any site has freed them. The others' copies are listed again.
func (g *Gateway) deleteFiles(ctx context.Context, refs *[]stripe.Ref) (*wire.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, siteListLimit)
	defer cancel()
	sites := g.Cluster().LiveSites()
	failures := make([]error, len(sites))
	var asking sync.WaitGroup
	for i, site := range sites {
		if failures[i] = errOutOfReach; site.ID != g.Self.Site && !g.relay.Health().Reaches(site.ID) {
			continue
		}
		asking.Go(func() {
			_, failures[i] = failover.Any(ctx, &g.leaders, site.Healers, func(ctx context.Context, p *topology.Process) (*wire.Empty, error) {
				return protocol.FreeFiles.Call(ctx, g.client, wire.Control, p, refs)
			})
		})
	}
	if asking.Wait(); slices.Contains(failures, nil) {
		return new(wire.Empty), nil
	}
	return nil, errors.Join(failures...)
}
