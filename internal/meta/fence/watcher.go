package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const confirmLimit = 15 * time.Second

// Map is the cluster map, as a process follows it.
type Map interface {
	Fence() *Group
	// RequireToken is given the wait that must come before a volume id or an epoch is given out.
	RequireToken(func(context.Context) (lineage.Token, error))
	// Ahead counts the nodes that know of a volume id or an epoch which the map, in this era, has yet to give out.
	Ahead(context.Context, lineage.Era, lineage.Testimonies) (int, error)
	// Holders are the nodes of a site that have a slot, as far as the process knows.
	Holders(topology.SiteID) map[topology.NodeID]bool
	// OpenIn says that the process has the map of this era, and that it is not fenced.
	OpenIn(lineage.Era) bool
}

// Ask gets a node's testimony. Unless later is zero, the node first keeps it in the place of old.
type Ask func(_ context.Context, _ *topology.Process, _ lineage.Group, old, later lineage.Token) (*lineage.Testimony, error)

// Config is what a Watcher needs from outside.
type Config struct {
	Cluster func() *topology.Cluster
	Site    topology.SiteID
	Ask     Ask
	Map     Map
	Catalog []*Group
	Now     func() time.Time // for the tokens
	Seed    random.Seed
	Log     *slog.Logger
	Standby bool // it makes, hands out and vouches for tokens only when nobody else has for a while

	// Led says that a group has a leader which this process can reach, or had one a moment ago. The map's group is number 0.
	Led func(group int) bool
	// Second gives what some process of another site has from Watcher.Attested. It is nil unless Current is used.
	Second func(context.Context, lineage.Group) (lineage.Token, error)
}

// Watcher makes every group's tokens, hands them to the site's nodes, compares what those hold with the group, and
// vouches, objects or fences.
//
// Every healer runs one, whether it leads or not, so it needs no working map. So does every gateway, which
// must not answer from a group that is behind while the healers are down. Each token goes to a
// few nodes, the next ones each time, so a disk of a large site is written once in minutes.
type Watcher struct {
	Config
	nodes  *witnesses
	groups []*watch // the map's first
}

// NewWatcher returns a watcher. From now on the map gives out no volume id and no epoch without its leave.
func NewWatcher(c Config) *Watcher {
	if c.Cluster().OnLedgers() { // which compare themselves with their log in the archive
		c.Catalog = nil
	}
	w := &Watcher{Config: c, nodes: newWitnesses(c)}
	for i, etcd := range append([]*Group{c.Map.Fence()}, c.Catalog...) {
		name := fmt.Sprint(i)
		if named := c.Cluster().Groups; i < len(named) {
			name = named[i].Name
		}
		w.groups = append(w.groups, &watch{
			Watcher: w, id: lineage.Group(name), etcd: etcd, warnAt: make(map[slog.Level]time.Time), changed: make(chan struct{}),
			index: i, jitter: c.Seed.For(name).Rand(),
		})
	}
	c.Map.RequireToken(w.groups[0].trusted)
	return w
}

// Run works until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { w.nodes.run(ctx) })
	for _, g := range w.groups {
		wg.Go(func() { g.run(ctx) })
	}
	wg.Wait()
	w.nodes.calls.Wait()
}

// Current waits for a reading of a catalog group, made at notBefore or later, from which clients may be answered, and
// gives its Head. The nodes of this site and one more are enough for that, so it needs no write, which a full group would refuse.
// A fenced group does its own refusing.
func (w *Watcher) Current(ctx context.Context, id stripe.Group, notBefore time.Time) (lineage.Token, error) {
	g := w.groups[1+id]
	return g.await(ctx, func() bool {
		return !g.seenAt.Before(notBefore) && (g.agrees && g.seconded() || g.seen.Fence != "" || g.confirmed())
	})
}

// Begin comes before the metadata is asked what may be erased, and confirm after. That returns nil once every
// group has a confirmed token that is later than the answer, and so the answer is of the true history.
func (w *Watcher) Begin() (confirm func(context.Context) error) {
	began := make([]*lineage.History, len(w.groups))
	for i, g := range w.groups {
		began[i], _ = g.latest()
	}
	restoring := began[0] != nil && !w.Map.OpenIn(began[0].Head.Era)
	return func(ctx context.Context) error {
		if restoring {
			return errors.New("the cluster map is being restored")
		}
		ctx, cancel := context.WithTimeout(ctx, confirmLimit)
		defer cancel()
		all, ctx := errgroup.WithContext(ctx)
		for i, g := range w.groups {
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
