package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	gatewayLimit         = 5 * time.Second
	prefetchLimit        = 3 * time.Minute // for one extent
	prefetchesPerGateway = 8
	extentsPerPage       = 256
)

// askEachGateway gives the answers by gateway, and the names of those that gave none. It fails only if all are silent.
func askEachGateway[Q, A any](ctx context.Context, c *Client, e wire.Endpoint[Q, A], q *Q) (answers map[string]*A, silent []string, err error) {
	_, _ = c.askAround(ctx) // or a gateway that was added would not even count as silent
	ctx, cancel := context.WithTimeout(ctx, gatewayLimit)
	defer cancel()
	answers, silent = make(map[string]*A), []string{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, g := range c.gateways() {
		wg.Go(func() {
			answer, failure := e.Call(ctx, c.clients[g.Site], wire.Bulk, g, q)
			mu.Lock()
			defer mu.Unlock()
			if failure != nil {
				silent, err = append(silent, g.Name), failure
			} else {
				answers[g.Name] = answer
			}
		})
	}
	wg.Wait()
	if len(answers) == 0 {
		return nil, nil, fmt.Errorf("no gateway answers (%w); start one, and try again", err)
	}
	slices.Sort(silent)
	return answers, silent, nil
}

// Caches is how the gateways' caches have fared. The JSON names are a public interface.
type Caches struct {
	Gateways []GatewayCache `json:"gateways"`
	Silent   []string       `json:"silent_gateways"`
}

// GatewayCache is one of them.
type GatewayCache struct {
	Name string `json:"name"`
	Site string `json:"site"`
	report.Cache
}

// Caches asks every gateway.
func (c *Client) Caches(ctx context.Context) (*Caches, error) {
	answers, silent, err := askEachGateway(ctx, c, protocol.CacheReport, new(wire.Empty))
	all := &Caches{Silent: silent}
	for _, g := range c.gateways() {
		if answer := answers[g.Name]; answer != nil {
			all.Gateways = append(all.Gateways, GatewayCache{g.Name, c.Cluster().Sites[g.Site].Name, *answer})
		}
	}
	return all, err
}

// Prefetch names the objects that some sites' disk caches are to hold, and for how long.
type Prefetch struct {
	Bucket, Prefix string
	Sites          []*topology.Site
	Hold           time.Duration
}

// Prefetched is what has come of it, in all those sites together.
type Prefetched struct {
	Objects int64 `json:"objects"`
	protocol.Prefetched
}

// ErrCacheFull ends a prefetch once most of what crosses the links is no longer kept.
var ErrCacheFull = errors.New("the disk cache takes no more")

// Prefetch gives what it has done even with an error.
func (c *Client) Prefetch(ctx context.Context, p Prefetch, progress func(Prefetched)) (all Prefetched, err error) {
	err = c.WithMetadata(ctx, func(metadata recovery.Cluster) error {
		if _, err := metadata.Catalog.Bucket(ctx, p.Bucket); err != nil {
			return err
		}
		for walk := (catalog.Walk{Bucket: p.Bucket, Prefix: p.Prefix, CurrentOnly: true}); ; {
			objects, done, err := metadata.Catalog.Next(ctx, &walk, extentsPerPage)
			if err != nil {
				return err
			}
			page, err := c.prefetchPage(ctx, metadata.Catalog, p, objects)
			all.HeldBytes += page.HeldBytes
			all.LeftOutBytes += page.LeftOutBytes
			if err != nil {
				return err
			}
			all.Objects += int64(len(objects))
			progress(all)
			if done {
				return nil
			} else if page.LeftOutBytes > page.HeldBytes {
				return ErrCacheFull
			}
		}
	})
	return all, err
}

func (c *Client) prefetchPage(
	ctx context.Context, records *catalog.Catalog, p Prefetch, objects []catalog.Stored,
) (sum protocol.Prefetched, err error) {
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(prefetchesPerGateway * len(p.Sites) * len(p.Sites[0].Gateways))
	for _, o := range objects {
		for _, q := range p.requests(o) {
			for _, site := range p.Sites {
				calls.Go(func() error {
					got, err := c.prefetchExtent(ctx, site, q)
					if err != nil && hasChanged(ctx, records, o) { // so its stripes may have been freed
						return nil
					} else if err != nil {
						return fmt.Errorf("fetching %q into %s: %w", o.Name, site.Name, err)
					}
					mu.Lock()
					defer mu.Unlock()
					sum.HeldBytes += got.HeldBytes
					sum.LeftOutBytes += got.LeftOutBytes
					return nil
				})
			}
		}
	}
	err = calls.Wait()
	return sum, err
}

// requests leaves out the object's trace, which no download needs and no MD5 covers.
func (p Prefetch) requests(o catalog.Stored) (all []*protocol.PrefetchRequest) {
	var offset int64
	for _, w := range o.Writes {
		if w.Part == catalog.TracePart {
			continue
		}
		for _, e := range w.Extents {
			all = append(all, &protocol.PrefetchRequest{Bucket: p.Bucket, Extent: e, Hold: p.Hold, Key: o.Key, Offset: offset})
			offset += int64(e.Length)
		}
	}
	return all
}

func hasChanged(ctx context.Context, records *catalog.Catalog, o catalog.Stored) bool {
	now, err := records.Current(ctx, []catalog.Name{o.Name})
	return err == nil && now[o.Name].Revision != o.Revision
}

func (c *Client) prefetchExtent(ctx context.Context, site *topology.Site, q *protocol.PrefetchRequest) (*protocol.Prefetched, error) {
	if q.Extent.Length == 0 {
		return new(protocol.Prefetched), nil
	}
	return failover.InTurn(ctx, slices.Values(site.Gateways), func(ctx context.Context, g *topology.Process) (*protocol.Prefetched, error) {
		ctx, cancel := context.WithTimeout(ctx, prefetchLimit)
		defer cancel()
		return protocol.Prefetch.Call(ctx, c.clients[site.ID], wire.Bulk, g, q)
	})
}
