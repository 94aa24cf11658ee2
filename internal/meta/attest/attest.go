// Package attest notices that the metadata has gone back in time. It makes each etcd
// group's tokens, hands them to the site's nodes, compares what those hold with the group, and vouches,
// objects or fences by the rules of package lineage.
//
// Every healer does this, whether it leads or not, so it needs no working map. So does every gateway, which
// must not answer from a group that is behind while the healers are down. Each token goes to a
// few nodes, the next ones each time, so a disk of a large site is written once in minutes.
package attest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/meta/fence"
	"github.com/regrow-archive/regrow/internal/rpc/clock"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const confirmLimit = 15 * time.Second

// Config is what an attester needs from outside.
type Config struct {
	Cluster func() *topology.Cluster
	Site    topology.SiteID
	Client  *wire.Client
	Map     *clustermap.Map
	Catalog []*fence.Group
	Clock   *clock.Clock
	Log     *slog.Logger
	Standby bool // it makes, hands out and vouches for tokens only when nobody else has for a while
}

// Attester watches every group.
type Attester struct {
	Config
	nodes  *witnesses
	groups []*group // the map's first
}

// New returns an attester. From now on the map gives out no volume id and no epoch without its leave.
func New(c Config) *Attester {
	a := &Attester{Config: c, nodes: newWitnesses(c)}
	for i, etcd := range append([]*fence.Group{c.Map.Fence()}, c.Catalog...) {
		name := fmt.Sprint(i)
		if named := c.Cluster().Groups; i < len(named) {
			name = named[i].Name
		}
		a.groups = append(a.groups, newGroup(a, lineage.Group(name), etcd))
	}
	c.Map.RequireToken(a.groups[0].trusted)
	return a
}

// Run works until ctx ends.
func (a *Attester) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { a.nodes.run(ctx) })
	for _, g := range a.groups {
		wg.Go(func() { g.run(ctx) })
	}
	wg.Wait()
	a.nodes.calls.Wait()
}

// Current is a catalog.Current.
func (a *Attester) Current(ctx context.Context, id stripe.Group, notBefore time.Time) (lineage.Token, error) {
	return a.groups[1+id].current(ctx, notBefore)
}

// Begin comes before the metadata is asked what may be erased, and confirm after. That returns nil once every
// group has a confirmed token that is later than the answer, and so the answer is of the true history.
func (a *Attester) Begin() (confirm func(context.Context) error) {
	began := make([]*lineage.History, len(a.groups))
	for i, g := range a.groups {
		began[i], _ = g.latest()
	}
	m := a.Map.Snapshot()
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, confirmLimit)
		defer cancel()
		if h := began[0]; h != nil && (m.Era != h.Head.Era || m.Fenced != "") {
			return errors.New("the cluster map is being restored")
		}
		all, ctx := errgroup.WithContext(ctx)
		for i, g := range a.groups {
			all.Go(func() error {
				if err := g.confirm(ctx, began[i]); err != nil {
					return fmt.Errorf("the history of group %s is not confirmed: %w", g.id, err)
				}
				return nil
			})
		}
		return all.Wait()
	}
}
