package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta"
)

// serveLimit is for a re-formed member to load and check a full database.
const serveLimit = 15 * time.Minute

// Reform re-forms those of the named etcd groups that have lost their majority, or with no names of all in use. It returns
// once the map answers, with the member that each was re-formed from. The map is fenced until a restore has run.
func (c *Client) Reform(ctx context.Context, names []string) (from map[string]string, _ error) {
	if _, err := c.askAround(ctx); err != nil {
		return nil, err
	}
	groups := c.Cluster().Groups // a migration that was broken off may still need a spare one
	if len(names) == 0 {
		groups = c.Cluster().GroupsInUse()
	}
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *topology.Group) bool {
		return len(g.Members) == 0 || len(names) > 0 && !slices.Contains(names, g.Name)
	})
	for _, name := range names {
		if !slices.ContainsFunc(groups, func(g *topology.Group) bool { return g.Name == name }) {
			return nil, fmt.Errorf("the topology has no etcd group named %q whose members regrow runs", name)
		}
	}
	survivors := make([]string, len(groups))
	var all errgroup.Group
	for i, g := range groups {
		all.Go(func() error {
			survivor, err := meta.Reform(ctx, c.Cluster(), g, c.identity)
			if err == nil {
				survivors[i] = survivor
			}
			if err == nil && g.Name == topology.MapGroup { // the ledgers may answer only once the map is restored
				err = c.awaitGroup(ctx, g, c.Cluster().Process(survivor).Site)
			}
			if err != nil && !errors.Is(err, meta.ErrViable) {
				return fmt.Errorf("group %s: %w", g.Name, err)
			}
			return nil
		})
	}
	err := all.Wait()
	from = make(map[string]string)
	for i, g := range groups {
		if survivors[i] != "" {
			from[g.Name] = survivors[i]
		}
	}
	return from, err
}

func (c *Client) awaitGroup(ctx context.Context, g *topology.Group, site topology.SiteID) error {
	etcd, err := c.dial(g, site)
	if err != nil {
		return err
	}
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(ctx, serveLimit)
	defer cancel()
	for {
		if _, err := etcd.Get(ctx, "any"); err == nil || pace.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}
